pkg_check_modules(node_packages REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib tomlplusplus)
varve_add_layer(node varve_control varve_nbd PkgConfig::node_packages)
