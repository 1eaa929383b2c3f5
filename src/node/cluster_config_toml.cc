// Converts ClusterConfig from and to TOML. The visit_*_keys functions list each key once, for both
// directions.

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <sstream>

#include "base/parse.h"
#include "node/cluster_config.h"

namespace varve::node {
namespace {

constexpr uint32_t config_version = 1;

// Marks an integer that is written as a size.
struct SizeField {
  uint64_t& bytes;
};

struct OptionalSizeField {
  std::optional<uint64_t>& bytes;
};

bool has_shell_prefix(std::string_view path) {
  return path.starts_with('~') || path.starts_with('$');
}

void visit_cluster_keys(ClusterConfig& config, auto& visitor) {
  visitor.visit_key("cluster_id", config.cluster_id);
  visitor.visit_key("local_base_port", config.local_base_port);
  visitor.visit_key("node_id", config.default_node_id);
  visitor.visit_key("etcd_endpoints", config.etcd_endpoints);
  visitor.visit_key("plaintext", config.is_plaintext);
  visitor.visit_key("credentials_directory", config.credentials_directory);
  visitor.visit_key("etcd_credentials_directory", config.etcd_credentials_directory);
  visitor.visit_key("revoked_credentials", config.revoked_credentials);
  visitor.visit_key("retention", config.retention);
  visitor.visit_key("allow_purge", config.allow_purge);
  visitor.visit_new_key("erasure_coding", config.has_erasure_coding, /*absent_value=*/false);
  visitor.visit_key("lost_after", config.lost_after);
  visitor.visit_key("gc_interval", config.gc_interval);
  visitor.visit_new_key("recompression_age", config.recompression_age, default_recompression_age);
  visitor.visit_key("max_fold_delay", config.max_fold_delay);
  visitor.visit_key("cache_size", OptionalSizeField{config.cache_bytes});
  visitor.visit_key("max_nbd_connections", config.max_nbd_connection_count);
  visitor.visit_new_key("low_write_latency", config.has_low_write_latency, /*absent_value=*/false);
}

void visit_node_keys(NodeConfig& node, auto& visitor) {
  visitor.visit_key("id", node.id);
  visitor.visit_key("host", node.host);
  visitor.visit_key("port", node.port);
  visitor.visit_key("failure_domain", node.failure_domain);
  visitor.visit_key("roles", node.roles);
  visitor.visit_key("data_directories", node.data_directories);
  visitor.visit_key("log_directory", node.log_device_directory);
  visitor.visit_key("threads", node.server_thread_count);
  visitor.visit_key("store_threads", node.store_thread_count);
  visitor.visit_key("capacity", SizeField{node.capacity_bytes});
}

// Reads the keys of one table, and keeps the first error.
class TableReader {
 public:
  TableReader(const toml::table& table, Path file_path)
      : table_(table), file_path_(std::move(file_path)) {}

  void visit_key(std::string_view key, auto&& field) {
    known_keys_.push_back(key);
    const toml::node* value = table_.get(key);
    if (value == nullptr) return;
    if (const Status status = read_value(*value, field); !status.ok()) {
      status_.Update(make_located_error(*value, fmt::format("key '{}': {}", key, status)));
    }
  }
  template <typename T>
  void visit_new_key(std::string_view key, T& field, T absent_value) {
    field = absent_value;
    visit_key(key, field);
  }

  Status finish() const {
    for (const auto& [key, value] : table_) {
      if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
      return make_located_error(
          value, fmt::format("unknown key '{}'; the keys of this table are {}", key.str(),
                             fmt::join(known_keys_, ", ")));
    }
    return status_;
  }

 private:
  Status make_located_error(const toml::node& value, std::string_view message) const {
    return make_error(StatusCode::kInvalidArgument, "{}:{}: {}", file_path_.string(),
                      value.source().begin.line, message);
  }

