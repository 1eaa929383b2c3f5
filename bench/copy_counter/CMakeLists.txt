add_library(copy_counter MODULE EXCLUDE_FROM_ALL copy_counter.cc)
target_compile_options(copy_counter PRIVATE -fno-builtin)
set_target_properties(copy_counter PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin
                                              LINK_LIBRARIES "")
