varve_add_layer(meta varve_health varve_rpc curl)
