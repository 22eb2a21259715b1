cidrel_add_library(check cidrel_base archive::absl_raw_hash_set archive::absl_throw_delegate)
