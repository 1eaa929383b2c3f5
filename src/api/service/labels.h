#pragma once

#include <google/protobuf/map.h>

#include "base/result.h"
#include "disk/catalog/disk_record.pb.h"

namespace varve::api {

// Accepts at most 32 labels. Each key is a name, and each value has at most 256 bytes.
Result<disk::LabelList> convert_labels(
    const google::protobuf::Map<std::string, std::string>& labels,
    std::string_view field = "labels");

}  // namespace varve::api
