#include "meta/journal/journal_file.h"

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/message.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::meta {
namespace {

constexpr uint32_t frame_magic = 0x4a4d5256;     // "VRMJ"
constexpr uint32_t position_magic = 0x504d5256;  // "VRMP"
constexpr uint32_t frame_version = 1;
constexpr uint64_t frame_alignment = Buffer::direct_io_alignment;
// A file has space for changes of the size of its listing, and at least this.
constexpr uint64_t min_change_space = 512 * kibibyte;
// The file "position" has a block with the PositionRecord, and then the slots for copies of frames.
// They alternate, so that a torn copy leaves that of the last acknowledged frame.
constexpr size_t slot_count = 2;
constexpr uint64_t slot_size = 32 * kibibyte;
constexpr uint64_t get_slot_offset(size_t index) { return frame_alignment + index * slot_size; }

struct FrameHeader {
  uint32_t magic = frame_magic;
  uint32_t version = frame_version;
  Revision previous_revision{};  // Zero for a listing.
  Revision revision{};
  RecoveryCount recovery_count{};
  uint32_t payload_size = 0;
  uint32_t payload_checksum = 0;
  uint32_t checksum = 0;  // CRC32C of bytes [0, 36).

  JournalPosition get_position() const { return {recovery_count, revision}; }
  uint32_t compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(FrameHeader, checksum)));
  }
};
static_assert(sizeof(FrameHeader) == 40 && offsetof(FrameHeader, checksum) == 36);
static_assert(std::has_unique_object_representations_v<FrameHeader>);

// It lies within one sector, so a power loss leaves the old or the new one. It tells a damaged last
// frame without a copy from a torn one, which was never acknowledged.
struct PositionRecord {
  uint32_t magic = position_magic;
  uint32_t version = frame_version;
  Revision revision{};
  RecoveryCount recovery_count{};
  uint32_t checksum = 0;  // CRC32C of bytes [0, 20).

  uint32_t compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(PositionRecord, checksum)));
  }
};
static_assert(sizeof(PositionRecord) == 24 && offsetof(PositionRecord, checksum) == 20);
static_assert(std::has_unique_object_representations_v<PositionRecord>);

uint64_t get_frame_size(uint64_t payload_size) {
  return (sizeof(FrameHeader) + payload_size + frame_alignment - 1) / frame_alignment *
         frame_alignment;
}

Buffer encode_frame(Revision previous_revision, JournalPosition position,
                    const JournalEntries& entries) {
  const Buffer payload = serialize_message(entries);
  FrameHeader header{.previous_revision = previous_revision,
                     .revision = position.revision,
                     .recovery_count = position.recovery_count,
                     .payload_size = static_cast<uint32_t>(payload.size()),
                     .payload_checksum = compute_crc32c(payload)};
  header.checksum = header.compute_checksum();
  Buffer frame = Buffer::allocate_aligned(get_frame_size(payload.size()));
  const auto payload_begin = std::ranges::copy(get_object_bytes(header), frame.begin()).out;
  std::fill(std::ranges::copy(payload, payload_begin).out, frame.end(), std::byte{});
  return frame;
}

struct FileScan {
  JournalPosition position;        // Of the last frame of the chain that begins at offset 0.
  std::vector<ByteSpan> payloads;  // Of that chain.
  // Of any intact frame. Each is written after the sync of the one before it, and those that remain
  // from an earlier use of the file are older, so only damage puts this after every chain.
  JournalPosition newest_position;
};

struct Frame {
  FrameHeader header;
  ByteSpan payload;
};

// Returns nothing unless bytes begin with an intact frame.
std::optional<Frame> decode_frame(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read<FrameHeader>();
  if (header.magic != frame_magic || header.version != frame_version ||
      header.checksum != header.compute_checksum()) {
    return std::nullopt;
  }
  const ByteSpan payload = reader.read_bytes(header.payload_size);
  if (!reader.is_valid() || compute_crc32c(payload) != header.payload_checksum) return std::nullopt;
  return Frame{header, payload};
}

