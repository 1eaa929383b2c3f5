varve_add_library(varve_exports varve_health varve_rpc absl::cord)
