#pragma once

#include "base/ids.h"

namespace varve {

// One connection of a client. It comes from the same counter as an AttachmentId, and the first
// session of an attachment has the attachment's value.
enum class SessionId : uint64_t {};

}  // namespace varve