// Returns whether frame continues the chain.
bool add_frame(FileScan& scan, const Frame& frame) {
  const FrameHeader& header = frame.header;
  const JournalPosition previous_position{
      header.previous_revision == Revision{} ? RecoveryCount{} : header.recovery_count,
      header.previous_revision};
  if (previous_position != scan.position) return false;
  scan.position = header.get_position();
  scan.payloads.push_back(frame.payload);
  return true;
}

FileScan scan_file(ByteSpan bytes) {
  FileScan scan;
  uint64_t chain_end_offset = 0;
  for (uint64_t offset = 0; offset < bytes.size();) {
    const std::optional<Frame> frame = decode_frame(bytes.subspan(offset));
    if (!frame) {
      offset += frame_alignment;
      continue;
    }
    const uint64_t frame_size = get_frame_size(frame->payload.size());
    if (offset == chain_end_offset && add_frame(scan, *frame)) chain_end_offset += frame_size;
    scan.newest_position = std::max(scan.newest_position, frame->header.get_position());
    offset += frame_size;
  }
  return scan;
}

// Continues scan with the copies in position_file. A missing or damaged file is no evidence of a
// lost frame.
void scan_position_file(ByteSpan position_file, FileScan& scan) {
  ByteReader reader(position_file);
  const auto record = reader.read<PositionRecord>();
  if (reader.is_valid() && record.magic == position_magic && record.version == frame_version &&
      record.checksum == record.compute_checksum()) {
    scan.newest_position =
        std::max(scan.newest_position, JournalPosition{record.recovery_count, record.revision});
  }
  std::vector<Frame> copies;
  for (size_t index = 0; index < slot_count && get_slot_offset(index) < position_file.size();
       ++index) {
    if (const auto frame = decode_frame(position_file.subspan(get_slot_offset(index))))
      copies.push_back(*frame);
  }
  std::ranges::sort(copies, {}, [](const Frame& frame) { return frame.header.get_position(); });
  for (const Frame& frame : copies) {
    add_frame(scan, frame);
    scan.newest_position = std::max(scan.newest_position, frame.header.get_position());
  }
}

Result<JournalEntries> replay_payloads(const std::vector<ByteSpan>& payloads) {
  std::map<std::string, JournalEntry> entries_by_key;
  for (const ByteSpan payload : payloads) {
    VARVE_ASSIGN_OR_RETURN(JournalEntries frame, parse_message<JournalEntries>(payload));
    for (JournalEntry& entry : *frame.mutable_entries()) {
      if (entry.has_value()) {
        entries_by_key[entry.key()].Swap(&entry);
      } else {
        entries_by_key.erase(entry.key());
      }
    }
  }
  JournalEntries keys;
  for (auto& [key, entry] : entries_by_key) *keys.add_entries() = std::move(entry);
  std::sort(keys.mutable_entries()->pointer_begin(), keys.mutable_entries()->pointer_end(),
            [](const JournalEntry* left, const JournalEntry* right) {
              if (left->revision() != right->revision())
                return left->revision() < right->revision();
              return left->key() < right->key();
            });
  return keys;
}

std::string get_directory(const std::string& data_directory) {
  return fmt::format("{}/{}", data_directory, journal_directory_name);
}

std::string get_file_path(const std::string& directory, size_t file_index) {
  return fmt::format("{}/keys-{}", directory, file_index);
}

// A missing file is empty. The sync covers the last write of a killed process.
Task<Result<Buffer>> sync_and_read_file(FileSystem& file_system, std::string path) {
  auto file = co_await file_system.open_file(std::move(path), OpenMode::existing);
  if (absl::IsNotFound(file.status())) co_return Buffer();
  VARVE_CO_RETURN_IF_ERROR(file);
  VARVE_CO_RETURN_IF_ERROR(co_await (*file)->sync());
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await (*file)->get_size());
  if (size == 0) co_return Buffer();
  co_return co_await (*file)->read(0, size);
}

std::string get_position_path(const std::string& directory) { return directory + "/position"; }

struct JournalFiles {
  Buffer position_file;
  std::array<Result<Buffer>, 2> key_files;
};

