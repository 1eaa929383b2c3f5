"""The parts of the fault runs in bench/ that decide whether a run has passed."""

import sys

import pytest
from local_cluster import REPOSITORY

sys.path.append(str(REPOSITORY / "bench"))

from resilience.fault_schedule import (DURATION_SECONDS, Fault, create_schedule,  # noqa: E402
                                       list_allowed_waits)
from resilience.log_archive import UNKNOWN, decide_disk_records  # noqa: E402
from resilience.planted_violations import ACKNOWLEDGED, READ, REFUSED, WRITE, Record  # noqa: E402
from resilience.stalls import find_longest_stall  # noqa: E402

SECOND = 10**9


def create_request(kind, invoke_time, complete_time, block=0, content=0, attachment_index=0):
    """A request without complete_time was not answered."""
    return Record(invoke_time, complete_time or 0, 4096 * block, content, 4096, 0,
                  attachment_index, kind, ACKNOWLEDGED if complete_time else UNKNOWN, 0)


def create_two_reconnections():
    """Attachments 0 and 1 each end with one unanswered write, which the next one resends."""
    return [create_request(WRITE, 1, None, block=1, content=11),
            create_request(WRITE, 10, 11, block=9, content=19, attachment_index=1),
            create_request(WRITE, 10, 15, block=1, content=11, attachment_index=1),
            create_request(WRITE, 16, None, block=2, content=12, attachment_index=1),
            create_request(WRITE, 20, 21, block=2, content=12, attachment_index=2)]


@pytest.mark.parametrize("read, expected_outcomes", [
    (create_request(READ, 12, 13, block=5), [ACKNOWLEDGED, REFUSED]),
    # It follows a later write, and lacks the first unanswered one.
    (create_request(READ, 12, 13, block=1), [REFUSED, ACKNOWLEDGED]),
    # It returns the second unanswered write before that is resent.
    (create_request(READ, 17, 18, block=2, content=12), [REFUSED, ACKNOWLEDGED])])
def test_unread_entries_leave_no_write_undecided(read, expected_outcomes):
    records = [*create_two_reconnections(), read]
    decide_disk_records(records, 0, [None] * 4)
    assert [records[0].outcome, records[3].outcome] == expected_outcomes


@pytest.mark.parametrize("ranges", [[None] * 2, [None] * 6, [None] * 3 + [(0, 4096)]],
                         ids=["lost", "extra", "wrong"])
def test_log_that_no_outcomes_yield_is_rejected(ranges):
    with pytest.raises(RuntimeError, match="cannot yield its log"):
        decide_disk_records(create_two_reconnections(), 0, ranges)


def test_stall_excludes_outages_idle_time_and_time_with_replies():
    records = [create_request(WRITE, SECOND, 2 * SECOND),
               create_request(WRITE, 100 * SECOND, 150 * SECOND),
               create_request(READ, 105 * SECOND, 110 * SECOND)]
    assert find_longest_stall(records, []) == (40, 0, 110 * SECOND, 150 * SECOND)
    outages = [(108 * SECOND, 115 * SECOND), (120 * SECOND, 123 * SECOND)]
    assert find_longest_stall(records, outages).seconds_without_outage == 32


@pytest.mark.parametrize("outcome", [UNKNOWN, REFUSED])
def test_stall_of_a_resent_write_starts_at_its_first_send(outcome):
    records = [create_request(WRITE, SECOND, None, content=1)._replace(outcome=outcome),
               create_request(WRITE, 50 * SECOND, None, content=1, attachment_index=1),
               create_request(WRITE, 100 * SECOND, 101 * SECOND, content=1, attachment_index=2),
               create_request(WRITE, 300 * SECOND, 301 * SECOND, content=1, attachment_index=2)]
    assert find_longest_stall(records, []) == (100, 0, SECOND, 101 * SECOND)


@pytest.mark.parametrize("faults, expected_waits", [
    ([Fault(0, 9, "kill", "node", [1, 2]), Fault(0, 9, "kill", "etcd", [3, 4])], []),
    ([Fault(0, 5, "pause", "node", [1, 2]), Fault(3, 5, "block_log_port", "network", [3])],
     [(3, 5)]),
    ([Fault(0, 5, "pause", "node", [1, 2]), Fault(6, 5, "pause", "node", [3])], []),
    ([Fault(0, 5, "kill", "node", [1, 2]), Fault(12, 5, "kill", "node", [3])], [(12, 20)]),
    ([Fault(0, 5, "kill", "node", [1, 2]), Fault(15, 5, "kill", "node", [3])], []),
    ([Fault(0, 5, "wipe", "node", [1, 2]), Fault(30, 9, "pause", "node", [3])], [(30, 39)]),
    ([Fault(0, 5, "kill", "etcd", [1, 2]), Fault(2, 9, "drop_large_packets", "network", [3]),
      Fault(20, 5, "kill", "etcd", [1, 2]), Fault(20, 5, "partition", "machine", [6])], [(2, 8)]),
    ([Fault(0, 9, "throttle_stores", "network", [1, 2, 3]), Fault(1, 5, "kill", "node", [1])], []),
    ([Fault(0, 5, "kill", "node", [1, 2]), Fault(9, 9, "pause", "node", [3])], []),
    ([Fault(0, 5, "kill", "node", [1, 2, 3]), Fault(9, 9, "pause", "node", [4])], [(0, 8)]),
    ([Fault(0, 5, "kill", "node", [1, 2, 3]), Fault(9, 9, "pause", "node", [3])],
     [(0, 8), (9, 18)]),
    ([Fault(0, 9, "pause", "node", [1, 2]), Fault(0, 9, "block_nbd_port", "network", [3]),
      Fault(0, 9, "block_control_port", "network", [4]),
      Fault(0, 9, "block_server_port", "network", [5])], [])],
    ids=["minorities", "three", "in_turn", "restarted", "folded", "lost", "etcd", "bound",
         "two_restarted", "other_paused", "restarted_paused", "other_ports"])
def test_schedule_allows_waits_only_without_a_quorum(faults, expected_waits):
    assert list_allowed_waits(faults) == expected_waits


@pytest.mark.parametrize("node_count", [5, 7, 13])
def test_stall_limit_applies_to_most_of_a_schedule(node_count):
    for seed in range(10):
        waits = list_allowed_waits(create_schedule(seed, node_count))
        assert sum(end - start for start, end in waits) < 0.33 * DURATION_SECONDS
