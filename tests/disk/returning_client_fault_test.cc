// The assertions of spec/attachments.pml, on real nodes and a gateway under random faults.

#include "disk/nbd_disk_cluster.h"
#include "support/seed_range.h"

namespace varve::disk {
namespace {

// One VM at a time runs on each origin: without a gateway, and behind one.
class ReturningClientWorkload {
 public:
  explicit ReturningClientWorkload(uint64_t seed)
      : cluster_(false, meta::supported_cluster_version, seed) {}

  Status run_step() {
    simulator::Random& random = cluster_.get_random();
    Vm& vm = vms_[random.draw_below(vms_.size())];
    switch (random.draw_below(12)) {
      case 0:
        vm.client.reset();
        return {};
      case 1:
        cluster_.restart_gateway();
        return {};
      case 2:
        return cluster_.restart_server(random.draw_below(DiskCluster::node_count - 1));
      case 3:
        return random.draw_bool(0.5) ? cluster_.fold_disk("a") : restore_disk();
      case 4:
        return replace_vm(vm);
      default:
        return write(vm);
    }
  }

  size_t get_refusal_count() const { return refusal_count_; }
  size_t get_write_count() const { return write_count_; }

 private:
  struct Vm {
    bool uses_gateway = false;
    std::unique_ptr<nbd::NbdClient> client;
    uint64_t start_index = 0;  // Of its first connection; zero until then.
    bool is_fenced = false;
  };

  Status restore_disk() {
    VARVE_RETURN_IF_ERROR(cluster_.restore_by_force());
    expected_text_.assign(expected_text_.size(), '\0');
    for (Vm& vm : vms_) vm.is_fenced = vm.start_index != 0;
    return {};
  }

  // The operator stops a fenced VM, and starts another.
  Status replace_vm(Vm& vm) {
    if (!vm.is_fenced) return {};
    vm = {.uses_gateway = vm.uses_gateway};
    if (!vm.uses_gateway)
      return cluster_.run_admin(cluster_.get_admin().unblock_origins("a", "")).status();
    VARVE_ASSIGN_OR_RETURN(nbd::ClientHandshake handshake,
                           cluster_.run(nbd::ClientHandshake::connect(
                               cluster_.get_driver(), NbdDiskCluster::gateway_address, nullptr)));
    return cluster_.run(handshake.unblock_origins("a", "")).status();
  }

  Status connect(Vm& vm) {
    const size_t node_number = cluster_.get_random().draw_between(1, DiskCluster::node_count);
    VARVE_ASSIGN_OR_RETURN(
        vm.client,
        cluster_.connect_stock(vm.uses_gateway ? NbdDiskCluster::gateway_address
                                               : fmt::format("node{}:10809", node_number)));
    if (vm.is_fenced) return absl::DataLossError("a fenced VM was admitted");
    if (vm.start_index == 0) vm.start_index = ++start_count_;
    return {};
  }

  Status try_write(Vm& vm) {
    if (vm.client == nullptr) VARVE_RETURN_IF_ERROR(connect(vm));
    VARVE_ASSIGN_OR_RETURN(const std::string text,
                           cluster_.read(*vm.client, expected_text_.size()));
    if (text != expected_text_) return make_error(StatusCode::kDataLoss, "read '{}'", text);
    if (cluster_.get_random().draw_bool(0.5)) return {};
    const std::string next_text = fmt::format("{:08}", ++write_count_);
    VARVE_RETURN_IF_ERROR(cluster_.write(*vm.client, next_text));
    if (vm.is_fenced) return absl::DataLossError("a fenced VM has written");
    expected_text_ = next_text;
    for (Vm& other : vms_) {
      if (other.start_index != 0 && other.start_index < vm.start_index) other.is_fenced = true;
    }
    return {};
  }

  // Faults happen only between steps, and the read finds a failed connection before the write.
  Status write(Vm& vm) {
    Status status = try_write(vm);
    if (absl::IsUnavailable(status)) {
      vm.client.reset();
      status = try_write(vm);
    }
    if (!absl::IsPermissionDenied(status) || !vm.is_fenced) return status;
    ++refusal_count_;
    return {};
  }

  NbdDiskCluster cluster_;
  std::array<Vm, 2> vms_{Vm{.uses_gateway = false}, Vm{.uses_gateway = true}};
  std::string expected_text_ = std::string(8, '\0');
  uint64_t start_count_ = 0;
  size_t write_count_ = 0;
  size_t refusal_count_ = 0;
};

TEST(ReturningClientFaultTest, ExactlyTheFencedClientsAreRefused) {
  size_t refusal_count = 0;
  size_t write_count = 0;
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(10); ++seed) {
    ReturningClientWorkload workload(seed);
    for (int step_index = 0; step_index < 80; ++step_index)
      ASSERT_OK(workload.run_step()) << "seed=" << seed << " step_index=" << step_index;
    refusal_count += workload.get_refusal_count();
    write_count += workload.get_write_count();
  }
  EXPECT_GT(refusal_count, 0);
  EXPECT_GT(write_count, 0);
}

}  // namespace
}  // namespace varve::disk
