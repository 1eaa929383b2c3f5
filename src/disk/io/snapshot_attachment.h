#pragma once

#include "disk/catalog/head_pins.h"
#include "disk/ownership/owned_stream.h"
#include "exports/attachment.h"

namespace varve::disk {

// Opens a read-only attachment of block_map, whose objects pin retains as long as holder is not
// fenced. The attachment closes when it is.
std::unique_ptr<exports::Attachment> open_snapshot_attachment(
    exports::ExportInfo info, std::unique_ptr<history::BlockMap> block_map,
    std::unique_ptr<HeadPins::Pin> pin, std::shared_ptr<OwnedStream> holder,
    bool is_unlimited = false);

// One side of a comparison. pin retains head as long as holder is not fenced.
struct ComparedState {
  DiskId disk_id{};
  history::DiskHead head;
  SequenceNumber sequence{};
  std::unique_ptr<history::BlockMap> block_map;
  std::unique_ptr<HeadPins::Pin> pin;
  std::shared_ptr<OwnedStream> holder;
};

// Like open_snapshot_attachment for target, with the extents of an exports::ComparisonName.
std::unique_ptr<exports::Attachment> open_comparison_attachment(exports::ExportInfo info,
                                                                ComparedState target,
                                                                ComparedState base,
                                                                bool reports_holes);

}  // namespace varve::disk
