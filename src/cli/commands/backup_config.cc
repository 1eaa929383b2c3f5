#include "cli/commands/backup_config.h"

#include <fcntl.h>
#include <toml++/toml.h>

#include <map>
#include <sstream>

namespace varve::cli {
namespace {

Result<std::map<std::string, std::string>> parse_strings(const std::string& text) {
  std::map<std::string, std::string> values;
  try {
    const toml::table table = toml::parse(text);
    for (const auto& [key, value] : table) {
      if (!value.is_string())
        return make_error(StatusCode::kInvalidArgument, "'{}' must be a string", key.str());
      values[std::string(key.str())] = value.as_string()->get();
    }
  } catch (const toml::parse_error& error) {
    // The description could quote a part of the secret key.
    return make_error(StatusCode::kInvalidArgument, "line {} is not valid TOML",
                      error.source().begin.line);
  }
  return values;
}

Status validate_endpoint(std::string_view endpoint) {
  for (const std::string_view scheme : {"https://", "http://"}) {
    if (endpoint.starts_with(scheme) && endpoint.size() > scheme.size() &&
        endpoint.find_first_of("/?#@ ", scheme.size()) == std::string_view::npos) {
      return {};
    }
  }
  return absl::InvalidArgumentError(
      "'endpoint' must be https://HOST[:PORT] or http://HOST[:PORT], without the bucket");
}

Result<BackupConfig> parse_backup_config(const std::string& text, const node::Path& directory) {
  VARVE_ASSIGN_OR_RETURN(const auto values, parse_strings(text));
  backup::S3Options s3;
  std::string key_path;
  const std::map<std::string, std::string*> fields{
      {"endpoint", &s3.endpoint}, {"region", &s3.region},         {"bucket", &s3.bucket},
      {"prefix", &s3.prefix},     {"access_key", &s3.access_key}, {"secret_key", &s3.secret_key},
      {"ca_file", &s3.ca_path},   {"key_file", &key_path}};
  for (const auto& [key, value] : values) {
    if (!fields.contains(key))
      return make_error(StatusCode::kInvalidArgument, "unknown key '{}'", key);
    *fields.at(key) = value;
  }
  for (const auto& [key, field] : fields) {
    if (field->empty() && key != "prefix" && key != "ca_file" && key != "key_file")
      return make_error(StatusCode::kInvalidArgument, "'{}' is required", key);
  }
  if (s3.endpoint.ends_with('/')) s3.endpoint.pop_back();
  VARVE_RETURN_IF_ERROR(validate_endpoint(s3.endpoint));
  if (!s3.prefix.empty() && !s3.prefix.ends_with('/')) s3.prefix += '/';
  for (const char* part : {"//", "/./", "/../"}) {
    if (("/" + s3.prefix).find(part) != std::string::npos)
      return absl::InvalidArgumentError("no component of 'prefix' may be empty, '.' or '..'");
  }
  if (!s3.ca_path.empty()) s3.ca_path = directory / s3.ca_path;
  return BackupConfig{std::move(s3), key_path.empty() ? node::Path() : directory / key_path};
}

Result<BackupConfig> parse_config_file(const node::Path& path, const std::string& text) {
  Result<BackupConfig> config =
      parse_backup_config(text, std::filesystem::absolute(path).parent_path());
  if (config.ok()) return config;
  return make_error(config.status().code(), "{}: {}", path.string(), config.status());
}

}  // namespace

Result<BackupConfig> load_backup_config(const node::Path& path, const node::Path& key_path) {
  VARVE_ASSIGN_OR_RETURN(const std::string text, node::read_text_file(path));
  VARVE_ASSIGN_OR_RETURN(BackupConfig config, parse_config_file(path, text));
  if (!key_path.empty()) config.key_path = key_path;
  if (!config.key_path.empty()) return config;
  return make_error(StatusCode::kInvalidArgument, "{}: 'key_file' is required without --key-file",
                    path.string());
}

Status record_key_path(const node::Path& path, const node::Path& key_path) {
  VARVE_ASSIGN_OR_RETURN(const std::string text, node::read_text_file(path));
  VARVE_ASSIGN_OR_RETURN(const BackupConfig config, parse_config_file(path, text));
  const node::Path absolute_path = std::filesystem::absolute(key_path).lexically_normal();
  if (config.key_path.lexically_normal() == absolute_path) return {};
  if (!config.key_path.empty()) {
    return make_error(StatusCode::kInvalidArgument, "{} has key_file '{}', but --key-file is '{}'",
                      path.string(), config.key_path.string(), absolute_path.string());
  }
  // A key within the file's directory then moves with it, as to another site.
  const node::Path relative_path = absolute_path.lexically_relative(
      std::filesystem::absolute(path).lexically_normal().parent_path());
  const bool is_within_directory = !relative_path.empty() && *relative_path.begin() != "..";
  std::ostringstream line;
  line << (text.ends_with('\n') ? "" : "\n")
       << toml::table{{"key_file", (is_within_directory ? relative_path : absolute_path).string()}}
       << '\n';
  // Appending keeps the file's owner and mode.
  VARVE_ASSIGN_OR_RETURN(const node::HostFile file, node::HostFile::open(path, O_WRONLY));
  VARVE_RETURN_IF_ERROR(file.write_at(text.size(), to_bytes(line.str())));
  return file.sync();
}

Result<backup::Key> load_backup_key(const node::Path& path) {
  VARVE_ASSIGN_OR_RETURN(const std::string text, node::read_text_file(path));
  Result<backup::Key> key = backup::parse_key(text);
  if (key.ok()) return key;
  return make_error(key.status().code(), "'{}' is not a key file: {}", path.string(), key.status());
}

}  // namespace varve::cli
