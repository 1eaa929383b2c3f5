varve_add_tests(base varve_base)

# QEMU's default processor has neither AES-NI nor PCLMULQDQ. ASan does not run under qemu-user.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT VARVE_SANITIZE)
  add_test(NAME base_test_on_qemu64 COMMAND qemu-x86_64 -cpu qemu64 $<TARGET_FILE:base_test>)
endif()
