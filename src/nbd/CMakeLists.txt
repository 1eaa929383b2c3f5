varve_add_layer(nbd varve_exports varve_health varve_rpc absl::cord)
