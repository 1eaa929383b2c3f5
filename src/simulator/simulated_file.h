#pragma once

#include "simulator/simulated_disk.h"

namespace varve::simulator {

// An open file of a SimulatedDisk. Breaking the alignment rules of direct I/O fails a check.
class SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<FileContents> contents)
      : disk_(disk), contents_(std::move(contents)) {}

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override;
  Task<Status> sync() override;
  Task<Status> write_and_sync(uint64_t offset, Buffer data) override;
  Task<Status> allocate(uint64_t size) override { return resize(size, false); }
  Task<Status> punch_hole(uint64_t offset, uint64_t size) override;
  Task<Status> truncate(uint64_t size) override { return resize(size, true); }
  Task<Result<uint64_t>> get_size() override { co_return contents_->get_size(); }

 private:
  Task<Status> resize(uint64_t size, bool may_shrink);

  SimulatedDisk& disk_;
  std::shared_ptr<FileContents> contents_;
};

}  // namespace varve::simulator
