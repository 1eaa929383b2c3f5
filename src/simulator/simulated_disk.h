#pragma once

#include <map>
#include <set>

#include "runtime/condition.h"
#include "runtime/file_system.h"
#include "simulator/event_queue.h"
#include "simulator/file_contents.h"

namespace varve::simulator {

// A device that transfers the bytes of reads and writes in their order of arrival.
struct SimulatedBandwidth {
  uint64_t bytes_per_second = 0;
  Duration busy_until{};  // In the time of the EventQueue.
};

struct SimulatedDiskOptions {
  uint64_t capacity_bytes = 1024 * gibibyte;
  DurationRange latency{50us, 400us};
  double stall_probability = 0;
  DurationRange stall_duration{5ms, 200ms};
  // A failed write, and what a failed sync covers, is kept, dropped or torn.
  double write_error_probability = 0;
  double sync_error_probability = 0;
  double read_error_probability = 0;
  // Unlimited if null. The disks of several hosts can share one.
  std::shared_ptr<SimulatedBandwidth> bandwidth = {};
};

// The file system of one host. An operation takes effect when it completes, even if its caller has
// been cancelled; operations that are pending together complete in any order.
class SimulatedDisk final : public FileSystem {
 public:
  struct Snapshot {
    std::set<std::string> directories;
    std::map<std::string, FileContents> files;
  };

  explicit SimulatedDisk(EventQueue& events) : events_(events) {}

  // May be changed at any time.
  SimulatedDiskOptions& get_options() { return options_; }
  uint64_t get_used_bytes() const;
  // Returns the sorted paths of all files that contain substring.
  std::vector<std::string> list_files(std::string_view substring = "") const;
  FileContents& get_contents(const std::string& path);

  // Flips one bit in a non-zero page of a file whose path contains substring, if there is one.
  bool flip_random_bit(std::string_view substring = "");
  // Returns a state that a power loss could leave now.
  Snapshot take_snapshot();
  // The host's process must have ended before these two.
  void roll_back(const Snapshot& snapshot);
  void wipe() { roll_back({}); }

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenMode mode) override;
  Task<Status> remove_file(std::string path) override;
  Task<Status> rename_file(std::string old_path, std::string new_path) override;
  Task<Status> create_directories(std::string path) override;
  Task<Status> sync_directory(std::string path) override;
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override;
  Task<Result<SpaceUsage>> get_space_usage(std::string path) override;

 private:
  friend class Host;
  friend class SimulatedFile;
  using FileMap = std::map<std::string, std::shared_ptr<FileContents>>;
  // is_complete is false if the end of the process interrupted the operation.
  using Effect = absl::AnyInvocable<Status(bool is_complete)>;
  struct DirectoryChange {
    uint64_t number;
    FileMap entries;  // Changed atomically. A null value removes the entry.
  };

  Duration draw_latency(uint64_t byte_count = 0);
  Task<Status> submit(Effect effect, uint64_t byte_count = 0);
  Status check_space(const FileContents& contents, uint64_t new_size) const;
  Status check_directory(const std::string& path) const;
  void change_directory(FileMap entries);
  // Each pending operation takes effect, without becoming durable, or does not.
  void interrupt_operations();
  void lose_power() { roll_back(take_snapshot()); }

  EventQueue& events_;
  SimulatedDiskOptions options_;
  std::set<std::string> directories_;
  FileMap files_;
  FileMap durable_files_;
  std::vector<DirectoryChange> unsynced_changes_;
  uint64_t next_number_ = 0;
  std::map<uint64_t, Effect> pending_effects_;
};

}  // namespace varve::simulator
