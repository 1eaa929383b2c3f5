#include "vhost/used_ring.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <utility>

namespace varve::vhost {
namespace {

// The flags and the index, and then two words per slot.
using RingImage = std::vector<uint32_t>;

std::byte* get_address(RingImage& image) { return reinterpret_cast<std::byte*>(image.data()); }

// A guest whose device is killed at a random store, and continues from its memory alone. The guest
// takes its completions late, so that the ring is often full.
class RandomGuest {
 public:
  RandomGuest(uint32_t seed, uint32_t slot_count)
      : random_(seed), slot_count_(slot_count), image_(1 + 2 * slot_count) {
    for (uint32_t head = 0; head < slot_count; ++head) free_heads_.insert(head);
    // The indexes wrap during the run.
    taken_count_ = reaped_count_ = 65'000;
    image_[0] = uint32_t{reaped_count_} << 16;
  }

  void run_until_kill() {
    std::vector<RingImage> images;
    UsedRing ring(slot_count_, [&] { images.push_back(image_); });
    const auto kill_at_random = [&] {
      const bool is_killed = !images.empty() && random_() % 4 == 0;
      if (is_killed) std::ranges::copy(images[random_() % images.size()], image_.begin());
      images.clear();
      return is_killed;
    };
    ring.set_address(get_address(image_));
    ring.recover_state();
    ASSERT_NO_FATAL_FAILURE(check_recovered_state(ring));
    while (!kill_at_random()) {
      if (random_() % 8 == 0) ASSERT_NO_FATAL_FAILURE(reap_completions());
      if (!free_heads_.empty() && random_() % 2 == 0) {
        added_head_ = choose_head(free_heads_);
        ring.add_head(*added_head_);
        if (kill_at_random()) return;
        record_added_head();
      } else if (const std::set<uint16_t> heads = list_pending_heads(); !heads.empty()) {
        const uint16_t head = choose_head(heads);
        ring.publish_head(head, 100 + head);
      }
    }
  }

 private:
  uint16_t choose_head(const std::set<uint16_t>& heads) {
    return *std::next(heads.begin(), static_cast<ptrdiff_t>(random_() % heads.size()));
  }
  uint16_t get_used_index() const { return image_[0] >> 16; }
  std::span<const uint32_t> get_slot(uint16_t index) const {
    return std::span(image_).subspan(1 + 2 * (index % slot_count_), 2);
  }
  std::set<uint16_t> list_pending_heads() const {
    std::set<uint16_t> heads = submitted_heads_;
    for (uint16_t index = reaped_count_; index != get_used_index(); ++index)
      heads.erase(get_slot(index)[0]);
    return heads;
  }
  void record_added_head() {
    submitted_heads_.insert(free_heads_.extract(*std::exchange(added_head_, std::nullopt)));
    ++taken_count_;
  }
  void reap_completions() {
    for (; reaped_count_ != get_used_index(); ++reaped_count_) {
      const std::span<const uint32_t> slot = get_slot(reaped_count_);
      ASSERT_EQ(submitted_heads_.erase(slot[0]), 1) << "head=" << slot[0];
      ASSERT_EQ(slot[1], 100 + slot[0]);
      free_heads_.insert(slot[0]);
    }
  }
  // A head whose addition was interrupted is either pending, or still in the available ring.
  void check_recovered_state(const UsedRing& ring) {
    if (added_head_ && ring.is_pending(*added_head_)) record_added_head();
    added_head_.reset();
    std::set<uint16_t> heads;
    for (uint32_t head = 0; head < slot_count_; ++head) {
      if (ring.is_pending(head)) heads.insert(head);
    }
    ASSERT_EQ(heads, list_pending_heads());
    ASSERT_EQ(uint16_t(ring.get_index() + ring.get_pending_count()), taken_count_);
    ASSERT_EQ(uint16_t(image_[0]), 0);
  }

  std::mt19937 random_;
  const uint32_t slot_count_;
  RingImage image_;
  std::set<uint16_t> free_heads_;
  std::set<uint16_t> submitted_heads_;  // Taken by the device, and not yet reaped.
  std::optional<uint16_t> added_head_;
  uint16_t taken_count_ = 0;
  uint16_t reaped_count_ = 0;
};

TEST(UsedRingTest, MemoryAloneIdentifiesThePendingRequestsAfterAKillAtAnyStore) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomGuest guest(seed, 1U << seed % 5);
    for (int kill_count = 0; kill_count < 2000; ++kill_count)
      ASSERT_NO_FATAL_FAILURE(guest.run_until_kill());
  }
}

}  // namespace
}  // namespace varve::vhost
