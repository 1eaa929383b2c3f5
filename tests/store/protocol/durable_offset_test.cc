#include "store/protocol/durable_offset.h"

#include <absl/strings/escaping.h>

#include "support/status_matchers.h"

namespace varve::store {
namespace {

ProcessOffset create_offset(uint64_t process_id, uint64_t write_mark, uint64_t mark_count = 0) {
  return {ProcessId{process_id}, {WriteMark{write_mark}, {GcEpoch{7}, mark_count}}};
}

TEST(DurableOffsetTest, EvaluatesOffsetsOfCurrentAndFormerProcesses) {
  WriteMarkRecord record;
  write_process_offset(create_offset(3, 100), record);
  write_process_offset(create_offset(2, 50, 5), *record.add_former_processes());
  const std::tuple<ProcessOffset, bool, OffsetState> cases[] = {
      {create_offset(3, 200), false, OffsetState::current},
      {create_offset(3, 200), true, OffsetState::unconfirmed},
      {create_offset(3, 100), true, OffsetState::preserved},
      {create_offset(2, 50, 5), false, OffsetState::preserved},
      {create_offset(2, 50, 5), true, OffsetState::preserved},
      {create_offset(2, 51, 5), false, OffsetState::unconfirmed},
      {create_offset(2, 50, 6), false, OffsetState::unconfirmed},
      {create_offset(1, 10), false, OffsetState::unconfirmed}};
  for (size_t index = 0; index < std::size(cases); ++index) {
    const auto& [acknowledged, is_superseded, expected_state] = cases[index];
    record.set_is_superseded(is_superseded);
    EXPECT_EQ(evaluate_offset(acknowledged, record), expected_state) << "index=" << index;
  }
}

TEST(DurableOffsetTest, RecordMatchesCommittedBytes) {
  const RecordedOffsets offsets{{{NodeId{1}, 2}, create_offset(3, 4, UINT64_MAX)}};
  const std::string value = serialize_recorded_offsets(offsets);
  EXPECT_EQ(absl::BytesToHexString(value), "0a01011201021a0803000000000000002201042a0107320101");
  EXPECT_EQ(parse_recorded_offsets(value).value(), offsets);
  EXPECT_EQ(parse_recorded_offsets(value.substr(0, value.size() - 3)).status().code(),
            StatusCode::kDataLoss);
}

TEST(DurableOffsetTest, RecordOfTwoHundredOldNodesTakesUnderSixKibibytes) {
  RecordedOffsets offsets;
  for (uint32_t id = 1; id <= 200; ++id) {
    offsets[{NodeId{id}}] = {
        ProcessId{UINT64_MAX - id},
        {WriteMark{uint64_t{2'000'000} << 32}, {GcEpoch{1 << 30}, 100'000'000}}};
  }
  const std::string value = serialize_recorded_offsets(offsets);
  EXPECT_LT(value.size(), 6 * kibibyte);
  EXPECT_EQ(parse_recorded_offsets(value).value(), offsets);
}

}  // namespace
}  // namespace varve::store
