#pragma once

#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace varve::bench {

// Returns the whole blocks of the file at path, up to 1 GiB, for a PayloadCodec. An empty path
// gives no corpus.
Result<Buffer> read_corpus(const std::string& path);

}  // namespace varve::bench
