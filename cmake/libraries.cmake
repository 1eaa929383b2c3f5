include(GoogleTest)

set(VARVE_GENERATED_DIRECTORY ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${VARVE_GENERATED_DIRECTORY})
add_custom_target(varve_schemas COMMENT "Generating the code of all protobuf schemas")

# Defines the library varve_<path> from the current directory src/<path>, without its
# subdirectories. Slashes in the path become underscores. ARGN lists its dependencies.
function(varve_add_library)
  file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  string(REPLACE "/" "_" target varve_${path})
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  foreach(schema ${schemas})
    get_filename_component(stem ${schema} NAME_WE)
    set(output ${VARVE_GENERATED_DIRECTORY}/${path}/${stem}.pb)
    add_custom_command(
      OUTPUT ${output}.cc ${output}.h
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${VARVE_GENERATED_DIRECTORY}
              ${schema}
      DEPENDS ${schema})
    set_source_files_properties(${output}.cc PROPERTIES COMPILE_OPTIONS -w)
    list(APPEND generated_sources ${output}.cc ${output}.h)
  endforeach()
  add_library(${target} STATIC ${sources} ${generated_sources})
  # Without a target of its own, protoc would wait until the library's dependencies are linked.
  add_custom_target(${target}_schemas DEPENDS ${generated_sources})
  add_dependencies(${target} ${target}_schemas)
  add_dependencies(varve_schemas ${target}_schemas)
  set_target_properties(${target} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${target} SYSTEM PUBLIC ${VARVE_GENERATED_DIRECTORY})
  target_link_libraries(${target} PUBLIC ${ARGN})
endfunction()

# Defines the library varve_<name> from the current directory of tests/, without its main.cc.
function(varve_add_test_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(varve_${name} STATIC ${sources})
  target_include_directories(varve_${name} PUBLIC ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(varve_${name} PUBLIC ${ARGN})
endfunction()

# Defines the executable <name>_test from the current directory. ARGN lists its dependencies.
function(varve_add_tests name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
endfunction()

# Compiles all headers in one translation unit, so that two definitions of one name are an error.
# The linker would silently keep the inline members of only one.
function(varve_add_definition_check)
  file(GLOB_RECURSE headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} src/*.h tests/*.h)
  list(TRANSFORM headers REPLACE "^[a-z]+/(.*)" "#include \"\\1\"")
  list(JOIN headers "\n" includes)
  file(CONFIGURE OUTPUT ${VARVE_GENERATED_DIRECTORY}/all_headers.cc CONTENT "${includes}\n")
  add_library(varve_definition_check OBJECT ${VARVE_GENERATED_DIRECTORY}/all_headers.cc)
  target_link_libraries(varve_definition_check PRIVATE varve_cli_commands varve_test_support)
endfunction()
