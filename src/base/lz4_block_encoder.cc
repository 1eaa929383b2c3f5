#include "base/lz4_block_encoder.h"

namespace varve {

std::vector<Lz4BlockEncoder*> list_lz4_block_encoders() {
  std::vector<Lz4BlockEncoder*> encoders;
#ifdef __x86_64__
  // Every processor with these extensions has the others that the encoder uses.
  if (__builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vpopcntdq"))
    encoders.push_back(encode_lz4_block_with_avx512);
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
    encoders.push_back(encode_lz4_block_with_avx2);
#endif
  return encoders;
}

}  // namespace varve