Task<JournalFiles> read_files(FileSystem& file_system, std::string directory) {
  JournalFiles files;
  // It is evidence of frames that were synced before it, so it is read before them.
  files.position_file =
      (co_await sync_and_read_file(file_system, get_position_path(directory))).value_or(Buffer());
  for (size_t index = 0; index < files.key_files.size(); ++index) {
    files.key_files[index] =
        co_await sync_and_read_file(file_system, get_file_path(directory, index));
  }
  co_return files;
}

// Returns the newest chain, with the newest_position of all files, and the index of its file.
std::pair<FileScan, size_t> scan_files(const JournalFiles& files) {
  std::array<FileScan, 2> scans;
  for (size_t index = 0; index < scans.size(); ++index) {
    if (files.key_files[index].ok()) scans[index] = scan_file(*files.key_files[index]);
  }
  const size_t index = scans[1].position > scans[0].position ? 1 : 0;
  FileScan& scan = scans[index];
  scan.newest_position = std::max(scans[0].newest_position, scans[1].newest_position);
  scan_position_file(files.position_file, scan);
  return {std::move(scan), index};
}

JournalContents decode_files(const JournalFiles& files) {
  JournalContents contents;
  for (const Result<Buffer>& file : files.key_files) contents.damage.Update(file.status());
  const FileScan newest_scan = scan_files(files).first;
  if (newest_scan.newest_position > newest_scan.position) {
    contents.damage.Update(
        make_error(StatusCode::kDataLoss, "a frame between revision={} and revision={} is damaged",
                   newest_scan.position.revision, newest_scan.newest_position.revision));
  }
  Result<JournalEntries> keys = replay_payloads(newest_scan.payloads);
  contents.damage.Update(keys.status());
  if (!keys.ok()) return contents;
  contents.position = newest_scan.position;
  contents.keys = *std::move(keys);
  return contents;
}

// Returns the listing at position, from a file that ends at previous_revision and the later frame.
Result<Buffer> merge_frames(const Buffer& file, Revision previous_revision,
                            JournalPosition position, const JournalEntries& changes) {
  FileScan scan = scan_file(file);
  if (scan.position.revision != previous_revision) {
    return make_error(StatusCode::kDataLoss,
                      "the metadata journal ends at revision={} instead of revision={}",
                      scan.position.revision, previous_revision);
  }
  const Buffer payload = serialize_message(changes);
  scan.payloads.push_back(payload);
  VARVE_ASSIGN_OR_RETURN(const JournalEntries keys, replay_payloads(scan.payloads));
  return encode_frame({}, position, keys);
}

}  // namespace

Task<JournalContents> read_journal(FileSystem& file_system, std::string data_directory) {
  JournalFiles files = co_await read_files(file_system, get_directory(data_directory));
  auto decode = [files = std::move(files)] { return decode_files(files); };
  co_return co_await run_in_worker(std::move(decode));
}

JournalWriter::JournalWriter(FileSystem& file_system, std::string data_directory)
    : file_system_(file_system), directory_(get_directory(data_directory)) {}

Task<bool> JournalWriter::load_position() {
  const JournalFiles files = co_await read_files(file_system_, directory_);
  const auto [scan, file_index] = scan_files(files);
  position_ = scan.position;
  current_index_ = file_index;
  co_return scan.newest_position == position_;
}

Task<Status> JournalWriter::write_listing(JournalPosition position, JournalEntries keys) {
  if (position < position_) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "etcd is at revision={}, but the metadata journal has revision={}",
                         position.revision, position_.revision);
  }
  auto encode = [position, keys = std::move(keys)] { return encode_frame({}, position, keys); };
  Buffer frame = co_await run_in_worker(std::move(encode));
  co_return co_await replace_file(position, std::move(frame));
}

