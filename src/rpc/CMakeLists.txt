varve_add_library(varve_runtime OpenSSL::SSL absl::node_hash_map)
