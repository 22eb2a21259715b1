cidrel_add_library(net cidrel_clock cidrel_os archive::sodium OpenSSL::SSL OpenSSL::Crypto)
