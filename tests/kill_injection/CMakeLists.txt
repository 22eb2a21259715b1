if(NOT CIDREL_SANITIZERS)
  add_library(kill_injection MODULE kill_injection.cc)
endif()
