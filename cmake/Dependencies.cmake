# Every dependency is header-only or a static archive, so that the binary needs only glibc.
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)

function(cidrel_import_archive name)
  find_library(CIDREL_${name}_ARCHIVE lib${name}.a REQUIRED)
  add_library(archive::${name} STATIC IMPORTED GLOBAL)
  set_target_properties(archive::${name} PROPERTIES IMPORTED_LOCATION ${CIDREL_${name}_ARCHIVE})
endfunction()

foreach(name absl_raw_hash_set absl_raw_logging_internal absl_throw_delegate nghttp2 sodium uring
             zstd)
  cidrel_import_archive(${name})
endforeach()
# Under AddressSanitizer, Abseil's B-tree checks its iterators and logs through this archive.
target_link_libraries(archive::absl_throw_delegate INTERFACE archive::absl_raw_logging_internal)
