add_executable(execution_benchmark execution_benchmark.cc)
target_link_libraries(execution_benchmark PRIVATE cidrel_bench cidrel_ledger cidrel_proxy
                                                  cidrel_storage)
