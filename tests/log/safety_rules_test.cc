// One scenario per safety rule of the log. Each passes, and fails once its rule is removed.

#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

Status require(bool condition, std::string_view violation) {
  return condition ? Status() : make_error(StatusCode::kInternal, "{}", violation);
}

// Returns the stream record that transaction writes, or an empty one.
StreamRecord get_proposed_record(const meta::Transaction& transaction) {
  StreamRecord record;
  const meta::Transaction::Mutation& mutation = transaction.mutations.back();
  if (mutation.key.starts_with(stream_key_prefix))
    record.ParseFromString(mutation.value.value_or(""));
  return record;
}

// Makes the writer of a ten-node cluster roll to five other nodes while its members are healthy.
void drain_first_segment(TestStream& stream) {
  for (size_t index = 0; index < max_member_count; ++index) {
    stream.get_cluster()
        .get_node(stream.get_member(index))
        .update_record([](meta::NodeRecord& record) { record.set_is_draining(true); });
  }
}

// The writer records a second segment, never learns of it, and goes on in the first.
Status recover_during_roll() {
  TestStream stream(10);
  LogCluster& cluster = stream.get_cluster();
  cluster.get_etcd().set_commit_hook(
      [&](const simulator::Host& client, const meta::Transaction& /*transaction*/) {
        if (&client == &stream.get_writer_host()) stream.block_writer_from_etcd();
        return simulator::CommitFault::none;
      });
  drain_first_segment(stream);
  cluster.run_for(1s);
  VARVE_RETURN_IF_ERROR(stream.write_entries(3));
  return stream.recover_and_check();
}

// A successor that may or may not finish must not miss what the running writer acknowledges.
Status check_recovery_against_running_writer(TestStream& stream) {
  stream.block_writer_from_etcd();
  const Result<RecoveredRange> range = stream.recover();
  stream.append_entry();
  stream.wait_until_acknowledged(2s);
  return range.ok() ? stream.check_range(*range) : Status();
}

// The writer is paused through a recovery and through after_recovery, and then appends.
Status resume_writer_after_recovery(const std::function<Status(TestStream&)>& after_recovery) {
  TestStream stream;
  VARVE_RETURN_IF_ERROR(stream.write_entries(2));
  stream.get_writer_host().pause();
  stream.block_writer_from_etcd();
  VARVE_ASSIGN_OR_RETURN(const RecoveredRange range, stream.recover());
  VARVE_RETURN_IF_ERROR(after_recovery(stream));
  stream.get_writer_host().resume();
  stream.append_entry();
  stream.wait_until_acknowledged(2s);
  return stream.check_range(range);
}

// Leaves entry 1 on member 0 only, unacknowledged.
void write_single_copy(TestStream& stream) {
  stream.block_members(stream.get_writer_host(), {1, 2, 3, 4});
  stream.append_entry();
  stream.get_cluster().run_for(5ms);
  stream.get_writer_host().pause();
}

TEST(LogSafetyRuleTest, AcknowledgesOnlyAtThreeCopies) {
  expect_rule_is_necessary("log.three_copies", "is below acknowledged_count", [] {
    TestStream stream;
    stream.block_members(stream.get_writer_host(), {2, 3, 4});
    stream.append_entry();
    stream.wait_until_acknowledged(100ms);
    stream.get_writer_host().pause();
    stream.get_member_host(0).kill();
    stream.get_member_host(1).kill();
    return stream.recover_and_check();
  });
}

TEST(LogSafetyRuleTest, SyncsBeforeAcknowledging) {
  // The unsynced frames that survive decide how the loss of acknowledged batches shows.
  const std::string loss_pattern =
      "[0-9]] have lost their data|batches of stream_id=[0-9]+ are missing|"
      "is below acknowledged_count";
  expect_rule_is_necessary("log.sync_before_acknowledging", loss_pattern, [] {
    // A power loss can keep every unsynced write of a holder, so one attempt proves little.
    for (size_t entry_count = 30; entry_count < 46; ++entry_count) {
      TestStream stream;
      VARVE_RETURN_IF_ERROR(stream.write_entries(entry_count));
      stream.kill_writer();
      for (size_t index = 0; index < 5; ++index) stream.get_member_host(index).cut_power();
      stream.get_cluster().restart_log_nodes();
      VARVE_RETURN_IF_ERROR(stream.recover_and_check());
    }
    return Status();
  });
}

