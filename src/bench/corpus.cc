#include "bench/corpus.h"

#include <filesystem>
#include <fstream>

#include "base/units.h"

namespace varve::bench {

Result<Buffer> read_corpus(const std::string& path) {
  if (path.empty()) return Buffer();
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(path, error);
  if (error) {
    return make_error(StatusCode::kInvalidArgument, "cannot read --corpus={}: {}", path,
                      error.message());
  }
  if (file_size < block_size) {
    return make_error(StatusCode::kInvalidArgument, "--corpus={} has {} bytes, but needs {}", path,
                      file_size, block_size);
  }
  Buffer corpus = Buffer::allocate(align_down(std::min(file_size, gibibyte), block_size));
  if (!std::ifstream(path, std::ios::binary)
           .read(reinterpret_cast<char*>(corpus.data()), std::ssize(corpus))) {
    return make_error(StatusCode::kInvalidArgument, "cannot read --corpus={}", path);
  }
  return corpus;
}

}  // namespace varve::bench
