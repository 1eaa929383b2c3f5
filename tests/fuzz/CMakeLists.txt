# Each <name>_fuzzer.cc is a libFuzzer target, with optional seed inputs in seeds/<name>/.
# ctest gives each a short run with a fixed seed. For a long run, see docs/testing.md.
if(NOT VARVE_SANITIZE)
  return()
endif()

file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${fuzzer_sources})
  get_filename_component(target ${source} NAME_WE)
  string(REGEX REPLACE "_fuzzer$" "" name ${target})
  add_executable(${target} ${source})
  target_compile_options(${target} PRIVATE -fsanitize=fuzzer)
  target_link_options(${target} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${target} PRIVATE varve_test_support varve_api varve_disk_service varve_nbd
                                          varve_vhost)

  file(GLOB seeds CONFIGURE_DEPENDS seeds/${name}/*)
  set(arguments -seed=1 -runs=20000 -max_total_time=10 -malloc_limit_mb=256)
  if(seeds)
    list(JOIN seeds "," seed_list)
    list(APPEND arguments -seed_inputs=${seed_list})
  endif()
  add_test(NAME ${target} COMMAND ${target} ${arguments})
endforeach()