Task<Status> JournalWriter::append_changes(Revision revision, JournalEntries changes) {
  const JournalPosition position{position_.recovery_count, revision};
  File& file = *files_[current_index_];
  const uint64_t frame_size = get_frame_size(changes.ByteSizeLong());
  if (end_offset_ + frame_size <= max_end_offset_) {
    const Buffer frame = encode_frame(position_.revision, position, changes);
    std::vector<Task<Status>> writes;
    writes.push_back(file.write_and_sync(end_offset_, frame));
    // Unlike the PositionRecord, a copy may become durable before its frame.
    const bool has_copy = frame_size <= slot_size && has_slots_;
    if (has_copy) {
      slot_index_ = (slot_index_ + 1) % slot_count;
      writes.push_back(position_file_->write_and_sync(get_slot_offset(slot_index_), frame));
    }
    const std::vector<Status> statuses = co_await wait_for_all(std::move(writes));
    VARVE_CO_RETURN_IF_ERROR(statuses.front());
    end_offset_ += frame_size;
    position_ = position;
    if (has_copy && !absl::IsResourceExhausted(statuses.back())) co_return statuses.back();
    co_return co_await record_position();
  }
  VARVE_CO_ASSIGN_OR_RETURN(Buffer bytes, co_await file.read(0, end_offset_));
  auto merge = [bytes = std::move(bytes), previous_revision = position_.revision, position,
                changes = std::move(changes)] {
    return merge_frames(bytes, previous_revision, position, changes);
  };
  VARVE_CO_ASSIGN_OR_RETURN(Buffer frame, co_await run_in_worker(std::move(merge)));
  co_return co_await replace_file(position, std::move(frame));
}

Task<Status> JournalWriter::replace_file(JournalPosition position, Buffer frame) {
  const size_t index =
      is_rule_enforced("meta.journal_keeps_previous_file") ? 1 - current_index_ : current_index_;
  const uint64_t listing_size = frame.size();
  const uint64_t change_space = std::max(listing_size, min_change_space);
  const uint64_t expected_size = listing_size + change_space;
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await reserve_file(index, expected_size));
  VARVE_CO_RETURN_IF_ERROR(co_await files_[index]->write_and_sync(0, std::move(frame)));
  current_index_ = index;
  position_ = position;
  end_offset_ = listing_size;
  // The holders get the same changes, and would otherwise all replace their files at once.
  const uint64_t jitter = Runtime::get_current().get_random() % (change_space / 4);
  max_end_offset_ = std::min(size, expected_size - jitter);
  VARVE_CO_RETURN_IF_ERROR(co_await record_position());
  if (!is_rule_enforced("meta.journal_reserves_space")) co_return Status();
  co_return (co_await reserve_file(1 - index, expected_size)).status();
}

Task<Status> JournalWriter::record_position() {
  if (!is_rule_enforced("meta.journal_records_its_position")) co_return Status();
  const auto write_record = [this]() -> Task<Status> {
    if (position_file_ == nullptr) {
      VARVE_CO_ASSIGN_OR_RETURN(auto file, co_await file_system_.open_file(
                                               get_position_path(directory_), OpenMode::create));
      VARVE_CO_RETURN_IF_ERROR(co_await file_system_.sync_directory(directory_));
      position_file_ = std::move(file);
    }
    PositionRecord record{.revision = position_.revision,
                          .recovery_count = position_.recovery_count};
    record.checksum = record.compute_checksum();
    // This allocates the slots, and erases their copies, which a salvaged etcd may not have.
    Buffer block = Buffer::allocate_aligned(get_slot_offset(slot_count));
    std::fill(std::ranges::copy(get_object_bytes(record), block.begin()).out, block.end(),
              std::byte{});
    co_return co_await position_file_->write_and_sync(0, std::move(block));
  };
  const Status status = co_await write_record();
  has_slots_ = status.ok();
  // A device that was full before the file existed must still accept changes.
  co_return absl::IsResourceExhausted(status) ? Status() : status;
}

Task<Result<uint64_t>> JournalWriter::reserve_file(size_t file_index, uint64_t size) {
  if (files_[file_index] == nullptr) {
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.create_directories(directory_));
    VARVE_CO_ASSIGN_OR_RETURN(
        auto file,
        co_await file_system_.open_file(get_file_path(directory_, file_index), OpenMode::create));
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.sync_directory(directory_));
    files_[file_index] = std::move(file);
  }
  File& file = *files_[file_index];
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t current_size, co_await file.get_size());
  if (current_size >= size) co_return current_size;
  const Status status = co_await file.allocate(size);
  if (absl::IsResourceExhausted(status)) co_return current_size;
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return size;
}

}  // namespace varve::meta
