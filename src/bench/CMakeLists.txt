cidrel_add_library(bench cidrel_check cidrel_node cidrel_proxy OpenSSL::SSL archive::nghttp2)
