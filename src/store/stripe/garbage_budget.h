#pragma once

#include <cstdint>
#include <vector>

// Decides how much garbage makes a stripe worth copying, from the garbage of the whole store. It
// performs no I/O. journal/gc/decisions/garbage-budget.md compares the alternatives.
namespace varve::store {

// Lets stripes keep more garbage while the store as a whole has little. A stripe that loses its
// blocks quickly then waits until few are left to copy.
struct GarbageBudget {
  // The free bytes per stored byte.
  double free_ratio = 0;
  // Copying this much costs too little to justify any garbage.
  uint64_t negligible_copy_bytes = 0;
};

// Represents byte_count bytes of the stripes of one collector.
struct StripeGarbage {
  double byte_count = 0;
  double garbage_ratio = 0;
};

// Returns a garbage ratio of at least min_ratio, such that copying the stripes above it leaves no
// more garbage than budget allows, or than min_ratio would leave.
double select_budgeted_garbage_ratio(std::vector<StripeGarbage> stripes, GarbageBudget budget,
                                     double min_ratio);

}  // namespace varve::store
