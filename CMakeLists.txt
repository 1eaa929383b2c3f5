cmake_minimum_required(VERSION 3.25)
project(varve VERSION 0.4.0 LANGUAGES CXX)

option(VARVE_SANITIZE "Build with ASan and UBSan, and let tests remove safety rules" OFF)
option(VARVE_FUZZ "Let the fuzzers see the coverage of all layers; needs VARVE_SANITIZE" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

# Debian's Abseil is built by g++, whose template name mangling clang follows up to version 17.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -gline-tables-only -fno-omit-frame-pointer -fclang-abi-compat=17)
# Each shared library lengthens the start of every command.
add_link_options(-fuse-ld=lld-19 -Wl,--as-needed)
if(VARVE_SANITIZE)
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
  add_compile_definitions(VARVE_REMOVABLE_RULES _GLIBCXX_ASSERTIONS)
else()
  link_libraries(mimalloc)
endif()
if(VARVE_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)

enable_testing()
include(cmake/libraries.cmake)

# Each directory is a library that declares its dependencies. scripts/check-layout enforces them.
file(GLOB_RECURSE library_lists CONFIGURE_DEPENDS src/CMakeLists.txt)
foreach(library_list ${library_lists})
  get_filename_component(library_directory ${library_list} DIRECTORY)
  add_subdirectory(${library_directory})
endforeach()

add_executable(varve src/main.cc)
target_link_libraries(varve PRIVATE varve_cli_commands)
install(TARGETS varve)

add_subdirectory(tests)
add_subdirectory(bench/copy_counter)
add_subdirectory(bench/history)
add_subdirectory(bench/micro)
add_subdirectory(bench/store)
add_subdirectory(packaging)
varve_add_definition_check()
