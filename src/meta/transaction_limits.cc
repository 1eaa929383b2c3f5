#include "meta/transaction_limits.h"

namespace varve::meta {
namespace {

// The other half is for the committer's own operation, such as the put of a stream's record.
constexpr size_t max_batch_size = max_transaction_size / 2;
// The cluster's key prefix, and the framing of etcd's protobuf messages.
constexpr size_t key_overhead_size = 192;

// A request has the key twice: in the comparison, and in the read that follows its failure.
size_t get_comparison_size(std::string_view key) { return 2 * (key.size() + key_overhead_size); }

size_t get_mutation_size(std::string_view key, size_t value_size) {
  return key.size() + key_overhead_size + value_size;
}

}  // namespace

bool TransactionBudget::try_add(const Transaction& addition) {
  size_t byte_count = 0;
  for (const Transaction::Comparison& comparison : addition.comparisons)
    byte_count += get_comparison_size(comparison.key);
  for (const auto& [key, value] : addition.mutations)
    byte_count += get_mutation_size(key, value ? value->size() : 0);
  return try_add(addition.comparisons.size(), addition.mutations.size(), byte_count);
}

bool TransactionBudget::try_add_mutation(std::string_view key, size_t value_size) {
  return try_add(1, 1, get_comparison_size(key) + get_mutation_size(key, value_size));
}

bool TransactionBudget::try_add(size_t comparison_count, size_t mutation_count, size_t byte_count) {
  const size_t operation_count =
      std::max(comparison_count_ + comparison_count, mutation_count_ + mutation_count);
  if (byte_count_ > 0 && (operation_count >= max_guarded_operation_count ||
                          byte_count_ + byte_count > max_batch_size)) {
    return false;
  }
  comparison_count_ += comparison_count;
  mutation_count_ += mutation_count;
  byte_count_ += byte_count;
  return true;
}

}  // namespace varve::meta
