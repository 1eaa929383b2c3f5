pkg_check_modules(node_packages REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
varve_add_library(varve_api_service varve_disk_service varve_meta_etcd varve_meta_journal varve_nbd
                  varve_node_compat PkgConfig::node_packages)
