#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "cli/command.h"
#include "cli/interruption.h"
#include "cli/report/disk_output.h"
#include "cli/transfer/disk_transfer.h"

namespace varve::cli {
namespace {

struct ImportArguments {
  std::string input_path;
  std::string name;
  ImportOptions options;
};

Result<Hash> parse_sha256(const std::string& text) {
  if (text.size() == 2 * sizeof(Hash) && std::ranges::all_of(text, absl::ascii_isxdigit))
    return parse_hash(absl::HexStringToBytes(text));
  return make_error(StatusCode::kInvalidArgument,
                    "invalid SHA-256 '{}': expected 64 hexadecimal digits", text);
}

Task<Status> fill_and_publish_image(Session& session, ImageSource& source, std::string staging_name,
                                    std::string image_name) {
  const std::optional<Status> status =
      co_await run_until_interrupted(upload_image(session, source, staging_name));
  VARVE_CO_RETURN_IF_ERROR(status.value_or(absl::CancelledError("the import was interrupted")));
  admin::NewDisk image;
  image.set_name(std::move(image_name));
  image.set_is_image(true);
  image.mutable_version()->set_name(std::move(staging_name));
  co_return co_await create_and_print_disk(session, std::move(image));
}

// The image appears atomically, as a snapshot of a hidden staging disk. If this process is killed,
// the cluster purges the abandoned staging disk.
Task<Status> run_import(Session& session, const ImportArguments& arguments) {
  VARVE_CO_RETURN_IF_ERROR(co_await session.admin.check_name_is_free(arguments.name));
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<ImageSource> source,
      co_await run_with_progress(
          "Reading " + arguments.input_path,
          open_image_source(session.runtime, arguments.input_path, arguments.options)));

  admin::NewDisk staging_disk;
  staging_disk.set_name(
      make_scoped_name(get_project_name(arguments.name),
                       fmt::format("import-{:016x}", session.runtime.get_random())));
  staging_disk.set_is_temporary(true);
  staging_disk.set_size_bytes(source->get_size());
  install_interruption_handlers();
  VARVE_CO_RETURN_IF_ERROR(co_await create_disk(session, staging_disk));
  const Status status =
      co_await fill_and_publish_image(session, *source, staging_disk.name(), arguments.name);
  admin::Change deletion;
  deletion.mutable_delete_disks()->add_names(staging_disk.name());
  deletion.mutable_delete_disks()->set_is_forced(true);
  (co_await session.admin.apply_change(deletion)).IgnoreError();
  co_return status;
}

Task<Status> run_create(Session& session, const admin::NewDisk& image) {
  return create_and_print_disk(session, image);
}

template <bool is_published>
Task<Status> run_publish(Session& session, const std::string& name) {
  admin::Change change;
  change.mutable_change_image()->set_name(name);
  change.mutable_change_image()->set_is_published(is_published);
  return apply_and_print(session, std::move(change),
                         {{"name", get_local_name(name)}, {"published", is_published}},
                         is_published ? fmt::format("Every project can now clone {}/{}",
                                                    get_project_name(name), get_local_name(name))
                                      : fmt::format("Only its own project can now clone {}", name));
}

Task<Status> run_list(Session& session, const bool& are_deleted) {
  admin::ListDisks filter;
  filter.set_are_images(true);
  filter.set_are_deleted(are_deleted);
  return print_disk_list(session, std::move(filter));
}

}  // namespace

void add_image_commands(CommandLine& command_line) {
  const std::string import_example = "varve image import debian-12.qcow2 debian-12";
  CLI::App& group = command_line.add_group(
      {"image", "Manage read-only golden images and named snapshots", import_example});

  auto [app, arguments] = command_line.add_command(
      group,
      {"import", "Store a disk image, which may be compressed or the only one in an archive",
       import_example},
      run_import);
  app.add_option("file", arguments.input_path, "The file or block device")->required();
  add_scoped_name_option(app, "name", arguments.name, "The new image");
  add_parsed_option(app, "--format", "FORMAT", arguments.options.format, parse_disk_format,
                    "raw, qcow2, vmdk, ... (default: that on which name and contents agree)");
  app.add_flag("--follow-references", arguments.options.follows_references,
               "Also read the local files that the image names; only for a trusted image");
  add_parsed_option(app, "--size", "SIZE", arguments.options.expected_size_bytes, parse_size,
                    "Refuse the image unless its disk has exactly this size");
  add_parsed_option(app, "--sha256", "DIGEST", arguments.options.expected_file_hash, parse_sha256,
                    "Refuse the file unless sha256sum would print this for it");

  auto create = command_line.add_command(
      group,
      {"create", "Keep one state of a disk as an image, beyond the retention window",
       "varve image create before-upgrade --from 'web-1@1h ago'"},
      run_create);
  create.arguments.set_is_image(true);
  add_scoped_name_option(create.app, "name", *create.arguments.mutable_name(), "The new image");
  add_version_option(create.app, "--from", *create.arguments.mutable_version(), "The disk")
      ->required();

  auto list =
      command_line.add_command(group, {"list", "List images", "varve image list"}, run_list);
  list.app.add_flag("--deleted", list.arguments,
                    "List the deleted images that can still be undeleted");
  auto publish = command_line.add_command(
      group, {"publish", "Let every project clone an image", "varve image publish debian-12"},
      run_publish<true>);
  add_disk_option(publish.app, "name", publish.arguments, "The image");
  auto unpublish = command_line.add_command(
      group,
      {"unpublish", "Revert `image publish`; the clones remain", "varve image unpublish debian-12"},
      run_publish<false>);
  add_disk_option(unpublish.app, "name", unpublish.arguments, "The image");
  add_deletion_commands(command_line, group, /*is_image=*/true);
}

}  // namespace varve::cli
