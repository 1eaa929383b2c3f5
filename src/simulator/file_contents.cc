#include "simulator/file_contents.h"

#include <cstring>

namespace varve::simulator {

Buffer FileContents::read(uint64_t offset, size_t size) const {
  if (offset >= size_) return {};
  const uint64_t end = offset + std::min<uint64_t>(size, size_ - offset);
  Buffer result = Buffer::allocate_zeroed(end - offset);
  for (auto page = pages_.lower_bound(align_down(offset, page_size));
       page != pages_.end() && page->first < end; ++page) {
    const uint64_t start = std::max(offset, page->first);
    std::memcpy(result.data() + (start - offset), page->second.data() + (start - page->first),
                std::min(end, page->first + page_size) - start);
  }
  return result;
}

void FileContents::write(uint64_t offset, const Buffer& data) {
  for (size_t position = 0; position < data.size(); position += page_size) {
    replace_page(offset + position, data.slice(position, page_size));
  }
  size_ = std::max(size_, offset + data.size());
}

void FileContents::punch_hole(uint64_t offset, uint64_t size) {
  for (size_t position = 0; position < size; position += page_size) {
    replace_page(offset + position, {});
  }
  hole_size_ += size;
}

void FileContents::resize(uint64_t size) {
  if (size < size_) {
    while (!pages_.empty() && pages_.rbegin()->first >= size) {
      replace_page(pages_.rbegin()->first, {});
    }
    if (size % page_size != 0) {
      const Buffer page = copy_page(align_down(size, page_size));
      std::fill(page.begin() + size % page_size, page.end(), std::byte{});
      replace_page(align_down(size, page_size), page);
    }
  }
  size_ = size;
}

void FileContents::make_range_durable(uint64_t offset, size_t size) {
  unsynced_pages_.erase(unsynced_pages_.lower_bound(offset),
                        unsynced_pages_.lower_bound(offset + size));
  durable_size_ = std::max(durable_size_, offset + size);
  if (durable_size_ > size_) durable_size_ = size_;
}

void FileContents::sync(SyncPoint point) {
  for (auto page = unsynced_pages_.begin(); page != unsynced_pages_.end();) {
    std::erase_if(page->second, [&](const ReplacedPage& version) {
      return version.change_number < point.change_count;
    });
    page = page->second.empty() ? unsynced_pages_.erase(page) : std::next(page);
  }
  const bool has_shrunk = size_ < durable_size_;
  durable_size_ = has_shrunk ? point.size : std::max(durable_size_, point.size);
}

void FileContents::lose_unsynced_changes(Random& random) {
  if (!unsynced_pages_.empty() && random.draw_bool(0.25)) keep_first_unsynced_sector();
  const double keep_probability = random.draw_one_of({0.0, 0.5, 0.9, 1.0});
  const double tear_probability = random.draw_one_of({0.0, 0.5});
  for (const auto& [offset, versions] : unsynced_pages_) {
    if (random.draw_bool(keep_probability)) continue;
    if (random.draw_bool(tear_probability)) {
      tear_page(offset, versions, random);
    } else {
      set_page(offset, versions.front().bytes);
    }
  }
  const uint64_t surviving_size = random.draw_bool(0.5) ? size_ : durable_size_;
  size_ = std::max(size_, durable_size_);
  resize(surviving_size);
  durable_size_ = size_;
  unsynced_pages_.clear();
}

void FileContents::flip_bit(uint64_t offset, int bit_index) {
  const Buffer page = copy_page(align_down(offset, page_size));
  page.data()[offset % page_size] ^= std::byte{1} << bit_index;
  set_page(align_down(offset, page_size), page);
}

bool FileContents::is_readable(uint64_t offset, size_t size) const {
  const auto page = unreadable_offsets_.lower_bound(align_down(offset, page_size));
  return page == unreadable_offsets_.end() || *page >= offset + size;
}

std::vector<uint64_t> FileContents::list_page_offsets() const {
  std::vector<uint64_t> offsets;
  for (const auto& [offset, bytes] : pages_) offsets.push_back(offset);
  return offsets;
}

Buffer FileContents::get_page(uint64_t offset) const {
  const auto page = pages_.find(offset);
  return page == pages_.end() ? Buffer() : page->second;
}

Buffer FileContents::copy_page(uint64_t offset) const {
  const Buffer page = get_page(offset);
  return page.empty() ? Buffer::allocate_zeroed(page_size) : Buffer::copy_from(page);
}

void FileContents::set_page(uint64_t offset, Buffer bytes) {
  if (bytes.empty() || is_all_zero(bytes)) {
    pages_.erase(offset);
  } else {
    pages_[offset] = std::move(bytes);
  }
}

void FileContents::replace_page(uint64_t offset, Buffer bytes) {
  unreadable_offsets_.erase(offset);
  unsynced_pages_[offset].push_back({change_count_++, get_page(offset)});
  set_page(offset, std::move(bytes));
}

void FileContents::keep_first_unsynced_sector() {
  const uint64_t first_offset = unsynced_pages_.begin()->first;
  const Buffer first_sector = copy_page(first_offset).slice(0, sector_size);
  for (const auto& [offset, versions] : std::exchange(unsynced_pages_, {})) {
    set_page(offset, versions.front().bytes);
  }
  const Buffer page = copy_page(first_offset);
  copy_bytes(first_sector, page.data());
  set_page(first_offset, page);
}

void FileContents::tear_page(uint64_t offset, const std::vector<ReplacedPage>& versions,
                             Random& random) {
  const Buffer page = copy_page(offset);
  for (size_t position = 0; position < page_size; position += sector_size) {
    if (random.draw_bool(0.5)) continue;
    const Buffer& old_page = random.draw_element(versions).bytes;
    if (old_page.empty()) {
      std::memset(page.data() + position, 0, sector_size);
    } else {
      std::memcpy(page.data() + position, old_page.data() + position, sector_size);
    }
  }
  set_page(offset, page);
}

}  // namespace varve::simulator
