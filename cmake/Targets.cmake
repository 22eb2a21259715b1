# Adds each child of `directory` that has a CMakeLists.txt.
function(cidrel_add_subdirectories directory)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${directory}/*/CMakeLists.txt)
  foreach(list ${lists})
    get_filename_component(child ${list} DIRECTORY)
    add_subdirectory(${child})
  endforeach()
endfunction()

# Gives `target` the precompiled header of `kind` (library or test), which targets share. Only the
# sanitizer presets use one: the release build must find missing includes, and clang-tidy cannot
# read GCC's.
function(cidrel_use_precompiled_header target kind)
  if(NOT CIDREL_SANITIZERS)
    return()
  endif()
  if(NOT TARGET precompiled_${kind})
    file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/empty.cc CONTENT "")
    add_library(precompiled_${kind} OBJECT ${PROJECT_BINARY_DIR}/empty.cc)
    target_precompile_headers(precompiled_${kind} PRIVATE <algorithm> <chrono> <deque> <filesystem>
                              <functional> <map> <memory> <mutex> <optional> <set> <span> <thread>
                              <variant> <vector> <fmt/format.h>)
    if(kind STREQUAL "test")
      target_link_libraries(precompiled_test PRIVATE GTest::gmock)
      target_precompile_headers(precompiled_test PRIVATE <gmock/gmock.h>)
    endif()
  endif()
  target_precompile_headers(${target} REUSE_FROM precompiled_${kind})
endfunction()

# With CIDREL_UNITY_BUILD, compiles the sources of `target` in groups without conflicting names.
function(cidrel_group_sources target)
  if(NOT CIDREL_UNITY_BUILD)
    return()
  endif()
  get_target_property(sources ${target} SOURCES)
  execute_process(COMMAND /usr/bin/python3 ${PROJECT_SOURCE_DIR}/scripts/source_groups.py ${sources}
                  OUTPUT_VARIABLE output COMMAND_ERROR_IS_FATAL ANY)
  string(REGEX MATCHALL "[^\n]+" groups "${output}")
  foreach(group ${groups})
    string(REPLACE "|" ";" members "${group}")
    list(GET members 0 first_member)
    get_filename_component(group_name ${first_member} NAME_WE)
    set_source_files_properties(${members} PROPERTIES UNITY_GROUP ${group_name})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
endfunction()

# Sets `sources` to the .cc files in and below the current directory, except those of a subdirectory
# with its own CMakeLists.txt.
function(cidrel_list_sources)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB lists */CMakeLists.txt)
  foreach(list ${lists})
    get_filename_component(child ${list} DIRECTORY)
    file(GLOB_RECURSE child_sources ${child}/*.cc)
    list(REMOVE_ITEM sources ${child_sources})
  endforeach()
  set(sources ${sources} PARENT_SCOPE)
endfunction()

# Defines the library cidrel_<name> from the current directory. ARGN are its dependencies.
function(cidrel_add_library name)
  cidrel_list_sources()
  list(FILTER sources EXCLUDE REGEX "main\\.cc$")
  add_library(cidrel_${name} STATIC ${sources})
  target_include_directories(cidrel_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(cidrel_${name} PUBLIC ${ARGN})
  cidrel_use_precompiled_header(cidrel_${name} library)
  cidrel_group_sources(cidrel_${name})
endfunction()

# Defines the GoogleTest program <name>_test from the current directory. ARGN are its dependencies.
function(cidrel_add_test name)
  cidrel_list_sources()
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  cidrel_use_precompiled_header(${name}_test test)
  cidrel_group_sources(${name}_test)
  # Shards spread one program over the cores: the scenarios take minutes under AddressSanitizer.
  set(shard_count 8)
  if(name STREQUAL "scenarios")
    set(shard_count 29)
  endif()
  math(EXPR last_shard "${shard_count} - 1")
  foreach(shard RANGE ${last_shard})
    add_test(NAME ${name}.${shard} COMMAND ${name}_test)
    set_tests_properties(${name}.${shard} PROPERTIES
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()
