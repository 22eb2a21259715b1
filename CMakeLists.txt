cmake_minimum_required(VERSION 3.25)
project(cidrel VERSION 0.3.0 LANGUAGES CXX)

option(CIDREL_BUILD_TESTS "Build the tests and the benchmarks" ON)
set(CIDREL_SANITIZERS "" CACHE STRING "Value for -fsanitize=, or empty")

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

cidrel_add_subdirectories(src)
include(cmake/Packaging.cmake)

if(CIDREL_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  cidrel_add_subdirectories(tests)
  cidrel_add_subdirectories(tests/unit)
  if(NOT CIDREL_SANITIZERS)
    cidrel_add_subdirectories(benchmarks)
  endif()
endif()
