cidrel_add_library(simulation cidrel_test_support cidrel_check cidrel_ledger cidrel_proxy
                   cidrel_backup)

add_executable(simulator main.cc)
target_link_libraries(simulator PRIVATE cidrel_simulation)

# A sanitizer makes each seed several times slower.
if(CIDREL_SANITIZERS)
  add_test(NAME simulator COMMAND simulator --count 20 --jobs 2)
else()
  add_test(NAME simulator COMMAND simulator --count 400 --jobs 2 --require-coverage)
endif()
set_tests_properties(simulator PROPERTIES PROCESSORS 2)

add_subdirectory(scenarios)
