cidrel_add_library(history cidrel_disk cidrel_protocol archive::zstd OpenSSL::SSL)
