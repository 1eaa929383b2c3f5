#include "disk/catalog/projects.h"

#include <set>

#include "base/parse.h"
#include "base/project_name.h"
#include "base/safety_rule.h"
#include "disk/catalog/change_effect.pb.h"
#include "disk/catalog/groups.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/removed_disks.h"
#include "meta/transaction_runner.h"

namespace varve::disk {
namespace {

constexpr const char* token_key_prefix = "tokens/";
// The keys below these, a project's name and a slash can outlast the project.
constexpr std::array remains_key_prefixes{token_key_prefix, removed_disk_key_prefix};

Task<Status> check_project_is_empty(meta::MetaStore& meta, std::string project_name,
                                    meta::Revision revision) {
  const std::string scope = make_scoped_name(project_name, "");
  const std::pair<std::string, const char*> indexes[] = {
      {get_name_key(scope), "disks or images; delete them first"},
      {get_group_key(scope), "groups; delete them first"},
      {format_scoped_key(deleted_name_key_prefix, scope),
       "deleted disks or images; wait until their retention has ended, or purge them"},
      {get_reservation_prefix(project_name), "a creation in progress"}};
  for (const auto& [prefix, description] : indexes) {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                              co_await meta.list_page(prefix, "", 1, revision));
    if (listing.entries.empty()) continue;
    co_return make_error(StatusCode::kFailedPrecondition, "project '{}' still has {}", project_name,
                         description);
  }
  co_return Status();
}

// Does nothing if a project has project_name. Each key's revision shows that no later one wrote it.
Task<Status> remove_remains(meta::MetaStore& meta, std::string project_name) {
  std::vector<std::string> keys{get_project_key(project_name)};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult state,
                            co_await meta.get_current_snapshot(std::move(keys)));
  if (state.entries.front().exists() || project_name == default_project_name) co_return Status();
  for (const char* prefix : remains_key_prefixes) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::ListResult remains,
        co_await meta.list(fmt::format("{}{}/", prefix, project_name), state.revision));
    VARVE_CO_RETURN_IF_ERROR(co_await remove_unchanged_keys(meta, remains.entries));
  }
  co_return Status();
}

}  // namespace

std::string get_project_key(std::string_view project_name) {
  return fmt::format("projects/{}", project_name);
}

std::string get_token_key(std::string_view project_name, std::string_view token_name) {
  return fmt::format("{}{}/{}", token_key_prefix, project_name, token_name);
}

std::string get_project_activity_key(std::string_view project_name) {
  return fmt::format("project_activity/{}", project_name);
}

Status make_missing_project_error(std::string_view project_name) {
  return make_error(StatusCode::kNotFound, "no project is named '{}'", project_name);
}

Result<VersionedProject> parse_project(std::string_view project_name, const meta::KeyValue& entry) {
  if (!entry.exists() && project_name != default_project_name)
    return make_missing_project_error(project_name);
  VARVE_ASSIGN_OR_RETURN(VersionedProject project, meta::parse_versioned<ProjectRecord>(entry));
  project.value.set_name(std::string(project_name));
  return project;
}

Task<Result<VersionedProject>> read_project(meta::MetaStore& meta, std::string project_name) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(project_name));
  std::vector<std::string> keys{get_project_key(project_name)};
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(std::move(keys)));
  co_return parse_project(project_name, values.front());
}

Task<Result<std::vector<ProjectRecord>>> list_projects(meta::MetaStore& meta,
                                                       std::string after_name, size_t max_count) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ListResult listing,
      co_await meta.list_page(get_project_key(""), get_project_key(after_name), max_count,
                              revision));
  std::vector<ProjectRecord> projects;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(projects.emplace_back(),
                              parse_message<ProjectRecord>(to_bytes(entry.value)));
  }
  const auto next =
      std::ranges::lower_bound(projects, default_project_name, {}, &ProjectRecord::name);
  if (after_name < default_project_name &&
      (next == projects.end() || next->name() != default_project_name)) {
    projects.emplace(next)->set_name(std::string(default_project_name));
  }
  projects.resize(std::min(projects.size(), max_count));
  co_return projects;
}

Task<Status> create_project(meta::MetaStore& meta, ProjectRecord record,
                            meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(record.name()));
  VARVE_CO_RETURN_IF_ERROR(co_await remove_remains(meta, record.name()));
  const std::string key = get_project_key(record.name());
  const auto create = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const auto existing,
                              co_await attempt.read_message<ProjectRecord>(key));
    if (existing.exists() && existing.value.id() == record.id()) co_return Status();
    if (existing.exists() || record.name() == default_project_name) {
      co_return make_error(StatusCode::kAlreadyExists, "a project named '{}' already exists",
                           record.name());
    }
    attempt.put_message(key, record);
    co_return Status();
  };
  co_return get_status(co_await meta::run_transaction(meta, {.guard = std::move(guard)}, create));
}

Task<Status> change_quota(meta::MetaStore& meta, std::string project_name,
                          std::function<void(Quota&)> mutate, bool fits_disks,
                          meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(project_name));
  const auto change = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry,
                              co_await attempt.read(get_project_key(project_name)));
    VARVE_CO_ASSIGN_OR_RETURN(VersionedProject project, parse_project(project_name, entry));
    mutate(*project.value.mutable_quota());
    attempt.put_message(entry.key, project.value);
    if (fits_disks) attempt.put(unfitted_project_key_prefix + project_name, "");
    co_return Status();
  };
  co_return get_status(co_await meta::run_transaction(meta, {.guard = std::move(guard)}, change));
}

