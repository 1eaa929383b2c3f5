#pragma once

#include <filesystem>

#include "gateway/origins/origin_store.h"

namespace varve::gateway {

// The boot and the namespaces of this process.
struct HostScope {
  static HostScope read_current();

  std::string boot_id;
  std::string pid_namespace;
  std::string network_namespace;
};

// One file per record, in STATE_DIRECTORY/KEEPER_NAME-HOST_NAME (docs/formats/gateway.md). Hosts
// may share a state directory. Thread: one event loop; the const methods block, and may run on any.
class OriginFiles final : public OriginStore {
 public:
  struct ListedFile {
    std::filesystem::path path;
    bool has_own_host_name = false;
  };

  // A client of a TCP port can outlast this host's boot, so those records are synced.
  OriginFiles(const std::filesystem::path& state_directory, std::string keeper_name, bool is_tcp);

  const HostScope& get_scope() const { return scope_; }
  // Includes the files of this address under other host names.
  std::vector<ListedFile> list_files() const;
  // Also takes over the records that this host has written under a former name.
  std::vector<OriginRecord> load_records() const;
  // Accounts for the boot and the namespaces in which record was written, and replaces them.
  void adapt_record(OriginRecord& record) const;
  Status write_record(const OriginRecord& record) const;

  Task<Status> save_record(OriginRecord record) override;

 private:
  void set_scope(OriginRecord& record) const;

  std::string keeper_name_;
  std::filesystem::path directory_;
  bool is_tcp_;
  HostScope scope_ = HostScope::read_current();
};

}  // namespace varve::gateway
