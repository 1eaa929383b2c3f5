#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/operation.h"
#include "base/result.h"
#include "base/units.h"
#include "checker/payload.h"

namespace varve::checker {

using varve::format_as;

// The values of these two enumerations are persistent.
enum class RecordKind : uint8_t {
  write = 1,
  trim = 2,
  write_zeroes = 3,
  attach = 16,
  read = 17,
  read_continuation = 18,  // A further run of the read in the preceding record.
};

enum class Outcome : uint8_t {
  unknown = 0,  // No reply, or one that does not say whether the request was applied.
  acknowledged = 1,
  refused = 2,  // EPERM, ENOSPC or EINVAL: it must never be applied.
};

struct OperationRecord {
  Duration invoke_time{};    // Read before the request is sent.
  Duration complete_time{};  // Read after the reply is received; unused for Outcome::unknown.
  uint64_t offset = 0;
  ContentId content{};  // Written or read.
  uint32_t length = 0;
  uint32_t disk_index = 0;
  uint32_t attachment_index = 0;
  RecordKind kind = RecordKind::write;
  Outcome outcome = Outcome::unknown;
  uint16_t reserved = 0;

  bool operator==(const OperationRecord&) const = default;
};
static_assert(sizeof(OperationRecord) == 48);

// One NBD connection as its client sees it. Through a gateway it outlives failovers.
struct RecordedAttachment {
  uint32_t disk_index = 0;
  uint32_t attachment_index = 0;
};

// What clients sent and received. All times of one disk come from one clock.
// Thread: one; give each thread its own ClientHistory and merge them.
class ClientHistory {
 public:
  explicit ClientHistory(uint64_t run_seed) : run_seed_(run_seed) {}

  // Returns the index of the disk, which is added if it is new.
  uint32_t add_disk(const std::string& name);
  // The times enclose the successful handshake.
  RecordedAttachment record_attach(uint32_t disk_index, Duration invoke_time,
                                   Duration complete_time);
  // Call it in the order of sending. The outcome is unknown until complete_write gets the result.
  size_t begin_write(RecordedAttachment attachment, Operation operation, uint64_t offset,
                     uint32_t length, ContentId content, Duration invoke_time);
  // status is the reply, with the codes of NbdClient.
  void complete_write(size_t record_index, const Status& status, Duration complete_time);
  // Only successful reads are recorded. runs is the result of PayloadCodec::describe.
  void record_read(RecordedAttachment attachment, uint64_t offset, const ContentRuns& runs,
                   Duration invoke_time, Duration complete_time);

  // Adds the records of another client of the same run. Disks are identified by name.
  Status merge(const ClientHistory& other);

  uint64_t get_run_seed() const { return run_seed_; }
  const std::vector<std::string>& get_disk_names() const { return disk_names_; }
  const std::vector<OperationRecord>& get_records() const { return records_; }

  Status write_to_file(const std::string& path) const;
  // Reads and merges one or more files.
  static Result<ClientHistory> read_from_files(const std::vector<std::string>& paths);

 private:
  static Result<ClientHistory> read_from_file(const std::string& path);
  OperationRecord& add_record(RecordedAttachment attachment, RecordKind kind, Duration invoke_time);

  uint64_t run_seed_;
  std::vector<std::string> disk_names_;
  std::map<std::string, uint32_t> disk_indexes_;
  uint32_t attachment_count_ = 0;
  std::vector<OperationRecord> records_;
};

}  // namespace varve::checker
