varve_add_library(absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
                  absl::flat_hash_set absl::inlined_vector absl::statusor absl::strings absl::time
                  fmt::fmt spdlog::spdlog protobuf::libprotobuf OpenSSL::Crypto highwayhash isal
                  lz4 zstd prometheus-cpp-core)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(varve_base PUBLIC IPSec_MB)
endif()
