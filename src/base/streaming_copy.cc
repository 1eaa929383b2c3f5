#include "base/streaming_copy.h"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace varve {

std::byte* copy_bytes_for_device(ByteSpan source, std::byte* destination) {
#ifdef __x86_64__
  constexpr size_t cache_line_size = 64;
  // A shorter copy does not repay the fence.
  constexpr size_t min_streamed_size = 1024;
  if (source.size() >= min_streamed_size) {
    const size_t head_size = -reinterpret_cast<uintptr_t>(destination) % cache_line_size;
    destination = copy_bytes(source.first(head_size), destination);
    source = source.subspan(head_size);
    const size_t streamed_size = source.size() - source.size() % cache_line_size;
    const auto* const input = reinterpret_cast<const __m128i_u*>(source.data());
    auto* const output = reinterpret_cast<__m128i*>(destination);
    for (size_t index = 0; index < streamed_size / sizeof(__m128i); ++index) {
      _mm_stream_si128(output + index, _mm_loadu_si128(input + index));
    }
    // Later stores, such as the one that starts the device, must not overtake these.
    _mm_sfence();
    source = source.subspan(streamed_size);
    destination += streamed_size;
  }
#endif
  return copy_bytes(source, destination);
}

}  // namespace varve
