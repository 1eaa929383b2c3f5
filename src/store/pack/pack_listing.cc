#include "store/pack/pack_listing.h"

#include <algorithm>

#include "store/object_encoding.h"

namespace varve::store {

namespace {

constexpr uint64_t read_ahead_size = mebibyte;

class PackScanner {
 public:
  PackScanner(File& file, PackId pack_id, StoreId salt, uint64_t file_size,
              DeviceCheck check_device)
      : file_(file),
        pack_id_(pack_id),
        salt_(salt),
        check_device_(std::move(check_device)),
        listing_{.file_size = file_size} {}

  Task<Result<PackListing>> read_listing() {
    if (listing_.file_size < io_alignment) co_return listing_;
    const Result<Buffer> first_bytes = co_await read_with_retries(file_, 0, sizeof(ExtentHeader));
    if (first_bytes.ok()) adopt_salt(*first_bytes);
    listing_.has_footer = co_await read_footer();
    if (listing_.has_footer) {
      listing_.intact_length = listing_.file_size;
    } else {
      VARVE_CO_RETURN_IF_ERROR(co_await scan_extents());
    }
    co_return std::move(listing_);
  }

 private:
  // No object can be at offset zero, so that header is authentic whatever its salt.
  void adopt_salt(ByteSpan first_bytes) {
    if (const auto header = decode_extent_header(first_bytes, pack_id_)) salt_ = header->salt;
  }

  std::optional<ExtentHeader> decode_header(ByteSpan bytes, ExtentKind kind) const {
    const auto header = decode_extent_header(bytes, pack_id_);
    return header && header->salt == salt_ && header->kind == kind ? header : std::nullopt;
  }

  Task<bool> read_footer() {
    const Result<Buffer> last_bytes = co_await read_with_retries(
        file_, listing_.file_size - sizeof(ExtentHeader), sizeof(ExtentHeader));
    if (!last_bytes.ok()) co_return false;
    const auto header = decode_header(*last_bytes, ExtentKind::footer);
    if (!header || uint64_t{header->offset} + header->size != listing_.file_size) co_return false;
    const Result<Buffer> footer = co_await read_with_retries(file_, header->offset, header->size);
    if (!footer.ok()) co_return false;
    auto entries = decode_extent_entries(*header, *footer);
    if (entries) listing_.entries = std::move(*entries);
    co_return entries.has_value();
  }

  Task<Status> scan_extents() {
    bool has_unreadable_part = false;
    uint64_t last_extent_offset = 0;
    for (uint64_t offset = 0; offset < listing_.file_size;) {
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer block, co_await read_range(offset, io_alignment));
      if (offset == 0) adopt_salt(block);
      const auto header = decode_header(block, ExtentKind::data);
      if (!header || header->offset != offset || header->first_ordinal < listing_.entries.size()) {
        has_unreadable_part = true;
        offset += io_alignment;
        continue;
      }
      listing_.has_damage |= has_unreadable_part;
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer extent, co_await read_range(offset, header->size));
      has_unreadable_part |= !add_extent(*header, extent);
      last_extent_offset = std::exchange(offset, offset + header->size);
      if (!has_unreadable_part) listing_.intact_length = offset;
    }
    if (!verify_last_extent()) {
      listing_.intact_length = std::min(listing_.intact_length, last_extent_offset);
    }
    co_return Status();
  }

  // Only the last extent can be torn, and a guest can choose data whose CRC32C a tear preserves.
  bool verify_last_extent() {
    const std::vector<bool> is_intact = verify_hashes(last_objects_);
    for (size_t index = 0; index < is_intact.size(); ++index) {
      if (!is_intact[index]) listing_.entries[last_ordinals_[index]].offset = 0;
    }
    return std::ranges::count(is_intact, false) == 0;
  }

  // Returns true if the whole extent is intact.
  bool add_extent(const ExtentHeader& header, const Buffer& extent) {
    const auto entries = decode_extent_entries(header, extent);
    if (!entries) return false;
    bool is_intact = true;
    listing_.entries.resize(header.first_ordinal);
    last_objects_.clear();
    last_ordinals_.clear();
    for (PackEntry entry : *entries) {
      if (entry.stored_size == 0) {
        listing_.entries.push_back(entry);
        continue;
      }
      const uint64_t position = entry.offset - header.offset;
      const uint64_t size = get_record_size(entry.stored_size);
      std::optional<EncodedObject> object;
      if (position + size <= extent.size()) {
        object = decode_record(entry.hash, extent.slice(position, size));
      }
      if (object) {
        last_objects_.push_back(*std::move(object));
        last_ordinals_.push_back(listing_.entries.size());
      } else {
        entry.offset = 0;
        is_intact = false;
      }
      listing_.entries.push_back(entry);
    }
    return is_intact;
  }

  // Offsets never decrease. The result is short at the end of the file.
  Task<Result<Buffer>> read_range(uint64_t offset, uint64_t size) {
    size = std::min(size, listing_.file_size - offset);
    if (offset + size > window_offset_ + window_.size()) {
      const uint64_t read_size = std::clamp(read_ahead_size, size, listing_.file_size - offset);
      VARVE_CO_ASSIGN_OR_RETURN(window_, co_await read_window(offset, read_size));
      window_offset_ = offset;
    }
    const Buffer rest = window_.slice(offset - window_offset_);
    co_return rest.slice(0, std::min(size, rest.size()));
  }

  // Substitutes zeros for the sectors that are lost, which then fail their checksums.
  Task<Result<Buffer>> read_window(uint64_t offset, uint64_t size) {
    Result<Buffer> bytes = co_await read_with_retries(file_, offset, size);
    if (bytes.ok() || !check_device_) co_return bytes;
    const Buffer window = Buffer::allocate_zeroed(size);
    for (uint64_t position = 0; position < size; position += io_alignment) {
      const uint64_t sector_size = std::min(io_alignment, size - position);
      bytes = co_await file_.read(offset + position, sector_size);
      if (!bytes.ok()) {
        bytes = co_await reread_range(file_, offset + position, sector_size, check_device_);
      }
      if (absl::IsDataLoss(bytes.status())) {
        listing_.has_damage = true;
        continue;
      }
      VARVE_CO_RETURN_IF_ERROR(bytes.status());
      copy_bytes(*bytes, window.data() + position);
    }
    co_return window;
  }

  File& file_;
  PackId pack_id_;
  StoreId salt_;
  DeviceCheck check_device_;
  PackListing listing_;
  // The records of the last extent that have a valid checksum.
  std::vector<EncodedObject> last_objects_;
  std::vector<size_t> last_ordinals_;
  Buffer window_;
  uint64_t window_offset_ = 0;
};

}  // namespace

Task<Result<PackListing>> read_pack_listing(File& file, PackId pack_id, StoreId store_id,
                                            DeviceCheck check_device) {
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t file_size, co_await file.get_size());
  PackScanner scanner(file, pack_id, store_id, file_size, std::move(check_device));
  co_return co_await scanner.read_listing();
}

}  // namespace varve::store
