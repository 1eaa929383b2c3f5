#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace varve::disk {

// A server thread above either of these gets no further disk while its node has another thread.
// The count matters because disks attach before they have load, as in a boot storm.
inline constexpr double high_utilization = 0.6;
inline constexpr size_t high_disk_count = 256;

// Chooses the server thread for a disk that a node acquires. A lightly loaded node uses one thread,
// hence one stream with large batches, and one more whenever all threads in use are busy.
// Thread: shared by the server threads of a node.
class ThreadAssignment {
 public:
  explicit ThreadAssignment(size_t thread_count)
      : is_busy_(thread_count),
        is_loaded_(thread_count),
        disk_counts_(thread_count),
        latest_disk_counts_(thread_count),
        disk_ids_(thread_count) {}

  size_t get_thread_count() const { return is_busy_.size(); }

  // Each thread reports about once a second, so all threads agree on a choice in between.
  void report_load(uint32_t thread_index, double utilization, size_t disk_count) {
    is_loaded_[thread_index] = utilization > high_utilization;
    disk_counts_[thread_index] = disk_count;
    latest_disk_counts_[thread_index] = disk_count;
    is_busy_[thread_index] = is_loaded_[thread_index] || disk_count >= high_disk_count;
  }

  // Called after each acquisition, since thousands of disks can attach between two reports.
  void report_disk_count(uint32_t thread_index, size_t disk_count) {
    latest_disk_counts_[thread_index] = disk_count;
    if (disk_count >= high_disk_count) is_busy_[thread_index] = true;
  }

  // disk_ids is sorted. Each thread reports about once a second.
  void report_disks(uint32_t thread_index, std::vector<DiskId> disk_ids) {
    const std::scoped_lock lock(mutex_);
    disk_ids_[thread_index] = std::move(disk_ids);
  }

  // Corrects the last report of a thread that no longer has the disk.
  void report_missing_disk(uint32_t thread_index, DiskId disk_id) {
    const std::scoped_lock lock(mutex_);
    std::erase(disk_ids_[thread_index], disk_id);
  }

  // A hint that needs no etcd: the thread that last reported the disk.
  std::optional<uint32_t> find_owning_thread(DiskId disk_id) const {
    const std::scoped_lock lock(mutex_);
    for (uint32_t index = 0; index < disk_ids_.size(); ++index) {
      if (std::ranges::binary_search(disk_ids_[index], disk_id)) return index;
    }
    return std::nullopt;
  }

  // gateway_id is zero for any other client. A gateway needs a connection to each thread that has
  // one of its disks, so they share a thread unless that would unbalance the threads.
  uint32_t choose_thread(DiskId disk_id, uint64_t gateway_id = 0) const {
    for (uint32_t thread_index = 0; thread_index < is_busy_.size(); ++thread_index) {
      if (!is_busy_[thread_index]) return thread_index;
    }
    const uint32_t gateway_thread_index = gateway_id % is_busy_.size();
    const auto is_much_smaller = [&](size_t disk_count) {
      return disk_count + disk_count / 2 < latest_disk_counts_[gateway_thread_index];
    };
    if (gateway_id != 0 && !is_loaded_[gateway_thread_index] &&
        std::ranges::none_of(latest_disk_counts_, is_much_smaller))
      return gateway_thread_index;
    return get_value(disk_id) % is_busy_.size();
  }

  // For a disk whose client is stalled. A thread in use has its stream and its connections already,
  // and the choice does not change in the middle of a takeover.
  uint32_t choose_thread_for_takeover(DiskId disk_id) const {
    std::optional<uint32_t> best_index;
    for (uint32_t index = 0; index < is_busy_.size(); ++index) {
      if (is_loaded_[index] || (index > 0 && disk_counts_[index] == 0)) continue;
      if (!best_index || disk_counts_[index] < disk_counts_[*best_index]) best_index = index;
    }
    return best_index.value_or(choose_thread(disk_id));
  }

  // Accounts for a write that exceeds its thread's share of the store's headroom. Fails if others
  // are reserved, and the total would exceed max_total_bytes.
  bool try_reserve_headroom(uint64_t bytes, uint64_t max_total_bytes) {
    const std::scoped_lock lock(mutex_);
    if (reserved_headroom_bytes_ > 0 && reserved_headroom_bytes_ + bytes > max_total_bytes)
      return false;
    reserved_headroom_bytes_ += bytes;
    return true;
  }

  void release_headroom(uint64_t bytes) {
    const std::scoped_lock lock(mutex_);
    reserved_headroom_bytes_ -= bytes;
  }

  // The sum of the backlogs that the threads have reported, which share the store's headroom.
  uint64_t get_backlog_bytes() const { return backlog_bytes_.load(std::memory_order_relaxed); }
  void report_backlog(uint64_t previous_bytes, uint64_t bytes) {
    backlog_bytes_.fetch_add(bytes - previous_bytes, std::memory_order_relaxed);
  }

 private:
  std::vector<std::atomic<bool>> is_busy_;
  // As of the last report_load.
  std::vector<std::atomic<bool>> is_loaded_;
  std::vector<std::atomic<size_t>> disk_counts_;
  std::vector<std::atomic<size_t>> latest_disk_counts_;  // As of the last report of either kind.
  mutable std::mutex mutex_;
  std::vector<std::vector<DiskId>> disk_ids_;
  uint64_t reserved_headroom_bytes_ = 0;
  std::atomic<uint64_t> backlog_bytes_ = 0;
};

}  // namespace varve::disk
