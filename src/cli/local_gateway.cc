#include "cli/local_gateway.h"

#include <absl/strings/ascii.h>
#include <sys/un.h>

namespace varve::cli {
namespace {

std::string escape_uri_component(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_plain = absl::ascii_isalnum(character) ||
                          std::string_view("-._~/:@+").find(character) != std::string_view::npos;
    escaped += is_plain ? std::string(1, character)
                        : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return escaped;
}

}  // namespace

std::optional<node::Path> get_local_gateway_path(const node::ClusterConfig& config) {
  node::Path path = config.directory / "gateway.sock";
  if (!config.is_local() || path.string().size() >= sizeof(sockaddr_un::sun_path))
    return std::nullopt;
  return path;
}

std::optional<std::string> format_gateway_uri(const node::ClusterConfig& config,
                                              std::string_view export_name) {
  const std::optional<node::Path> path = get_local_gateway_path(config);
  if (!path) return std::nullopt;
  return fmt::format("nbd+unix:///{}?socket={}", export_name, escape_uri_component(path->string()));
}

}  // namespace varve::cli
