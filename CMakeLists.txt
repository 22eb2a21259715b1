cmake_minimum_required(VERSION 3.25)
project(cidrel VERSION 0.4.1 LANGUAGES CXX)

option(CIDREL_BUILD_TESTS "Build the tests and the benchmarks" ON)
# It cuts the time of a full build. It is off because it changes inlining. Turn it on where the
# binary's speed does not matter, as the sanitizer presets do. See journal/build-time.md.
option(CIDREL_UNITY_BUILD "Compile several sources in each translation unit" OFF)
# Sanitizers find memory errors and races. They are off because they slow the binary. The presets
# asan and tsan turn them on for tests. See journal/build-time.md.
set(CIDREL_SANITIZERS "" CACHE STRING "Value for -fsanitize=, or empty")

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

cidrel_add_subdirectories(src)
include(cmake/Packaging.cmake)

if(CIDREL_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  if(CIDREL_SANITIZERS STREQUAL "thread")
    # The simulator and the fuzzers have one thread.
    add_subdirectory(tests/support)
  else()
    cidrel_add_subdirectories(tests)
  endif()
  cidrel_add_subdirectories(tests/unit)
  if(NOT CIDREL_SANITIZERS)
    cidrel_add_subdirectories(benchmarks)
  endif()
endif()
