#pragma once

#include "simulator/simulator.h"
#include "store/engine/local_store.h"
#include "support/discard_result.h"
#include "support/walk_marks.h"

namespace varve::store {

// Test objects are named by numbers, which determine their size and contents.
using ObjectNumbers = std::vector<uint64_t>;

ObjectNumbers make_number_range(uint64_t first, uint64_t end, uint64_t step = 1);
const EncodedObject& get_numbered_object(uint64_t number);
std::vector<EncodedObject> get_numbered_objects(const ObjectNumbers& numbers);
std::vector<Hash> get_numbered_hashes(const ObjectNumbers& numbers);
bool is_numbered_object(const EncodedObject& object, uint64_t number);
// Makes packs, memtables and caches so small that a few hundred objects exercise them.
LocalStoreOptions make_small_store_options();

// One LocalStore on a simulated host, with blocking calls.
class LocalStoreHarness {
 public:
  explicit LocalStoreHarness(uint64_t seed = 1) : simulator(seed) {}

  template <typename T>
  T run(Task<T> task) {
    return simulator.run(host.get_runtime().call(std::move(task)));
  }
  // Starts task, whose result is ignored, in the store's process.
  template <typename T>
  void spawn(Task<T> task) {
    host.get_runtime().spawn(discard_result(std::move(task)));
  }

  // Opens the store, with collection enabled for the epochs after the current one.
  Status start();
  Status restart_after_power_loss();
  Status put(const ObjectNumbers& numbers, ObjectClass object_class = ObjectClass::block);
  Result<size_t> count_present(const ObjectNumbers& numbers);
  // Fails unless a get returns every object intact.
  Status verify_present(const ObjectNumbers& numbers);
  Status verify_absent(const ObjectNumbers& numbers);
  Result<std::vector<Hash>> list_hashes();
  // Completes the walk of the current epoch.
  Status mark_roots(const ObjectNumbers& roots);
  // Begins a new epoch, and sweeps with roots marked.
  Result<SweepResult> sweep(const ObjectNumbers& roots);
  Status compact() { return run(store->compact()).status(); }
  // Flips a bit in the stored bytes of the newest copy of an object.
  void damage_object(uint64_t number);

  simulator::Simulator simulator;
  simulator::Host& host = simulator.add_host("store");
  simulator::SimulatedDisk& disk = host.get_disk();
  LocalStoreOptions options = make_small_store_options();
  IndexOptions index_options;
  size_t helper_loop_count = 0;
  GcEpoch epoch{1};
  LocalStore* store = nullptr;
};

}  // namespace varve::store
