varve_add_layer(cli varve_node varve_bench varve_gateway)
target_compile_definitions(varve_cli PRIVATE VARVE_VERSION="${PROJECT_VERSION}")

add_executable(varve main.cc)
target_link_libraries(varve PRIVATE varve_cli)
install(TARGETS varve)
