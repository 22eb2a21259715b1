cidrel_add_library(config
  archive::sodium
  cidrel_base
  cidrel_net
  cidrel_protocol
  cidrel_history
  cidrel_storage
  cidrel_wal
)
set_source_files_properties(release.cc PROPERTIES
  COMPILE_DEFINITIONS CIDREL_VERSION="${PROJECT_VERSION}")