TEST(LogSafetyRuleTest, CountsCopiesInOneSegment) {
  expect_rule_is_necessary("log.copies_in_one_segment", "is below acknowledged_count", [] {
    TestStream stream(10);
    LogCluster& cluster = stream.get_cluster();
    StreamRecord proposed_record;
    cluster.get_etcd().set_commit_hook(
        [&](const simulator::Host& client, const meta::Transaction& transaction) {
          if (&client != &stream.get_writer_host()) return simulator::CommitFault::none;
          proposed_record = get_proposed_record(transaction);
          return simulator::CommitFault::hold;
        });
    drain_first_segment(stream);
    cluster.run_until([&] { return proposed_record.segments_size() == 2; });
    cluster.get_etcd().set_commit_hook({});
    const auto get_new_member_host = [&](int member_index) -> simulator::Host& {
      return cluster.get_host(proposed_record.segments(1).members(member_index).node_id() - 1);
    };
    // Two copies reach the old segment, and one reaches the new.
    stream.block_members(stream.get_writer_host(), {2, 3, 4});
    for (const int index : {0, 1, 3, 4}) {
      cluster.get_network().partition(stream.get_writer_host(), get_new_member_host(index));
    }
    stream.append_entry();
    cluster.run_for(5ms);
    cluster.get_etcd().release_held_commits();
    cluster.run_for(20ms);
    stream.get_writer_host().pause();
    get_new_member_host(2).kill();
    return stream.recover_and_check();
  });
}

TEST(LogSafetyRuleTest, LeavesSegmentBeforeClosingIt) {
  expect_rule_is_necessary("log.leave_segment_before_closing", "is below acknowledged_count",
                           recover_during_roll);
}

TEST(LogSafetyRuleTest, SealsEveryOpenSegment) {
  expect_rule_is_necessary("log.seal_every_open_segment", "is below acknowledged_count",
                           recover_during_roll);
}

TEST(LogSafetyRuleTest, SealsAllButTwoMembers) {
  expect_rule_is_necessary("log.seal_quorum", "is below acknowledged_count", [] {
    TestStream stream;
    stream.block_members(stream.get_cluster().get_client(1).get_host(), {0, 1, 2});
    stream.block_members(stream.get_writer_host(), {3, 4});
    return check_recovery_against_running_writer(stream);
  });
}

TEST(LogSafetyRuleTest, SyncsBeforeRespondingToSeal) {
  expect_rule_is_necessary("log.sync_before_seal_reply", "is below acknowledged_count", [] {
    // A reply to a heartbeat or to a further append would fence the writer before the syncs end.
    TestStream stream(5, {.lease_period = 10s});
    for (size_t index = 0; index < 3; ++index) {
      stream.get_member_host(index).get_disk().get_options().latency = {50ms, 50ms};
    }
    stream.block_writer_from_etcd();
    stream.append_entry();
    stream.get_cluster().run_for(5ms);
    VARVE_ASSIGN_OR_RETURN(const RecoveredRange range, stream.recover());
    VARVE_RETURN_IF_ERROR(require(stream.wait_until_acknowledged(2s), "entry 1 is unacknowledged"));
    return stream.check_range(range);
  });
}

TEST(LogSafetyRuleTest, ReplicatesTailBeforeServing) {
  expect_rule_is_necessary("log.replicate_tail", "batches of stream_id=[0-9]+ are missing", [] {
    TestStream stream;
    write_single_copy(stream);
    VARVE_ASSIGN_OR_RETURN(const RecoveredRange served_range, stream.recover(1));
    stream.get_cluster().wipe_node(stream.get_member(0));
    stream.get_cluster().wipe_node(stream.get_member(1));
    VARVE_ASSIGN_OR_RETURN(const RecoveredRange later_range, stream.recover(2));
    return require(served_range.entry_count == 1 && later_range == served_range,
                   "an entry that was served is gone");
  });
}

TEST(LogSafetyRuleTest, KeepsFirstRecordedEnd) {
  expect_rule_is_necessary("log.first_end_is_final", "the recoverers disagree", [] {
    TestStream stream;
    LogCluster& cluster = stream.get_cluster();
    write_single_copy(stream);
    simulator::Host& slow_host = cluster.get_client(1).get_host();
    stream.block_members(slow_host, {0});
    cluster.get_etcd().set_commit_hook([&](const simulator::Host& client,
                                           const meta::Transaction& transaction) {
      const bool is_end = &client == &slow_host && get_proposed_record(transaction).is_recovered();
      return is_end ? simulator::CommitFault::hold : simulator::CommitFault::none;
    });
    std::optional<Result<RecoveredRange>> slow_range;
    const auto recover_slowly = [&]() -> Task<> { slow_range = co_await stream.start_recovery(1); };
    TaskGroup tasks;
    tasks.spawn(recover_slowly());
    cluster.run_until([&] { return cluster.get_etcd().get_held_commit_count() > 0; });
    cluster.get_etcd().set_commit_hook({});
    VARVE_ASSIGN_OR_RETURN(const RecoveredRange first_range, stream.recover(2));
    cluster.get_etcd().release_held_commits();
    cluster.run_until([&] { return slow_range.has_value(); });
    return require(first_range.entry_count == 1 && slow_range->ok() && **slow_range == first_range,
                   "the recoverers disagree");
  });
}

