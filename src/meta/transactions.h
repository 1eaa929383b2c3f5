#pragma once

// Reads the values of etcd as protobuf messages. transaction_runner.h changes them.

#include "base/ids.h"
#include "base/message.h"
#include "meta/meta_store.h"

namespace varve::meta {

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

}  // namespace varve::meta
