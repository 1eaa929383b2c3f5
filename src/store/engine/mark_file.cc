#include "store/engine/mark_file.h"

#include "base/safety_rule.h"
#include "base/slices.h"

namespace varve::store {

namespace {

constexpr size_t max_record_word_count = 64 * 1024;
// A frame is an envelope, which ends with the record that takes its payload to this size.
constexpr size_t full_payload_size = 512 * kibibyte;
constexpr size_t load_size = 2 * mebibyte;  // Exceeds the largest frame.
constexpr size_t max_unwritten_frame_count = 8;

// The previous_id of a first frame. Older releases reject it as a record without words.
constexpr uint64_t first_frame_marker = 0x4b4e494c;

// Ends the payload of each frame.
struct FrameLink {
  uint64_t previous_id;
  uint64_t id;
};

struct MarkRecordHeader {
  MarkRecordKind kind;
  uint32_t word_count;
};

Task<bool> visit_records(ByteSpan payload, MarkFile::RecordVisitor visit_record) {
  std::vector<uint64_t> words;
  for (ByteReader reader(payload); reader.get_remaining_size() > 0;) {
    const auto header = reader.read<MarkRecordHeader>();
    const ByteSpan bytes = reader.read_bytes(header.word_count * sizeof(uint64_t));
    words.resize(bytes.size() / sizeof(uint64_t));
    copy_bytes(bytes, reinterpret_cast<std::byte*>(words.data()));
    if (words.empty()) co_return false;
    if (!co_await visit_record(header.kind, words)) co_return false;
    co_await yield_if_due(Priority::marking);
  }
  co_return true;
}

}  // namespace

uint64_t MarkFile::get_previous_frame_id() const {
  return intact_size_ == 0 ? first_frame_marker : last_frame_id_;
}

Task<Status> MarkFile::load(RecordVisitor visit_record) {
  VARVE_CO_ASSIGN_OR_RETURN(file_, co_await files_.open_file(FileKind::marks, file_number_));
  // A killed process leaves frames that are readable and not durable.
  VARVE_CO_RETURN_IF_ERROR(files_.check_write(co_await file_->sync()));
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                              co_await read_with_retries(*file_, intact_size_, load_size));
    if (bytes.empty() && intact_size_ > 0) co_return Status();
    size_t offset = 0;
    while (offset < bytes.size()) {
      const Result<Buffer> payload = decode_envelope(FileKind::marks, bytes.slice(offset));
      if (!payload.ok()) break;
      const size_t records_size = subtract_saturating(payload->size(), sizeof(FrameLink));
      ByteReader reader(payload->get_span().subspan(records_size));
      const auto link = reader.read<FrameLink>();
      const bool is_linked = link.previous_id == get_previous_frame_id() ||
                             !is_rule_enforced("store.marks_end_at_damage");
      if (!reader.is_valid() || !is_linked) break;
      if (!co_await visit_records(payload->get_span().first(records_size), visit_record)) {
        co_return make_error(StatusCode::kAborted, "mark file_number={} has a rejected record",
                             file_number_);
      }
      offset += get_envelope_size(payload->size());
      intact_size_ += get_envelope_size(payload->size());
      last_frame_id_ = link.id;
    }
    has_damaged_tail_ = offset == 0;
    if (has_damaged_tail_) {
      co_return make_error(StatusCode::kDataLoss, "mark file_number={} is damaged at offset={}",
                           file_number_, intact_size_);
    }
  }
}

void MarkFile::discard() {
  unwritten_payloads_.clear();
  is_discarded_ = is_removal_due_ = true;
  awaited_change_count_ = ++change_count_;
  is_write_due_.notify_all();
}

void MarkFile::restart() {
  discard();
  is_discarded_ = false;
}

