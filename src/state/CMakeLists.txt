cidrel_add_library(state cidrel_base cidrel_dedup archive::sodium)
# GCC would load pairs of words that were just stored one by one, which defeats store forwarding.
target_compile_options(cidrel_state PRIVATE -fno-tree-slp-vectorize)
target_link_libraries(cidrel_state PUBLIC archive::absl_throw_delegate)
