cidrel_add_library(cli
  cidrel_backup
  cidrel_bench
  cidrel_config
  cidrel_proxy
  cidrel_disk
  cidrel_ledger
  cidrel_node
  cidrel_replica
)
set_source_files_properties(command.cc PROPERTIES
  COMPILE_DEFINITIONS CIDREL_VERSION="${PROJECT_VERSION}" COMPILE_OPTIONS -O1)

add_executable(cidrel main.cc)
target_link_libraries(cidrel PRIVATE cidrel_cli cidrel_ledger)
set_target_properties(cidrel PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
