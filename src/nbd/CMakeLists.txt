varve_add_layer(nbd varve_exports varve_rpc)
