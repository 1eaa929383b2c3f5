varve_add_layer(health varve_runtime)