TEST(LogSafetyRuleTest, RestartSealsSegments) {
  expect_rule_is_necessary("log.restart_seals_segments", "is below acknowledged_count", [] {
    return resume_writer_after_recovery([](TestStream& stream) {
      stream.get_cluster().restart_log_nodes();
      return Status();
    });
  });
}

TEST(LogSafetyRuleTest, SealsOutliveStreams) {
  expect_rule_is_necessary("log.seals_outlive_streams", "is below acknowledged_count", [] {
    return resume_writer_after_recovery([](TestStream& stream) {
      SimulatedNode& node = stream.get_cluster().get_client(1);
      const Status status =
          stream.get_cluster().run(node.call(delete_stream(node.get_context(), stream.get_id())));
      stream.get_cluster().run_for(10s);
      return status;
    });
  });
}

TEST(LogSafetyRuleTest, InfersNoAbsenceFromRestartedNode) {
  expect_rule_is_necessary("log.absence_needs_start_count",
                           "is below acknowledged_count|recovery ended without the last copy", [] {
                             TestStream stream;
                             LogCluster& cluster = stream.get_cluster();
                             simulator::Host& host = stream.get_member_host(0);
                             const simulator::SimulatedDisk::Snapshot snapshot =
                                 host.get_disk().take_snapshot();
                             VARVE_RETURN_IF_ERROR(stream.write_entries(1));
                             stream.kill_writer();
                             // The high-water mark is not published yet, so the node cannot detect
                             // this rollback.
                             host.kill();
                             host.get_disk().roll_back(snapshot);
                             cluster.restart_node(stream.get_member(0));
                             stream.block_members(cluster.get_client(1).get_host(), {1, 2});
                             stream.recover(1).IgnoreError();
                             cluster.get_network().unblock_all();
                             return stream.recover_and_check();
                           });
}

TEST(LogSafetyRuleTest, RecordsLoss) {
  expect_rule_is_necessary("log.record_loss", "is below acknowledged_count", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(1));
    stream.kill_writer();
    for (size_t index = 0; index < 3; ++index) {
      stream.get_cluster().wipe_node(stream.get_member(index));
    }
    // Three losses exceed the promise: recovery may fail, but must not report a shorter log.
    const Result<RecoveredRange> range = stream.recover();
    return range.ok() ? stream.check_range(*range) : Status();
  });
}

TEST(LogSafetyRuleTest, TreatsBadFrameBeforeValidOneAsDamage) {
  expect_rule_is_necessary(
      "log.later_frame_proves_damage", "the node lost an acknowledged batch without a loss mark",
      [] {
        TestStream stream;
        LogCluster& cluster = stream.get_cluster();
        VARVE_RETURN_IF_ERROR(stream.write_entries(2));
        cluster.damage_entry(stream.get_member(0), 1);
        cluster.restart_node(stream.get_member(0));
        return require(cluster.get_log_status(stream.get_member(0)).lost_through_start_count == 1,
                       "the node lost an acknowledged batch without a loss mark");
      });
}

TEST(LogSafetyRuleTest, ConfirmsDeletionWithExactRead) {
  expect_rule_is_necessary("log.confirm_deletion", "is below acknowledged_count", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(2));
    stream.kill_writer();
    stream.get_cluster().get_etcd().get_options().stale_read_probability = 1;
    stream.get_cluster().run_for(30s);
    return stream.recover_and_check();
  });
}

TEST(LogSafetyRuleTest, RejectsTornFrameOverStalePayloadWithEqualCrc32c) {
  expect_rule_is_necessary("log.keyed_checksums", "differs from entry", [] {
    TestStream stream;
    write_single_copy(stream);
    stream.get_member_host(0).cut_power();
    stream.get_cluster().tear_entry(stream.get_member(0), 1, 2);
    stream.get_cluster().restart_node(stream.get_member(0));
    VARVE_ASSIGN_OR_RETURN(const RecoveredRange range, stream.recover());
    return require(range.entry_count == 0, "the torn entry was recovered");
  });
}

