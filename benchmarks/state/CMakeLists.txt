add_executable(state_benchmark state_benchmark.cc gated_runner_factory.cc)
target_link_libraries(state_benchmark
  PRIVATE cidrel_ledger cidrel_node cidrel_storage cidrel_test_support cidrel_wal)

add_executable(table_benchmark table_benchmark.cc)
target_link_libraries(table_benchmark PRIVATE cidrel_state)

# The mangled name of StorageEngine::open(). If its signature changes, the link fails.
string(CONCAT open_symbol "_ZN6cidrel13StorageEngine4openERKNS_18StorageEnvironmentE"
  "RKNS_14StorageOptionsERKNS_12DedupOptionsERKNS_14HistoryOptionsE")
add_executable(cidrel_gated
  ${PROJECT_SOURCE_DIR}/src/cli/main.cc gated_storage.cc gated_runner_factory.cc)
target_compile_definitions(cidrel_gated PRIVATE CIDREL_OPEN_SYMBOL="${open_symbol}")
target_link_options(cidrel_gated PRIVATE LINKER:--wrap=${open_symbol})
target_link_libraries(cidrel_gated PRIVATE cidrel_cli cidrel_ledger)
