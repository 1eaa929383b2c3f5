#include "disk/ownership/owner_decision.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

ProbeResponse make_response(Duration stall, bool is_disk_idle = false) {
  ProbeResponse response;
  response.set_is_stream_alive(true);
  response.set_stall_ns(stall.count());
  response.set_is_disk_idle(is_disk_idle);
  return response;
}

TEST(OwnerDecisionTest, DecidesFromTheObservations) {
  using enum OwnerState;
  constexpr std::optional<OwnerState> undecided;
  const struct {
    const char* name;
    OwnerObservations observed;
    std::optional<OwnerState> expected;
  } cases[] = {
      {"response", {.response = make_response(0ms)}, alive},
      {"idle disk", {.response = make_response(0ms, true)}, alive_with_idle_disk},
      {"denied stream", {.response = ProbeResponse(), .has_blocked_service = true}, stream_ended},
      {"rolling writer", {.response = make_response(1599ms)}, alive},
      {"stalled writer", {.response = make_response(1600ms)}, unresponsive},
      {"stall during overload", {.takeover_timeout = 3s, .response = make_response(2s)}, alive},
      {"response with a blocked service",
       {.response = make_response(0ms), .has_blocked_service = true},
       unresponsive},
      {"heartbeats with a blocked service",
       {.is_writer_active = true, .has_blocked_service = true},
       unresponsive},
      {"short silence", {.elapsed_time = 199ms}, undecided},
      {"silence", {.elapsed_time = 200ms}, unresponsive},
      {"silence during overload", {.takeover_timeout = 800ms, .elapsed_time = 799ms}, undecided},
      {"down during overload",
       {.takeover_timeout = 800ms, .elapsed_time = 200ms, .is_down = true},
       unresponsive},
      {"short refusal", {.elapsed_time = 99ms, .is_refusing = true}, undecided},
      {"refusal", {.elapsed_time = 100ms, .is_refusing = true}, unreachable},
      {"overloaded owner", {.elapsed_time = 3199ms, .is_writer_active = true}, undecided},
      {"only heartbeats", {.elapsed_time = 3200ms, .is_writer_active = true}, unresponsive},
      {"checker was cut off",
       {.elapsed_time = 4s, .contact_delay = 1s, .is_writer_active = true},
       undecided},
      {"members are silent too",
       {.elapsed_time = 4s,
        .contact_delay = 4s,
        .is_writer_active = true,
        .has_query_timed_out = true},
       unresponsive},
      {"one cut link",
       {.elapsed_time = 4s, .is_writer_active = true, .is_reachable_indirectly = true},
       alive},
  };
  for (auto [name, observed, expected] : cases) {
    observed.min_timeout = 200ms;
    EXPECT_EQ(decide_owner_state(observed), expected) << name;
  }
}

}  // namespace
}  // namespace varve::disk
