#pragma once

#include <map>

#include "backup/source.h"
#include "backup/target.h"
#include "runtime/runtime.h"

// Models of the two clusters, which keep each state of a disk as a string.
namespace varve::backup {

class MemorySource : public Source {
 public:
  struct State {
    std::string contents;
    WallTime time;
  };
  struct Disk {
    format::Disk description;
    std::vector<State> states;  // By sequence.
    uint64_t oldest_sequence = 0;
    uint64_t image_id = 0;
    uint64_t predecessor_id = 0;
    bool is_deleted = false;
    bool is_sealed = false;
    std::optional<uint64_t> folded_sequence;  // Absent if every write is folded at once.
    bool fails_folds = false;
    // Reads at or past this offset wait.
    uint64_t stalled_offset = UINT64_MAX;
    bool fails_reads = false;
    mutable uint64_t read_bytes = 0;
  };

  Disk& add_disk(const std::string& name, uint64_t size_bytes, const std::string& group_name = "") {
    const uint64_t id = disks.size() + 1;
    Disk& disk = disks[id];
    disk.description.set_id(id);
    disk.description.set_name(name);
    disk.description.set_group_name(group_name);
    add_state(disk, std::string(size_bytes, '\0'));
    return disk;
  }
  Disk& add_clone(const std::string& name, const Disk& image) {
    Disk& disk = add_disk(name, 0);
    disk.states.front().contents = image.states.back().contents;
    disk.image_id = image.description.id();
    return disk;
  }
  void add_state(Disk& disk, std::string contents) {
    disk.states.push_back({std::move(contents), WallTime(Duration(++entry_count_))});
  }
  void write_bytes(Disk& disk, uint64_t offset, std::string_view bytes) {
    std::string contents = disk.states.back().contents;
    add_state(disk, contents.replace(offset, bytes.size(), bytes));
  }

  std::string get_cluster_id() const override { return cluster_id; }

  Task<Result<WallTime>> read_cluster_time() override {
    co_return Runtime::get_current().get_wall_time() + clock_offset;
  }

  Task<Result<bool>> has_existed_at(WallTime time) override { co_return start_time < time; }

  Task<Result<bool>> has_disk(format::Disk description) override {
    co_return disks.contains(description.id());
  }

  Task<Result<bool>> record_manifest(format::Header last_header, uint64_t number) override {
    uint64_t& recorded_number = manifest_numbers[last_header.settings().backup_id()];
    if (recorded_number < last_header.recorded_number()) co_return false;
    recorded_number = std::max(recorded_number, number);
    co_return true;
  }

  Task<Result<SourceCatalog>> read_catalog() override {
    ++version.revision;
    SourceCatalog catalog{.project_list = project_list, .version = version};
    for (const auto& [id, disk] : disks) {
      if (disk.is_sealed) catalog.sealed_disk_ids.push_back(id);
      if (disk.is_deleted) continue;
      const WallTime time = disk.states.at(get_folded_sequence(disk)).time;
      catalog.disks.push_back({disk.description, std::to_string(time.time_since_epoch().count()),
                               disk.image_id, disk.folded_sequence.has_value(), disk.predecessor_id,
                               start_time});
    }
    co_return catalog;
  }

  Task<Result<uint64_t>> read_last_sequence(format::Disk description) override {
    co_return disks.at(description.id()).states.size() - 1;
  }

  Task<Status> fold_writes(format::Disk description, uint64_t sequence) override {
    Disk& disk = disks.at(description.id());
    if (sequence <= get_folded_sequence(disk)) co_return Status();
    if (disk.fails_folds) co_return absl::UnavailableError("injected fold failure");
    disk.folded_sequence = sequence;
    co_return Status();
  }

  Task<Result<std::vector<uint64_t>>> select_cut(std::vector<format::Disk> members) override {
    ++cut_count;
    std::vector<uint64_t> sequences;
    sequences.reserve(members.size());
    for (const format::Disk& disk : members)
      sequences.push_back(get_folded_sequence(disks.at(disk.id())));
    co_return sequences;
  }

