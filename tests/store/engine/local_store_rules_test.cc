// One scenario per safety rule of the node-local store. Each fails without its rule.

#include "store/local_store_harness.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr uint64_t seed_count = 20;

// Runs scenario on a store that holds the objects 0 to 199, once per seed.
template <typename Scenario>
void expect_store_rule(std::string_view rule_name, const std::string& violation_pattern,
                       Scenario scenario, uint64_t run_count = 1) {
  expect_rule_is_necessary(rule_name, violation_pattern, [&] {
    for (uint64_t seed = 1; seed <= run_count; ++seed) {
      LocalStoreHarness harness(seed);
      VARVE_RETURN_IF_ERROR(harness.start());
      VARVE_RETURN_IF_ERROR(harness.put(make_number_range(0, 200)));
      harness.simulator.run_for(100ms);
      VARVE_RETURN_IF_ERROR(scenario(harness));
    }
    return Status();
  });
}

// A sender that finds object 200 present never sends its bytes.
Status verify_probe_survives_power_loss(LocalStoreHarness& harness) {
  VARVE_ASSIGN_OR_RETURN(const size_t present_count, harness.count_present({200}));
  VARVE_RETURN_IF_ERROR(harness.restart_after_power_loss());
  return present_count == 0 ? Status() : harness.verify_present({200});
}

// Returns when a put of object 200 has been written and not synced.
void begin_unsynced_put(LocalStoreHarness& harness) {
  const auto get_newest_pack = [&] {
    const std::string path = harness.disk.list_files("pack-").back();
    return std::pair(path, harness.disk.get_contents(path).get_size());
  };
  const auto earlier_pack = get_newest_pack();
  harness.spawn(harness.store->put({get_numbered_object(200)}, ObjectClass::block, harness.epoch));
  harness.simulator.run_until(
      [&] { return get_newest_pack() != earlier_pack && get_newest_pack().second > 0; });
}

// Sweeps if the store agrees to, and then expects object 1.
Status sweep_and_verify(LocalStoreHarness& harness, GcEpoch epoch) {
  harness.run(harness.store->sweep(epoch)).IgnoreError();
  return harness.verify_present({1});
}

TEST(LocalStoreRulesTest, SyncsBeforeAcknowledging) {
  const auto scenario = [](LocalStoreHarness& harness) {
    VARVE_RETURN_IF_ERROR(harness.put({200}));
    VARVE_RETURN_IF_ERROR(harness.restart_after_power_loss());
    return harness.verify_present({200});
  };
  expect_store_rule("store.sync_before_acknowledging", "is absent or wrong", scenario, seed_count);
}

TEST(LocalStoreRulesTest, ProbesOnlyInsideTheSyncedLength) {
  const auto scenario = [](LocalStoreHarness& harness) {
    begin_unsynced_put(harness);
    return verify_probe_survives_power_loss(harness);
  };
  expect_store_rule("store.probe_only_synced", "is absent or wrong", scenario, seed_count);
}

TEST(LocalStoreRulesTest, SyncsThePacksOfAKilledProcess) {
  const auto scenario = [](LocalStoreHarness& harness) {
    begin_unsynced_put(harness);
    harness.host.kill();
    VARVE_RETURN_IF_ERROR(harness.start());
    return verify_probe_survives_power_loss(harness);
  };
  expect_store_rule("store.sync_recovered_packs", "is absent or wrong", scenario, seed_count);
}

TEST(LocalStoreRulesTest, MarksEveryPutAndProbeAfterLearningOfTheEpoch) {
  const std::function<Status(LocalStoreHarness&)> references[] = {
      [](LocalStoreHarness& harness) { return harness.put({1, 200}); },
      [](LocalStoreHarness& harness) {
        VARVE_RETURN_IF_ERROR(harness.count_present({1}).status());
        return harness.put({200});
      }};
  for (const auto& add_references : references) {
    expect_store_rule("store.mark_on_put_and_probe", "is absent or wrong",
                      [&](LocalStoreHarness& harness) {
                        harness.epoch = GcEpoch{2};
                        VARVE_RETURN_IF_ERROR(add_references(harness));
                        VARVE_RETURN_IF_ERROR(harness.mark_roots({}));
                        VARVE_RETURN_IF_ERROR(sweep_and_verify(harness, harness.epoch));
                        VARVE_RETURN_IF_ERROR(harness.verify_absent({2}));
                        return harness.verify_present({200});
                      });
  }
}

