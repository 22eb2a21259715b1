cidrel_add_library(protocol cidrel_clock archive::absl_throw_delegate
                   archive::absl_raw_logging_internal archive::zstd)