  Task<Result<WallTime>> read_entry_time(format::Disk description, uint64_t sequence) override {
    const Disk& disk = disks.at(description.id());
    if (sequence < disk.oldest_sequence || sequence >= disk.states.size())
      co_return absl::OutOfRangeError("outside the history");
    co_return disk.states[sequence].time;
  }

  Task<Result<std::unique_ptr<SourceState>>> open_state(
      format::Point point, std::optional<format::Point> base_point) override {
    const Disk& disk = disks.at(point.disk().id());
    auto state = std::make_unique<OpenState>(disk, disk.states[point.sequence()].contents);
    std::string base;
    if (base_point) {
      const Disk& base_disk = disks.at(base_point->disk().id());
      if (base_point->sequence() < base_disk.oldest_sequence)
        co_return absl::OutOfRangeError("the base is outside the history");
      base = base_disk.states[base_point->sequence()].contents;
    }
    const uint64_t size = std::max(base.size(), state->get_size());
    for (uint64_t address = 0; address * block_size < size; ++address) {
      const bool is_equal = get_block(base, address) == get_block(state->contents, address);
      if (!is_equal || !base_point) state->changes.push_back({address, 1, is_equal});
    }
    co_return std::move(state);
  }

  std::string cluster_id = "source";
  std::map<uint64_t, uint64_t> manifest_numbers;  // By backup id.
  CatalogVersion version{.id = 1};
  WallTime start_time;
  Duration clock_offset{};
  std::map<uint64_t, Disk> disks;
  format::ProjectList project_list;
  uint64_t cut_count = 0;

 private:
  struct OpenState : SourceState {
    OpenState(const Disk& source, std::string bytes) : disk(source), contents(std::move(bytes)) {}

    uint64_t get_size() const override { return contents.size(); }
    Task<Result<std::vector<BlockRange>>> read_changes() override {
      co_return std::exchange(changes, {});
    }
    Task<Result<Buffer>> read_bytes(ByteRange range) override {
      while (range.offset >= disk.stalled_offset) co_await sleep_for(10s);
      if (disk.fails_reads) co_return absl::DataLossError("injected read failure");
      disk.read_bytes += range.length;
      co_return Buffer::copy_from(to_bytes(contents).subspan(range.offset, range.length));
    }

    const Disk& disk;
    std::string contents;
    std::vector<BlockRange> changes;
  };

  static uint64_t get_folded_sequence(const Disk& disk) {
    return disk.folded_sequence.value_or(disk.states.size() - 1);
  }

  static std::string get_block(const std::string& contents, uint64_t address) {
    std::string block =
        contents.substr(std::min(contents.size(), address * block_size), block_size);
    block.resize(block_size);
    return block;
  }

  int64_t entry_count_ = 0;
};

class MemoryTarget : public Target {
 public:
  struct Disk {
    std::string contents;
    RestoreTag tag;
    bool is_temporary = false;
    format::Disk description = {};
    uint64_t last_sequence = 0;
    std::optional<StandbyProgress> progress = {};
    bool is_tag_trusted = true;
    uint64_t id = 0;
    uint64_t image_id = 0;
  };

