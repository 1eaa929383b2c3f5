#pragma once

#include "meta/meta_store.h"

namespace varve::meta {

// Leaves room for the comparisons of the node's incarnation and of etcd's identity, which are added
// to each transaction of a node.
inline constexpr size_t max_guarded_operation_count = max_transaction_operation_count - 2;

// Counts what a batcher puts into one transaction. Every batcher whose values a user can enlarge
// asks it, because etcd refuses a request by its bytes as well as by its operations.
class TransactionBudget {
 public:
  // Returns false, and counts nothing, if the batch would leave no room for one more operation of
  // its committer. The first addition always succeeds.
  bool try_add(const Transaction& addition);
  // Likewise, for one mutation that may also compare its key.
  bool try_add_mutation(std::string_view key, size_t value_size);

 private:
  bool try_add(size_t comparison_count, size_t mutation_count, size_t byte_count);

  size_t comparison_count_ = 0;
  size_t mutation_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace varve::meta
