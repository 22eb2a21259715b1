if(NOT CIDREL_SANITIZERS)
  add_executable(cidrel_next next_release.cc)
  target_link_libraries(cidrel_next PRIVATE cidrel_cli cidrel_ledger)
endif()
