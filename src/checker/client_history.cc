#include "checker/client_history.h"

namespace varve::checker {

uint32_t ClientHistory::add_disk(const std::string& name) {
  const auto [position, is_new] = disk_indexes_.try_emplace(name, disk_names_.size());
  if (is_new) disk_names_.push_back(name);
  return position->second;
}

RecordedAttachment ClientHistory::record_attach(uint32_t disk_index, Duration invoke_time,
                                                Duration complete_time) {
  const RecordedAttachment attachment{disk_index, attachment_count_++};
  add_record(attachment, RecordKind::attach, invoke_time);
  complete_write(records_.size() - 1, Status(), complete_time);
  return attachment;
}

size_t ClientHistory::begin_write(RecordedAttachment attachment, Operation operation,
                                  uint64_t offset, uint32_t length, ContentId content,
                                  Duration invoke_time) {
  OperationRecord& record = add_record(attachment, static_cast<RecordKind>(operation), invoke_time);
  record.offset = offset;
  record.length = length;
  record.content = operation == Operation::write ? content : ContentId{};
  return records_.size() - 1;
}

void ClientHistory::complete_write(size_t record_index, const Status& status,
                                   Duration complete_time) {
  OperationRecord& record = records_[record_index];
  record.complete_time = complete_time;
  if (status.ok()) {
    record.outcome = Outcome::acknowledged;
  } else if (absl::IsPermissionDenied(status) || absl::IsResourceExhausted(status) ||
             absl::IsInvalidArgument(status)) {
    record.outcome = Outcome::refused;
  }
}

void ClientHistory::record_read(RecordedAttachment attachment, uint64_t offset,
                                const ContentRuns& runs, Duration invoke_time,
                                Duration complete_time) {
  RecordKind kind = RecordKind::read;
  for (const ContentRun& run : runs) {
    OperationRecord& record = add_record(attachment, kind, invoke_time);
    record.complete_time = complete_time;
    record.outcome = Outcome::acknowledged;
    record.offset = offset;
    record.length = static_cast<uint32_t>(run.length);
    record.content = run.content;
    offset += run.length;
    kind = RecordKind::read_continuation;
  }
}

Status ClientHistory::merge(const ClientHistory& other) {
  if (other.run_seed_ != run_seed_) {
    return make_error(StatusCode::kInvalidArgument,
                      "cannot merge histories with run_seed={} and run_seed={}", run_seed_,
                      other.run_seed_);
  }
  std::vector<uint32_t> disk_indexes;
  disk_indexes.reserve(other.disk_names_.size());
  for (const std::string& name : other.disk_names_) disk_indexes.push_back(add_disk(name));
  for (OperationRecord record : other.records_) {
    record.disk_index = disk_indexes[record.disk_index];
    record.attachment_index += attachment_count_;
    records_.push_back(record);
  }
  attachment_count_ += other.attachment_count_;
  return {};
}

OperationRecord& ClientHistory::add_record(RecordedAttachment attachment, RecordKind kind,
                                           Duration invoke_time) {
  return records_.emplace_back(OperationRecord{.invoke_time = invoke_time,
                                               .disk_index = attachment.disk_index,
                                               .attachment_index = attachment.attachment_index,
                                               .kind = kind});
}

}  // namespace varve::checker
