#pragma once

#include "base/buffer.h"

namespace varve {

// Like copy_bytes, for a destination that only a device will read. Non-temporal stores do not fetch
// the lines that they overwrite, which makes the copy about three times as fast.
std::byte* copy_bytes_for_device(ByteSpan source, std::byte* destination);

}  // namespace varve
