varve_add_layer(log varve_meta lz4)
