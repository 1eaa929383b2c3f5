#include "history/object_format.h"

namespace varve::history {

namespace {

constexpr uint16_t object_magic = 0x4856;  // "VH".
constexpr uint8_t format_version = 1;

std::string_view get_kind_name(ObjectKind kind) {
  constexpr std::string_view names[] = {"disk head", "interval",    "chunk",
                                        "tree page", "layer leaf",  "hash page",
                                        "",          "paged chunk", "hinted hash page"};
  return names[static_cast<size_t>(kind) - 1];
}

}  // namespace

Status make_format_error(ObjectKind kind, std::string_view problem) {
  return make_error(StatusCode::kDataLoss, "malformed {}: {}", get_kind_name(kind), problem);
}

ByteWriter start_object(ObjectKind kind) {
  ByteWriter writer;
  writer.write(object_magic);
  writer.write(kind);
  writer.write(format_version);
  return writer;
}

bool has_kind(ObjectKind kind, ByteSpan bytes) {
  return bytes.size() > sizeof(object_magic) &&
         bytes[sizeof(object_magic)] == static_cast<std::byte>(kind);
}

Result<ByteReader> open_object(ObjectKind kind, ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto magic = reader.read<uint16_t>();
  const auto stored_kind = reader.read<uint8_t>();
  const auto version = reader.read<uint8_t>();
  if (magic != object_magic || stored_kind != static_cast<uint8_t>(kind)) {
    return make_format_error(kind, fmt::format("magic={:#x} kind={}", magic, stored_kind));
  }
  if (version != format_version) {
    return make_format_error(kind, fmt::format("version={}, expected {}", version, format_version));
  }
  return reader;
}

Status finish_object(ObjectKind kind, const ByteReader& reader) {
  if (!reader.is_valid()) return make_format_error(kind, "truncated, or a field is out of range");
  if (reader.get_remaining_size() == 0) return {};
  return make_format_error(kind, fmt::format("{} trailing bytes", reader.get_remaining_size()));
}

size_t read_list_length(ByteReader& reader, size_t min_element_size) {
  const uint64_t length = reader.read_varint();
  if (length <= reader.get_remaining_size() / min_element_size) return length;
  reader.invalidate();
  return 0;
}

}  // namespace varve::history
