#pragma once

#include "store/protocol/store_protocol.h"
#include "store/record_key.h"

namespace varve::store {

// The messages for stripes, which have the headers of store_protocol.h. FragmentService describes
// each method, and docs/formats/stripes.md its payloads.
inline constexpr rpc::Method decode_fragment_method{0x031f};
inline constexpr rpc::Method find_copies_method{0x0320};
inline constexpr rpc::Method find_or_claim_copies_method{0x0321};
inline constexpr rpc::Method put_fragment_method{0x0322};
inline constexpr rpc::Method probe_fragments_method{0x0323};
inline constexpr rpc::Method read_ranges_method{0x0324};
inline constexpr rpc::Method put_unused_fragment_method{0x0325};
inline constexpr rpc::Method list_fragments_method{0x0326};
inline constexpr rpc::Method check_locators_method{0x032a};
inline constexpr rpc::Method apply_drop_lists_method{0x0330};
inline constexpr rpc::Method drop_unused_method{0x0331};
inline constexpr rpc::Method drop_locators_method{0x033a};  // From cluster version 4.
inline constexpr rpc::Method list_small_objects_method{0x0333};
inline constexpr rpc::Method discard_fragments_method{0x0332};

inline bool is_read_method(rpc::Method method) {
  return method == get_objects_method || method == read_ranges_method;
}

// Its key is the hash for an object, a locator key, or zero if another writer has claimed the hash.
using FoundCopy = PrefixMatch;

struct LocatedHash {
  Hash hash;
  Hash locator_key;
};

// An inclusive range of values of get_fragment_sort_key.
struct InventoryRange {
  uint64_t first_key = 0;
  uint64_t last_key = 0;
};

enum class MemberState : uint64_t {
  unknown = 0,
  // The node is a member, and has compared the group since its start, its last loss and the
  // group's last change. It has all its marks, and all its fragments but the unrecoverable ones.
  synchronized = 1,
  // It has compared the group since its last loss, and has kept its index through the changes
  // since. So every put that relies on a stripe has marked its fragment. From cluster version 3.
  has_all_marks = 2,
};

struct InventoryHeader {
  uint64_t last_key = 0;  // The entries that follow are complete through this sort key.
  GcEpoch gc_epoch{};
  MemberState member_state = MemberState::unknown;
};

struct SmallObjectListHeader {
  uint64_t last_key = 0;      // The hashes that follow are complete through this sort key.
  uint64_t record_count = 0;  // Of the whole node.
};

// A used fragment was put or probed during gc_epoch. The node lacks an unrecoverable one, and may
// have lost it.
enum class ListedState : uint8_t { unused, used, unrecoverable };

struct ListedFragment {
  Hash fragment_key;
  ListedState state = ListedState::unused;
};

template <PlainData T>
Buffer encode_array(const std::vector<T>& elements) {
  return Buffer::copy_from(std::as_bytes(std::span(elements)));
}

template <PlainData T>
Result<std::vector<T>> parse_array(ByteSpan payload, size_t max_count = SIZE_MAX) {
  if (payload.size() % sizeof(T) != 0 || payload.size() / sizeof(T) > max_count) {
    return make_error(StatusCode::kInvalidArgument,
                      "size={} is not that of at most {} elements of element_size={}",
                      payload.size(), max_count, sizeof(T));
  }
  std::vector<T> elements(payload.size() / sizeof(T));
  copy_bytes(payload, std::as_writable_bytes(std::span(elements)).data());
  return elements;
}

}  // namespace varve::store
