if(CIDREL_SANITIZERS OR CIDREL_UNITY_BUILD)
  return()
endif()

# These objects precede the libraries, so the linker does not extract the originals.
set(patched_sources)
foreach(source replica/replica_node.cc protocol/log/wal_replay.cc)
  get_filename_component(name ${source} NAME_WE)
  set(original ${PROJECT_SOURCE_DIR}/src/${source})
  set(patch_file ${CMAKE_CURRENT_SOURCE_DIR}/${name}.patch)
  add_custom_command(
    OUTPUT ${name}.cc
    COMMAND patch --quiet --force --input=${patch_file} --output=${name}.cc ${original}
    DEPENDS ${original} ${patch_file})
  list(APPEND patched_sources ${name}.cc)
endforeach()

add_executable(cidrel_next next_release.cc ${patched_sources})
target_include_directories(cidrel_next PRIVATE .)
target_link_libraries(cidrel_next PRIVATE cidrel_cli cidrel_ledger)
