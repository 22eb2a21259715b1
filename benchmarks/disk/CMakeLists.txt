add_executable(disk_benchmark disk_benchmark.cc)
target_link_libraries(disk_benchmark PRIVATE cidrel_disk cidrel_clock archive::uring)
