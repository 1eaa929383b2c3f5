#include "cli/transfer/compressed_cluster.h"

#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <memory>
#include <vector>

namespace varve::cli {

bool has_whole_compressed_cluster(std::string_view bytes, bool is_zstd, size_t cluster_bytes) {
  if (is_zstd) return ZSTD_isError(ZSTD_findFrameCompressedSize(bytes.data(), bytes.size())) == 0;
  std::vector<uint8_t> input(bytes.begin(), bytes.end());
  std::vector<uint8_t> output(cluster_bytes);
  const auto state = std::make_unique<inflate_state>();
  isal_inflate_init(state.get());
  state->next_in = input.data();
  state->avail_in = input.size();
  state->next_out = output.data();
  state->avail_out = output.size();
  return isal_inflate_stateless(state.get()) == ISAL_DECOMP_OK && state->avail_out == 0;
}

}  // namespace varve::cli
