#include "gateway/device_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include "runtime/uring_queue.h"

namespace varve::gateway {
namespace {

constexpr std::string_view signature = "varve-device-1:";
constexpr char stopped_state = 's';
constexpr char running_state = 'r';
constexpr size_t max_file_size = 512;

}  // namespace

Result<SharedDescriptor> create_device_file(const exports::AttachmentName& name) {
  SharedDescriptor file = adopt_descriptor(::memfd_create("varve-device", MFD_CLOEXEC));
  const std::string text = fmt::format("{}{}{}", signature, running_state, name.format());
  if (file->is_valid() && ::write(file->get_number(), text.data(), text.size()) == std::ssize(text))
    return file;
  return make_error(StatusCode::kUnavailable, "cannot create a device file: {}",
                    format_errno(errno));
}

void set_device_stopped(const FileDescriptor& file, bool is_stopped) {
  const char state = is_stopped ? stopped_state : running_state;
  VARVE_CHECK(::pwrite(file.get_number(), &state, 1, signature.size()) == 1,
              "cannot change a device file: {}", format_errno(errno));
}

std::optional<DeviceRecord> read_device_file(const FileDescriptor& file) {
  std::string text(max_file_size, '\0');
  text.resize(std::max<ssize_t>(0, ::pread(file.get_number(), text.data(), text.size(), 0)));
  if (!text.starts_with(signature) || text.size() == signature.size()) return std::nullopt;
  auto name = exports::AttachmentName::parse(text.substr(signature.size() + 1));
  if (!name.ok()) return std::nullopt;
  return DeviceRecord{*std::move(name), text[signature.size()] == stopped_state};
}

}  // namespace varve::gateway
