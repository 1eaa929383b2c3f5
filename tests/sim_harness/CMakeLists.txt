varve_add_layer(sim_harness varve_checker varve_node varve_simulator)
target_include_directories(varve_sim_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(varve_simulate main.cc)
target_link_libraries(varve_simulate PRIVATE varve_sim_harness)
