cidrel_add_library(simulation cidrel_test_support cidrel_check cidrel_ledger cidrel_proxy
                   cidrel_backup)

add_executable(simulator main.cc)
target_link_libraries(simulator PRIVATE cidrel_simulation)

cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR job_count "2 + ${core_count} / 4")

# A sanitizer makes each seed several times slower.
if(CIDREL_SANITIZERS)
  add_test(NAME simulator COMMAND simulator --count 20 --jobs ${job_count} --timeout 900)
else()
  add_test(NAME simulator COMMAND simulator --count 500 --jobs ${job_count} --require-coverage)
endif()
set_tests_properties(simulator PROPERTIES PROCESSORS ${job_count})

add_subdirectory(scenarios)
