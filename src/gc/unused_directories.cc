#include "gc/unused_directories.h"

#include <spdlog/spdlog.h>

#include "gc/erasure_messages.pb.h"
#include "gc/gc_protocol.h"

namespace varve::gc {

namespace {

// Keeps a request well within its timeout.
constexpr size_t max_deleted_file_count = 16;

// Returns whether files remain.
Task<Result<bool>> inspect_directory(FileSystem& file_system, std::string path,
                                     bool should_delete) {
  Result<std::vector<std::string>> names = co_await file_system.list_directory(path);
  if (absl::IsNotFound(names.status())) co_return false;
  VARVE_CO_RETURN_IF_ERROR(names.status());
  if (!should_delete || names->empty()) co_return !names->empty();
  for (size_t count = 0; count < max_deleted_file_count && !names->empty(); ++count) {
    const Status status = co_await file_system.remove_file(path + "/" + names->back());
    if (!absl::IsNotFound(status)) VARVE_CO_RETURN_IF_ERROR(status);
    names->pop_back();
  }
  VARVE_CO_RETURN_IF_ERROR(co_await file_system.sync_directory(path));
  if (names->empty()) spdlog::info("event=unused_directory_erased directory={}", path);
  co_return !names->empty();
}

Task<Result<UnusedDirectoriesResponse>> handle_request(FileSystem* file_system,
                                                       const UnusedDirectories& directories,
                                                       uint64_t process_id,
                                                       UnusedDirectoriesRequest request) {
  if (directories.has_excluded_device)
    co_return absl::FailedPreconditionError("it runs without one of its devices");
  const bool should_delete = request.deleting_process_id() == process_id;
  UnusedDirectoriesResponse response;
  response.set_process_id(process_id);
  for (const bool is_log : {true, false}) {
    for (const std::string& path : is_log ? directories.log_paths : directories.store_paths) {
      VARVE_CO_ASSIGN_OR_RETURN(const bool has_files,
                                co_await inspect_directory(*file_system, path, should_delete));
      if (has_files) *(is_log ? response.add_log_paths() : response.add_store_paths()) = path;
    }
  }
  co_return response;
}

}  // namespace

void serve_unused_directories(rpc::RpcServer& server, Runtime& runtime,
                              UnusedDirectories directories) {
  const bool has_paths = !directories.log_paths.empty() || !directories.store_paths.empty();
  const uint64_t process_id = has_paths ? runtime.get_random() | 1 : 0;
  server.register_message_handler<UnusedDirectoriesRequest>(
      unused_directories_method, std::bind_front(&handle_request, &runtime.get_file_system(),
                                                 std::move(directories), process_id));
}

}  // namespace varve::gc
