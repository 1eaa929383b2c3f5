varve_add_tests(bench varve_bench varve_gateway varve_test_support)
target_sources(bench_test PRIVATE ../nbd/nbd_cluster.cc)