  Task<Result<std::map<std::string, TargetDisk>>> list_disks() override {
    std::map<std::string, TargetDisk> listing;
    for (const auto& [name, disk] : disks) {
      if (disk.is_temporary) continue;
      listing[name] = {disk.contents.size(), disk.tag, disk.id, disk.is_tag_trusted, disk.progress};
    }
    co_return listing;
  }
  Task<Result<TargetDisk>> read_disk(std::string name) override {
    VARVE_CO_ASSIGN_OR_RETURN(const Disk* disk, co_await find_disk(name));
    co_return TargetDisk{disk->contents.size(), disk->tag,      disk->id,
                         disk->is_tag_trusted,  disk->progress, disk->last_sequence};
  }
  std::string make_temporary_name(std::string_view disk_name) const override {
    return fmt::format("restore-{}", disk_name);
  }
  Task<Status> create_staging_disk(std::string name, uint64_t size_bytes,
                                   bool is_temporary) override {
    co_return add_disk(name, {std::string(size_bytes, '\0'), {}, is_temporary});
  }
  Task<Status> clone_image(std::string image_name, std::string name, uint64_t size_bytes) override {
    std::string contents = disks.at(image_name).contents;
    if (contents.size() > size_bytes) co_return absl::InvalidArgumentError("a disk only grows");
    contents.resize(size_bytes);
    co_return add_disk(name, {std::move(contents), {}, true});
  }
  Task<Status> grow_disk(std::string name, uint64_t size_bytes) override {
    VARVE_CO_ASSIGN_OR_RETURN(Disk * disk, co_await find_disk(name));
    disk->contents.resize(size_bytes);
    ++disk->last_sequence;
    co_return Status();
  }
  Task<Status> set_tag(std::string name, RestoreTag tag, StandbyProgress progress) override {
    VARVE_CO_ASSIGN_OR_RETURN(Disk * disk, co_await find_disk(name));
    disk->tag = tag;
    disk->progress = progress;
    co_return Status();
  }
  Task<Status> delete_disk(std::string name) override {
    VARVE_CO_RETURN_IF_ERROR(co_await find_disk(name));
    disks.erase(name);
    co_return Status();
  }
  Task<Result<std::unique_ptr<DiskWriter>>> open_disk(std::string name,
                                                      uint64_t& sent_write_count) override {
    co_return std::make_unique<Writer>(*this, std::move(name), sent_write_count);
  }
  Task<Status> publish_disk(std::string staging_name, std::optional<DiskPosition> position,
                            format::Disk disk, RestoreTag tag, uint64_t image_id) override {
    VARVE_CO_ASSIGN_OR_RETURN(const Disk* source, co_await find_disk(staging_name));
    if (position &&
        (position->id != source->id || position->last_sequence != source->last_sequence))
      co_return absl::OutOfRangeError("the model has no past states");
    co_return add_disk(
        disk.name(),
        {.contents = source->contents, .tag = tag, .description = disk, .image_id = image_id});
  }
  Task<Status> create_project(std::string name) override {
    projects.try_emplace(name);
    co_return Status();
  }
  Task<Status> create_group(std::string name, std::vector<std::string> disk_names) override {
    groups[name] = std::move(disk_names);
    co_return Status();
  }
  Task<Status> set_quota(format::Project project) override {
    projects.at(project.name()) = project;
    co_return Status();
  }

  std::map<std::string, Disk> disks;
  std::map<std::string, std::vector<std::string>> groups;
  std::map<std::string, format::Project> projects;
  uint64_t written_bytes = 0;
  std::function<Duration()> draw_delay;  // If it is set, it delays each request for one disk.

 private:
  struct Writer : DiskWriter {
    Writer(MemoryTarget& owner, std::string disk_name, uint64_t& count)
        : target(owner), name(std::move(disk_name)), sent_write_count(count) {}

    Task<Status> write_bytes(uint64_t offset, Buffer bytes) override {
      ++sent_write_count;
      VARVE_CO_ASSIGN_OR_RETURN(Disk * disk, co_await target.find_disk(name));
      std::string& contents = disk->contents;
      if (offset + bytes.size() > contents.size()) co_return absl::OutOfRangeError("past the end");
      contents.replace(offset, bytes.size(), to_string_view(bytes));
      ++disk->last_sequence;
      target.written_bytes += bytes.size();
      co_return Status();
    }
    Task<Status> write_zeros(ByteRange range) override {
      return write_bytes(range.offset, Buffer::allocate_zeroed(range.length));
    }
    Task<> close_disk() override { co_return; }

    MemoryTarget& target;
    std::string name;
    uint64_t& sent_write_count;
  };

  Task<Result<Disk*>> find_disk(std::string name) {
    if (draw_delay) co_await sleep_for(draw_delay());
    const auto disk = disks.find(name);
    if (disk == disks.end()) co_return absl::NotFoundError(name);
    co_return &disk->second;
  }

  Status add_disk(const std::string& name, Disk disk) {
    disk.id = ++disk_count_;
    return disks.emplace(name, std::move(disk)).second ? Status() : absl::AlreadyExistsError(name);
  }

  uint64_t disk_count_ = 0;
};

}  // namespace varve::backup
