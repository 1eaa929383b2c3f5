varve_add_tests(nbd varve_gateway varve_test_support nbd)
