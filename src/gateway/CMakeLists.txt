varve_add_layer(gateway varve_nbd)
