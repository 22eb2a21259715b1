cidrel_add_test(os cidrel_os)
