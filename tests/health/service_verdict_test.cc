#include "health/service_verdict.h"

#include <gmock/gmock.h>

namespace varve::health {
namespace {

const ServiceSet all{all_services.begin(), all_services.end()};
const ServiceSet all_but_store{SERVICE_CONTROL, SERVICE_LOG, SERVICE_SERVER, SERVICE_NBD};

ServiceProbeResponse make_report(const ServiceSet& working_services,
                                 bool reaches_reference = true) {
  ServiceProbeResponse report;
  for (const Service service : working_services) report.add_working_services(service);
  report.set_reaches_reference(reaches_reference);
  return report;
}

TEST(ServiceVerdictTest, BlocksOnlyARunningServiceThatTwoCredibleObserversCannotUse) {
  const ServiceProbeResponse success = make_report(all);
  const ServiceProbeResponse failure = make_report(all_but_store);
  const ServiceProbeResponse faulty_observer = make_report({SERVICE_CONTROL}, false);
  const struct {
    const char* name;
    ServiceSet responsive_loops;
    std::vector<ServiceProbeResponse> reports;
    ServiceVerdict expected;
  } cases[] = {
      {"healthy", all, {success, success, success}, {all, {}}},
      {"blocked port", all, {failure, failure, failure}, {all_but_store, {SERVICE_STORE}}},
      {"one observer is down", all, {failure, failure}, {all_but_store, {SERVICE_STORE}}},
      {"one observer remains", all, {failure}, {all_but_store, {}}},
      {"no observer", all, {}, {}},
      {"two cut links", all, {failure, failure, success}, {all, {}}},
      {"busy loop", all_but_store, {failure, failure, failure}, {all_but_store, {}}},
      {"starting or paused node", {}, {failure, failure, failure}, {all_but_store, {}}},
      {"faulty observers", all, {faulty_observer, faulty_observer, failure}, {all_but_store, {}}},
  };
  for (const auto& [name, responsive_loops, reports, expected] : cases) {
    EXPECT_EQ(decide_service_verdict(make_report(responsive_loops), reports), expected) << name;
  }
}

TEST(ServiceVerdictTest, ObserversFollowTheNodeInTheOrderOfIds) {
  EXPECT_THAT(select_observers({NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}}, NodeId{4}),
              testing::ElementsAre(NodeId{5}, NodeId{1}, NodeId{2}));
}

}  // namespace
}  // namespace varve::health