  static Status read_value(const toml::node& value, bool& field) {
    if (!value.is_boolean()) return absl::InvalidArgumentError("expected true or false");
    field = value.as_boolean()->get();
    return {};
  }
  static Status read_value(const toml::node& value, std::string& field) {
    if (!value.is_string()) return absl::InvalidArgumentError("expected a quoted string");
    field = value.as_string()->get();
    return {};
  }
  template <std::unsigned_integral Integer>
  static Status read_value(const toml::node& value, Integer& field) {
    if (value.is_string()) return absl::InvalidArgumentError("expected an integer without quotes");
    if (!value.is_integer() || !std::in_range<Integer>(value.as_integer()->get())) {
      return make_error(StatusCode::kInvalidArgument, "expected an integer from 0 to {}",
                        std::numeric_limits<Integer>::max());
    }
    field = value.as_integer()->get();
    return {};
  }
  static Status read_value(const toml::node& value, NodeId& field) {
    uint32_t number = 0;
    VARVE_RETURN_IF_ERROR(read_value(value, number));
    field = NodeId{number};
    return {};
  }
  static Status read_value(const toml::node& value, Duration& field) {
    if (!value.is_string())
      return absl::InvalidArgumentError("expected a duration such as \"72h\"");
    VARVE_ASSIGN_OR_RETURN(field, parse_duration(value.as_string()->get()));
    return {};
  }
  static Status read_value(const toml::node& value, SizeField field) {
    if (!value.is_string()) return read_value(value, field.bytes);
    VARVE_ASSIGN_OR_RETURN(field.bytes, parse_size(value.as_string()->get()));
    return {};
  }
  static Status read_value(const toml::node& value, OptionalSizeField field) {
    return read_value(value, SizeField{field.bytes.emplace()});
  }
  Status read_value(const toml::node& value, Path& field) const {
    std::string text;
    VARVE_RETURN_IF_ERROR(read_value(value, text));
    if (text.empty()) return absl::InvalidArgumentError("the path is empty");
    if (has_shell_prefix(text)) {
      return make_error(
          StatusCode::kInvalidArgument,
          "'~' and variables are not expanded in path '{0}'; write an absolute path, or './{0}'",
          text);
    }
    field = (file_path_.parent_path() / text).lexically_normal();
    return {};
  }
  Status read_value(const toml::node& value, NodeConfig& node) {
    if (!value.is_table()) return absl::InvalidArgumentError("expected [[node]] tables");
    TableReader reader(*value.as_table(), file_path_);
    visit_node_keys(node, reader);
    status_.Update(reader.finish());
    return {};
  }
  template <typename Element>
  Status read_value(const toml::node& value, std::vector<Element>& field) {
    if (!value.is_array()) return absl::InvalidArgumentError("expected an array");
    field.clear();
    for (const toml::node& element : *value.as_array()) {
      VARVE_RETURN_IF_ERROR(read_value(element, field.emplace_back()));
    }
    return {};
  }

  const toml::table& table_;
  Path file_path_;
  std::vector<std::string_view> known_keys_;
  Status status_;
};

// Writes keys in the order visited, and omits those that are empty or zero.
class TableWriter {
 public:
  explicit TableWriter(Path directory) : directory_(std::move(directory)) {}

  void visit_key(std::string_view key, const auto& field) {
    const std::string value = format_value(field);
    if (value != "\"\"" && value != "[]" && value != "0") {
      text_ += fmt::format("{} = {}\n", key, value);
    }
  }
  // An earlier release refuses a file with such a key, so it is written only when needed.
  template <typename T>
  void visit_new_key(std::string_view key, T field, T absent_value) {
    if (field != absent_value) visit_key(key, field);
  }
  void begin_array_table(std::string_view key) { text_ += fmt::format("\n[[{}]]\n", key); }
  const std::string& get_text() const { return text_; }

 private:
  static std::string format_value(std::integral auto value) { return fmt::format("{}", value); }
  static std::string format_value(NodeId id) { return format_value(get_value(id)); }
  static std::string format_value(const std::string& text) {
    std::ostringstream stream;
    stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
    return stream.str();
  }
  static std::string format_value(Duration duration) {
    return format_value(format_duration(duration));
  }
  static std::string format_value(SizeField size) {
    if (size.bytes == 0 || size.bytes % mebibyte != 0) return format_value(size.bytes);
    return format_value(fmt::format("{}MiB", size.bytes / mebibyte));
  }
  static std::string format_value(OptionalSizeField size) {
    return size.bytes ? format_value(SizeField{*size.bytes}) : "0";
  }
  std::string format_value(const Path& path) const {
    const Path relative_path = path.lexically_relative(directory_);
    const bool is_inside = !relative_path.empty() && *relative_path.begin() != ".." &&
                           !has_shell_prefix(relative_path.string());
    return format_value((is_inside ? relative_path : path).string());
  }
  template <typename Element>
  std::string format_value(const std::vector<Element>& elements) const {
    std::vector<std::string> values;
    values.reserve(elements.size());
    for (const Element& element : elements) values.push_back(format_value(element));
    return fmt::format("[{}]", fmt::join(values, ", "));
  }

  Path directory_;
  std::string text_;
};

}  // namespace

Result<ClusterConfig> parse_cluster_config(std::string_view text, const Path& file_path) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(StatusCode::kInvalidArgument, "{}:{}: {}", file_path.string(),
                      error.source().begin.line, error.description());
  }
  ClusterConfig config{.directory = file_path.parent_path()};
  uint32_t version = config_version;
  TableReader reader(table, file_path);
  reader.visit_key("version", version);
  if (version != config_version) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}: version={} is not the supported version={}", file_path.string(), version,
                      config_version);
  }
  visit_cluster_keys(config, reader);
  reader.visit_key("node", config.nodes);
  VARVE_RETURN_IF_ERROR(reader.finish());
  if (const Status status = validate_cluster_config(config); !status.ok()) {
    return make_error(StatusCode::kInvalidArgument, "{}: {}", file_path.string(), status);
  }
  return config;
}

std::string format_cluster_config(const ClusterConfig& config) {
  ClusterConfig visited_config = config;
  TableWriter writer(config.directory);
  writer.visit_key("version", config_version);
  visit_cluster_keys(visited_config, writer);
  for (NodeConfig& node : visited_config.nodes) {
    writer.begin_array_table("node");
    visit_node_keys(node, writer);
  }
  return writer.get_text();
}

}  // namespace varve::node
