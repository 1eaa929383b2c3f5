#pragma once

#include <string>

#include "base/result.h"

namespace varve::disk {

// A meta::AttachmentRevoker. If key is that of a disk, the result makes the disk's next acquisition
// treat it as after an accepted loss: its attachments are fenced, and its log may end early.
Result<std::string> revoke_recovered_attachments(const std::string& key, const std::string& value);

}  // namespace varve::disk
