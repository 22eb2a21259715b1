cidrel_add_library(disk cidrel_clock cidrel_os archive::uring)