void MarkFile::append(MarkRecordKind kind, Words words) {
  if (is_discarded_) return;
  for (const Words slice : split_into_slices(words, max_record_word_count)) {
    if (unwritten_payloads_.empty() || unwritten_payloads_.back().size() >= full_payload_size) {
      unwritten_payloads_.emplace_back();
    }
    unwritten_payloads_.back().write(MarkRecordHeader{kind, static_cast<uint32_t>(slice.size())});
    unwritten_payloads_.back().write_bytes(std::as_bytes(slice));
    ++change_count_;
  }
  if (unwritten_payloads_.size() > 1) is_write_due_.notify_all();
}

Task<Status> MarkFile::wait_until_durable() {
  const uint64_t change_count = awaited_change_count_ = change_count_;
  if (durable_change_count_ < change_count) is_write_due_.notify_all();
  while (durable_change_count_ < change_count) co_await has_written_.wait();
  co_return files_.get_device_status();
}

Task<Status> MarkFile::wait_for_capacity() {
  if (unwritten_payloads_.size() <= max_unwritten_frame_count) co_return Status();
  co_return co_await wait_until_durable();
}

// An error other than a full device is the permanent device status, which the waiters return.
Task<> MarkFile::run_writes() {
  while (true) {
    while (durable_change_count_ >= awaited_change_count_ && unwritten_payloads_.size() <= 1) {
      co_await is_write_due_.wait();
    }
    const uint64_t change_count = change_count_;
    std::deque<ByteWriter> payloads = std::exchange(unwritten_payloads_, {});
    const bool replaces_file = std::exchange(is_removal_due_, false);
    Status status;
    if (replaces_file) {
      file_.reset();
      intact_size_ = 0;
      has_damaged_tail_ = false;
      status = co_await files_.remove_file(FileKind::marks, file_number_);
    }
    if (status.ok() && !payloads.empty()) status = co_await write_frames(std::move(payloads));
    if (status.ok() && replaces_file) status = co_await files_.sync_directory();
    // A later process would take the records that are left for all that were confirmed.
    if (absl::IsResourceExhausted(status) && is_rule_enforced("store.unsaved_marks_remove_file")) {
      if (!is_removal_due_) discard();
      continue;
    }
    durable_change_count_ = change_count;
    has_written_.notify_all();
  }
}

Task<Status> MarkFile::write_frames(std::deque<ByteWriter> payloads) {
  // An end marker would otherwise take the place of marks whose write has failed.
  if (is_rule_enforced("store.failed_write_ends_marks"))
    VARVE_CO_RETURN_IF_ERROR(files_.get_device_status());
  // The truncation and the links each keep an end marker beyond the damage from being loaded.
  if (std::exchange(has_damaged_tail_, false) && is_rule_enforced("store.marks_end_at_damage")) {
    VARVE_CO_RETURN_IF_ERROR(files_.check_write(co_await file_->truncate(intact_size_)));
    VARVE_CO_RETURN_IF_ERROR(files_.check_write(co_await file_->sync()));
  }
  for (ByteWriter& payload : payloads) {
    const FrameLink link{get_previous_frame_id(), Runtime::get_current().get_random()};
    payload.write(link);
    const uint64_t frame_size = get_envelope_size(payload.size());
    if (intact_size_ + frame_size > space_.get_usage().headroom_bytes) {
      co_return absl::ResourceExhaustedError("the mark file would exceed headroom_bytes");
    }
    if (intact_size_ == 0) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await files_.save_envelope(FileKind::marks, file_number_, payload.to_buffer()));
      auto file = co_await files_.open_file(FileKind::marks, file_number_);
      VARVE_CO_RETURN_IF_ERROR(files_.check_write(file.status()));
      file_ = *std::move(file);
    } else {
      const Buffer frame = encode_envelope(FileKind::marks, payload.get_bytes());
      VARVE_CO_RETURN_IF_ERROR(
          files_.check_write(co_await file_->write(intact_size_, frame, Durability::unsynced)));
    }
    intact_size_ += frame_size;
    last_frame_id_ = link.id;
  }
  co_return files_.check_write(co_await file_->sync());
}

}  // namespace varve::store
