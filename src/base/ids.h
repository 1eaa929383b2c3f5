#pragma once

#include <cstdint>
#include <type_traits>

namespace varve {

// Zero means "none" for every identifier.
enum class NodeId : uint32_t {};
enum class DiskId : uint64_t {};
enum class StreamId : uint64_t {};
enum class DiskEpoch : uint32_t {};
enum class SequenceNumber : uint64_t {};
enum class BatchNumber : uint64_t {};
enum class GcEpoch : uint64_t {};
// The disk epoch in the high 32 bits and a counter in the low 32, so newer attachments are larger.
enum class AttachmentId : uint64_t {};

template <typename Id>
concept Enumeration = std::is_enum_v<Id>;

template <Enumeration Id>
constexpr auto get_value(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <Enumeration Id>
constexpr Id get_next(Id id, std::underlying_type_t<Id> distance = 1) {
  return Id{get_value(id) + distance};
}

// Lets fmt print identifiers as integers. A nested namespace with enums needs a using-declaration.
template <Enumeration Id>
constexpr auto format_as(Id id) {
  return get_value(id);
}

}  // namespace varve
