#pragma once

#include <functional>

#include "base/ids.h"
#include "base/message.h"
#include "meta/meta_store.h"

namespace varve::meta {

// Resends transaction, which has at least one mutation, until etcd responds. Afterwards no copy of
// it can be applied any more. If an attempt was ambiguous and the response is a failed comparison,
// the result is is_applied when every key that it compares and mutates holds exactly the
// transaction's value. If another writer has replaced those values since, is_applied is false
// although the transaction was applied: a caller for which that matters decides from
// current_values.
Task<CommitResult> commit_until_settled(MetaStore& meta, Transaction transaction);

inline Task<Result<std::vector<KeyValue>>> read_current_values(MetaStore& meta,
                                                               std::vector<std::string> keys) {
  return meta.get_current(std::move(keys));
}

// A protobuf value with the revision at which it was read.
template <typename Message>
struct Versioned {
  Message value;  // Default if the key is absent.
  Revision revision{};

  bool exists() const { return revision != Revision{}; }
};

template <typename Message>
Result<Versioned<Message>> parse_versioned(const KeyValue& entry) {
  VARVE_ASSIGN_OR_RETURN(Message value, parse_message<Message>(to_bytes(entry.value)));
  return Versioned<Message>{std::move(value), entry.revision};
}

template <typename Message>
Task<Result<Versioned<Message>>> get_versioned(MetaStore& meta, std::string key) {
  VARVE_CO_ASSIGN_OR_RETURN(const KeyValue entry, co_await meta.get(std::move(key)));
  co_return parse_versioned<Message>(entry);
}

// Returns the values of the keys with prefix, in key order.
template <typename Message>
Task<Result<std::vector<Message>>> list_messages(MetaStore& meta, std::string prefix) {
  VARVE_CO_ASSIGN_OR_RETURN(const ListResult listing, co_await meta.list(std::move(prefix)));
  std::vector<Message> messages;
  for (const KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(messages.emplace_back(),
                              parse_message<Message>(to_bytes(entry.value)));
  }
  co_return messages;
}

// Applies mutate to the value of key by compare-and-swap, repeating on conflict, and returns the
// committed value. An error from mutate ends the update. mutate may see its own earlier effect.
template <typename Message>
Task<Result<Versioned<Message>>> update_versioned(
    MetaStore& meta, std::string key, std::function<Status(Versioned<Message>&)> mutate) {
  std::vector<std::string> keys{key};
  VARVE_CO_ASSIGN_OR_RETURN(auto entries, co_await read_current_values(meta, std::move(keys)));
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(auto record, parse_versioned<Message>(entries.front()));
    VARVE_CO_RETURN_IF_ERROR(mutate(record));
    Transaction transaction;
    transaction.put(key, entries.front().revision, record.value.SerializeAsString());
    CommitResult result = co_await commit_until_settled(meta, std::move(transaction));
    record.revision = result.revision;
    if (result.is_applied) co_return record;
    entries = std::move(result.current_values);
  }
}

}  // namespace varve::meta