Task<Status> delete_project(meta::MetaStore& meta, std::string project_name,
                            meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(project_name));
  if (project_name == default_project_name)
    co_return absl::FailedPreconditionError("the default project cannot be deleted");
  VARVE_CO_RETURN_IF_ERROR(co_await remove_ended_reservations(meta, project_name));
  const std::string activity_key = get_project_activity_key(project_name);
  const auto remove = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue project,
                              co_await attempt.read(get_project_key(project_name)));
    if (!project.exists())
      co_return attempt.may_be_repeated() ? Status() : make_missing_project_error(project_name);
    if (is_rule_enforced("disk.project_deletion_excludes_creations"))
      VARVE_CO_RETURN_IF_ERROR(co_await attempt.read(activity_key));
    VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
    VARVE_CO_RETURN_IF_ERROR(co_await check_project_is_empty(meta, project_name, revision));
    attempt.remove(project.key);
    attempt.remove(activity_key);
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(meta, {.guard = guard}, remove));
  // After an error, the controller or the next creation of that name removes them.
  (co_await remove_remains(meta, project_name)).IgnoreError();
  co_return Status();
}

Task<Status> remove_remains_of_deleted_projects(meta::MetaStore& meta) {
  std::set<std::string> names;
  for (const std::string_view prefix : remains_key_prefixes) {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult hints,
                              co_await meta.list(std::string(prefix)));
    for (const meta::KeyValue& entry : hints.entries)
      names.insert(entry.key.substr(prefix.size(), entry.key.rfind('/') - prefix.size()));
  }
  if (names.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult projects,
                            co_await meta.list(get_project_key("")));
  for (const meta::KeyValue& entry : projects.entries)
    names.erase(entry.key.substr(get_project_key("").size()));
  for (const std::string& name : names)
    VARVE_CO_RETURN_IF_ERROR(co_await remove_remains(meta, name));
  co_return Status();
}

Task<Result<meta::Versioned<TokenRecord>>> read_valid_token(meta::MetaStore& meta,
                                                            std::string project_name,
                                                            std::string token_name, ReadMode mode) {
  std::vector<std::string> keys{get_project_key(project_name),
                                get_token_key(project_name, token_name)};
  Task<Result<std::vector<meta::KeyValue>>> read = mode == ReadMode::current
                                                       ? meta.get_current(std::move(keys))
                                                       : meta.get_many(std::move(keys));
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await std::move(read));
  VARVE_CO_ASSIGN_OR_RETURN(auto token, meta::parse_versioned<TokenRecord>(values[1]));
  const Result<VersionedProject> project = parse_project(project_name, values[0]);
  if (!absl::IsNotFound(project.status())) VARVE_CO_RETURN_IF_ERROR(project.status());
  if ((!project.ok() || project->value.id() != token.value.project_id()) &&
      is_rule_enforced("disk.token_needs_its_project")) {
    token = {};
  }
  co_return token;
}

Task<Result<TokenRecord>> add_token(meta::MetaStore& meta, TokenRecord token,
                                    meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(token.name()));
  const std::string& project_name = token.project_name();
  const std::string key = get_token_key(project_name, token.name());
  const std::string activity_key = get_project_activity_key(project_name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto tokens, co_await list_tokens(meta, project_name));
  if (tokens.size() >= max_token_count_per_project) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "project '{}' has {} tokens, which is the limit; revoke one", project_name,
                         tokens.size());
  }
  const auto add = [&](meta::Attempt& attempt) -> Task<Status> {
    std::vector<std::string> keys{get_project_key(project_name), key};
    VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await attempt.read_many(std::move(keys)));
    VARVE_CO_ASSIGN_OR_RETURN(const auto project, parse_project(project_name, values[0]));
    VARVE_CO_ASSIGN_OR_RETURN(const auto existing, meta::parse_versioned<TokenRecord>(values[1]));
    token.set_project_id(project.value.id());
    if (!existing.exists()) {
      ChangeEffect effect;
      *effect.mutable_issued_token() = token;
      VARVE_CO_ASSIGN_OR_RETURN(const bool is_first, co_await attempt.add_first_effect(
                                                         guard, effect.SerializeAsString()));
      if (!is_first) co_return Status();
      attempt.put_message(key, token);
      attempt.put(activity_key, "");
    } else if (existing.value.token_hash() != token.token_hash()) {
      co_return make_error(StatusCode::kAlreadyExists,
                           "project '{}' already has a token named '{}'", project_name,
                           token.name());
    }
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(meta, {.guard = guard}, add));
  co_return token;
}

Task<Status> remove_token(meta::MetaStore& meta, std::string project_name, std::string token_name,
                          meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(project_name));
  VARVE_CO_RETURN_IF_ERROR(validate_name(token_name));
  const auto remove = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry,
                              co_await attempt.read(get_token_key(project_name, token_name)));
    if (entry.exists()) attempt.remove(entry.key);
    if (entry.exists() || attempt.may_be_repeated()) co_return Status();
    co_return make_error(StatusCode::kNotFound, "project '{}' has no token named '{}'",
                         project_name, token_name);
  };
  co_return get_status(co_await meta::run_transaction(meta, {.guard = std::move(guard)}, remove));
}

Task<Result<std::vector<TokenRecord>>> list_tokens(meta::MetaStore& meta,
                                                   std::string project_name) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(project_name));
  std::vector<std::string> keys{get_project_key(project_name)};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                            co_await meta.get_current_snapshot(std::move(keys)));
  VARVE_CO_RETURN_IF_ERROR(parse_project(project_name, snapshot.entries.front()));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(get_token_key(project_name, ""), snapshot.revision));
  std::vector<TokenRecord> tokens;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(tokens.emplace_back(),
                              parse_message<TokenRecord>(to_bytes(entry.value)));
  }
  co_return tokens;
}

}  // namespace varve::disk