TEST(LocalStoreRulesTest, KeepsMarksThroughCompaction) {
  expect_store_rule("store.relocation_keeps_mark", "is absent or wrong",
                    [](LocalStoreHarness& harness) {
                      VARVE_RETURN_IF_ERROR(harness.sweep({1}).status());
                      harness.epoch = get_next(harness.epoch);
                      VARVE_RETURN_IF_ERROR(harness.count_present({1}).status());
                      VARVE_RETURN_IF_ERROR(harness.compact());
                      VARVE_RETURN_IF_ERROR(harness.mark_roots({}));
                      return sweep_and_verify(harness, harness.epoch);
                    });
}

TEST(LocalStoreRulesTest, EndsACycleAtANewerEpoch) {
  expect_store_rule("store.newer_epoch_ends_cycle", "is absent or wrong",
                    [](LocalStoreHarness& harness) {
                      harness.epoch = GcEpoch{2};
                      VARVE_RETURN_IF_ERROR(harness.mark_roots({}));
                      VARVE_RETURN_IF_ERROR(harness.put({1}));
                      harness.spawn(harness.store->sweep(harness.epoch));
                      harness.spawn(harness.store->probe({}, GcEpoch{3}));
                      harness.simulator.run_for(1s);
                      return harness.verify_present({1});
                    });
}

TEST(LocalStoreRulesTest, TreatsObjectsMarkedDeletedAsAbsent) {
  expect_store_rule("store.deleted_is_absent", "object 1 is lost", [](LocalStoreHarness& harness) {
    VARVE_RETURN_IF_ERROR(harness.sweep({}).status());
    VARVE_RETURN_IF_ERROR(harness.put({1}));
    VARVE_RETURN_IF_ERROR(harness.compact());
    VARVE_RETURN_IF_ERROR(harness.restart_after_power_loss());
    VARVE_ASSIGN_OR_RETURN(const auto hashes, harness.list_hashes());
    return hashes == get_numbered_hashes({1}) ? Status() : absl::DataLossError("object 1 is lost");
  });
}

TEST(LocalStoreRulesTest, ChecksMarksAtomicallyWithDeletion) {
  const auto scenario = [](LocalStoreHarness& harness) {
    harness.epoch = GcEpoch{2};
    VARVE_RETURN_IF_ERROR(harness.mark_roots({}));
    harness.spawn(harness.store->sweep(harness.epoch));
    ObjectNumbers present_numbers;
    for (uint64_t number = 0; number < 200; ++number) {
      VARVE_ASSIGN_OR_RETURN(const size_t present_count, harness.count_present({number}));
      if (present_count == 1) present_numbers.push_back(number);
      harness.simulator.run_for(10us);
    }
    harness.simulator.run_for(1s);
    return harness.verify_present(present_numbers);
  };
  expect_store_rule("store.mark_deleted_atomically", "is absent or wrong", scenario, seed_count);
}

TEST(LocalStoreRulesTest, DropsOnlyInTheExpectedEpoch) {
  expect_store_rule(
      "store.drop_checks_epoch", "is absent or wrong|has copy_count=[012]",
      [](LocalStoreHarness& harness) {
        VARVE_RETURN_IF_ERROR(harness.run(
            harness.store->put({get_numbered_object(1)}, ObjectClass::block, GcEpoch{2})));
        harness.run(harness.store->drop(get_numbered_hashes({1}), GcEpoch{1})).IgnoreError();
        return harness.verify_present({1});
      });
}

TEST(LocalStoreRulesTest, DeletesAPackOnlyAfterItsSurvivorsAreDurable) {
  const auto scenario = [](LocalStoreHarness& harness) {
    const ObjectNumbers roots = make_number_range(0, 200, 3);
    VARVE_RETURN_IF_ERROR(harness.sweep(roots).status());
    const std::string oldest_path = harness.disk.list_files("pack-").front();
    harness.spawn(harness.store->compact());
    harness.simulator.run_until([&] { return harness.disk.list_files(oldest_path).empty(); });
    VARVE_RETURN_IF_ERROR(harness.restart_after_power_loss());
    return harness.verify_present(roots);
  };
  expect_store_rule("store.delete_pack_after_copies_are_durable", "is absent or wrong", scenario,
                    seed_count);
}

}  // namespace
}  // namespace varve::store