TEST(LogSafetyRuleTest, FetchesNoStalePayloadWithEqualCrc32c) {
  expect_rule_is_necessary("log.keyed_checksums", "differs from entry", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(3));
    stream.kill_writer();
    // Whichever holder is asked first has one stale payload.
    for (size_t index = 0; index < write_quorum; ++index) {
      stream.get_cluster().tear_entry(stream.get_member(index), index + 1, 100);
    }
    return stream.recover_and_check();
  });
}

TEST(LogSafetyRuleTest, SurvivesTwoRollbacksThatNoHighWaterMarkDetects) {
  expect_rule_is_necessary(
      "log.absence_needs_start_count",
      "is below acknowledged_count|recovery ended without the last copy", [] {
        TestStream stream;
        const std::array snapshots{stream.get_member_host(0).get_disk().take_snapshot(),
                                   stream.get_member_host(1).get_disk().take_snapshot()};
        VARVE_RETURN_IF_ERROR(stream.write_entries(3));
        stream.kill_writer();
        for (size_t index = 0; index < snapshots.size(); ++index) {
          stream.get_member_host(index).kill();
          stream.get_member_host(index).get_disk().roll_back(snapshots[index]);
        }
        stream.get_cluster().restart_log_nodes();
        const LogNodeStatus status = stream.get_cluster().get_log_status(stream.get_member(0));
        VARVE_RETURN_IF_ERROR(require(status.lost_through_start_count == 0, "a loss was recorded"));
        stream.get_member_host(2).pause();
        VARVE_RETURN_IF_ERROR(
            require(!stream.recover().ok(), "recovery ended without the last copy"));
        stream.get_member_host(2).resume();
        stream.get_cluster().run_for(1s);
        return stream.recover_and_check();
      });
}

TEST(LogSafetyRuleTest, FencedWriterCommitsNothing) {
  expect_rule_is_necessary("log.commit_compares_revision", "a fenced writer committed", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(1));
    VARVE_RETURN_IF_ERROR(stream.recover_and_check());
    const bool is_refused = absl::IsFailedPrecondition(stream.commit_fold().status());
    return require(is_refused && stream.get_record().is_fenced(), "a fenced writer committed");
  });
}

TEST(LogSafetyRuleTest, SettlesAmbiguousCommit) {
  expect_rule_is_necessary(
      "log.settle_ambiguous_commit", "an applied commit was reported as aborted", [] {
        TestStream stream;
        simulator::SimulatedEtcd& etcd = stream.get_cluster().get_etcd();
        VARVE_RETURN_IF_ERROR(stream.write_entries(1));
        size_t attempt_count = 0;
        etcd.set_commit_hook(
            [&](const simulator::Host& /*client*/, const meta::Transaction& /*transaction*/) {
              if (++attempt_count == 1) return simulator::CommitFault::lose_reply;
              etcd.put("disks/1", "taken by another stream");
              return simulator::CommitFault::none;
            });
        meta::Transaction transaction;
        transaction.put("disks/1", meta::Revision{}, "released");
        const bool is_reported = stream.commit_fold(std::move(transaction)).ok();
        return require(is_reported && stream.get_record().folded_through() == 1,
                       "an applied commit was reported as aborted");
      });
}

TEST(LogSafetyRuleTest, CreatesStreamOnce) {
  expect_rule_is_necessary("log.create_stream_once", "the stream exists again", [] {
    LogCluster cluster;
    simulator::SimulatedEtcd& etcd = cluster.get_etcd();
    etcd.set_commit_hook(
        [&](const simulator::Host& /*client*/, const meta::Transaction& transaction) {
          const bool is_creation = get_proposed_record(transaction).write_count() == 1;
          return is_creation && etcd.get_held_commit_count() == 0 ? simulator::CommitFault::hold
                                                                  : simulator::CommitFault::none;
        });
    SimulatedNode& node = cluster.get_client(0);
    meta::NodeContext& context = node.get_context();
    const StreamId id =
        node.adopt_object(cluster.run(node.call(StreamWriter::create(context, 0, {})))).get_id();
    VARVE_RETURN_IF_ERROR(cluster.run(node.call(recover_range(context, id, {}))).status());
    VARVE_RETURN_IF_ERROR(cluster.run(node.call(delete_stream(context, id))));
    etcd.release_held_commits();
    return require(!etcd.get_store().get(get_stream_key(id)).exists(), "the stream exists again");
  });
}

}  // namespace
}  // namespace varve::log
