cidrel_add_test(wal cidrel_wal cidrel_test_support)
target_compile_definitions(wal_test PRIVATE CIDREL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
