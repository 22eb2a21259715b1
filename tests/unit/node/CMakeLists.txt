cidrel_add_test(node cidrel_ledger cidrel_node)
