#pragma once

#include "meta/meta_store.h"

namespace varve::meta {

// Leaves room for the comparisons of the node's incarnation and of etcd's identity, which are added
// to each transaction of a node.
inline constexpr size_t max_guarded_operation_count = max_transaction_operation_count - 2;

}  // namespace varve::meta
