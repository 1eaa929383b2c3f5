#pragma once

#include "store/client/fragment_client.h"
#include "store/engine/mark_filter.h"
#include "store/protocol/stripe_format.h"

// Estimates the garbage of stripes from samples of their blocks. Safety does not depend on it.
namespace varve::store {

struct StripeSample {
  StripeId id;
  bool is_used = false;    // A put has used the stripe in this epoch.
  size_t block_count = 0;  // Of the whole stripe.
  std::vector<ManifestEntry> entries;
};

// Returns about count evenly spread entries of manifest, in random order.
std::vector<ManifestEntry> sample_manifest(std::span<const ManifestEntry> manifest, size_t count,
                                           Runtime& runtime);

// Shares of the bytes of a stripe.
struct GarbageEstimate {
  double dead_ratio = 0;       // In blocks that are unmarked.
  double duplicate_ratio = 0;  // In the other blocks of which puts prefer another copy.
};

// Returns one element per sample.
Task<std::vector<GarbageEstimate>> estimate_garbage(std::span<const StripeSample> samples,
                                                    const LiveBlockFinder& find_live_blocks,
                                                    FragmentClient& fragments,
                                                    FragmentClient::Request request);

}  // namespace varve::store
