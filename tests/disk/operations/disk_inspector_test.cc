#include "control/disk_inspector.h"

#include "disk/disk_cluster.h"
#include "support/memory_object_store.h"

namespace varve::disk {
namespace {

// Reads from store, but lacks the object that is requested first, and awaits hook before saying so.
class CollectingStore : public MemoryObjectStore {
 public:
  CollectingStore(store::ObjectStore& store, std::function<Task<>()> hook)
      : store_(store), hook_(std::move(hook)) {}

  Task<Result<std::vector<Buffer>>> get_many(std::vector<Hash> hashes,
                                             store::CachePolicy cache_policy) override {
    if (!collected_hash_) {
      collected_hash_ = hashes.front();
      co_await hook_();
    }
    if (hashes.front() == *collected_hash_) co_return absl::NotFoundError("it was collected");
    co_return co_await store_.get_many(std::move(hashes), cache_policy);
  }

 private:
  store::ObjectStore& store_;
  std::function<Task<>()> hook_;
  std::optional<Hash> collected_hash_;
};

class DiskInspectorTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.create_disk("a"));
    const Result<TestClient> client = cluster_.attach(0, "a");
    ASSERT_OK(client);
    ASSERT_OK(cluster_.write_text(*client, "first"));
  }

  Task<> fold_if(bool is_folded) {
    if (is_folded) EXPECT_OK(co_await cluster_.get_admin().resolve_range("a", {}));
  }

  Task<Result<admin::DiskDetails>> measure_without_first_head(bool is_head_replaced) {
    constexpr size_t node_index = DiskCluster::node_count - 1;
    const meta::NodeContext context = cluster_.get_node(node_index).get_context();
    CollectingStore store(cluster_.get_store(node_index),
                          [&] { return fold_if(is_head_replaced); });
    history::HistoryContext history(store, mebibyte);
    TaskGroup tasks;
    control::DiskInspector inspector(context, {cluster_.get_admin(), context.runtime, tasks},
                                     history, /*page_disk_count=*/1);
    co_return co_await inspector.describe_disk("a", /*measures_usage=*/true);
  }

  DiskCluster cluster_;
};

TEST_F(DiskInspectorTest, MeasuresTheCurrentHeadIfTheDescribedOneIsCollected) {
  const Result<admin::DiskDetails> details = cluster_.run_admin(measure_without_first_head(true));
  ASSERT_OK(details);
  EXPECT_EQ(details->live_bytes(), block_size);
}

TEST_F(DiskInspectorTest, FailsIfTheCurrentHeadIsMissing) {
  EXPECT_EQ(cluster_.run_admin(measure_without_first_head(false)).status().message(),
            "it was collected");
}

}  // namespace
}  // namespace varve::disk
