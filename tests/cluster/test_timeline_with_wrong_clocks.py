"""`disk timeline` refuses only an ambiguous time that its caller has given."""

import datetime
import os
import time

from etcd_client import run_etcdctl
from local_cluster import MEBIBYTE
from nbd_client import NbdClient
from test_foreign_etcd import get_member_addresses, list_keys

HOUR_NS = 3600 * 10**9


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def record_clock_error(cluster):
    """Stores a closed ClockErrorPeriod for the next hour, with max_error_ns of one hour."""
    now_ns = time.time_ns()
    values_by_field_number = {2: now_ns, 3: now_ns + HOUR_NS, 5: HOUR_NS, 6: 1}
    period = b"".join(encode_varint(number << 3) + encode_varint(value)
                      for number, value in values_by_field_number.items())
    [address] = get_member_addresses(cluster, [0])
    suffix = "identity/cluster"
    prefix = next(key for key in list_keys(address) if key.endswith(suffix)).removesuffix(suffix)
    run_etcdctl([f"--endpoints={address}"], "put", f"{prefix}clock/errors",
                input_bytes=b"\x0a" + encode_varint(len(period)) + period)


def test_timeline_lists_a_burst_near_an_ambiguous_time(cluster):
    cluster.create_disk("web", MEBIBYTE)
    record_clock_error(cluster)
    with NbdClient(cluster.nodes[1].address, "web") as client:
        client.write(0, b"a" * 4096)
        ambiguous_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(36)  # The restore point, 35 s before the burst, is then ambiguous too.
        client.write(0, os.urandom(MEBIBYTE // 2))

    for options in ((), ("--from-time", "2h ago"), ("--from-sequence", 1, "--to-sequence", 2)):
        rows = cluster.run_json("disk", "timeline", "web", *options)
        bursts = [burst for row in rows for burst in row.get("bursts", [])]
        assert [burst["first_sequence"] for burst in bursts] == [2]
        assert bursts[0]["restore_sequence"] == 0
    for option in ("--from-time", "--to-time"):
        result = cluster.run("disk", "timeline", "web", option, ambiguous_time, check=False)
        assert result.returncode == 1 and "is ambiguous" in result.stderr
