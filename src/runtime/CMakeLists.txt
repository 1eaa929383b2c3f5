varve_add_library(varve_base uring)
