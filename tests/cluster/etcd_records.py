"""Reads the records of a local cluster from its etcd, with the .proto files of this checkout."""

import base64
import json
import subprocess

from etcd_client import run_etcdctl
from local_cluster import REPOSITORY, TIMEOUT
from test_foreign_etcd import get_member_addresses

SCHEMAS_BY_KEY_PREFIX = {
    "clock/errors": ("meta/time/clock_messages.proto", "varve.meta.ClockErrorRecord"),
    "clock/uptime": ("meta/time/clock_messages.proto", "varve.meta.UptimeRecord"),
    "disks/": ("disk/catalog/disk_record.proto", "varve.disk.DiskRecord"),
    "store/holdings/": ("store/placement/store_records.proto", "varve.store.InventoryRecord"),
    "store/ledger": ("store/placement/store_records.proto", "varve.store.LedgerRecord"),
    "store/marks/": ("store/placement/store_records.proto", "varve.store.WriteMarkRecord"),
    "store/refills": ("store/placement/store_records.proto", "varve.store.RefillRecord"),
}


def read_records(cluster, key_prefix):
    """Returns the concatenated text format of the records whose keys start with key_prefix."""
    [address] = get_member_addresses(cluster, [0])
    path, message_name = next(schema for prefix, schema in SCHEMAS_BY_KEY_PREFIX.items()
                              if key_prefix.startswith(prefix))
    entries = json.loads(
        run_etcdctl([f"--endpoints={address}"], "get", "/varve/", "--prefix", "-w", "json"))
    return "".join(
        subprocess.run(["protoc", f"--decode={message_name}", "-I.", path], cwd=REPOSITORY / "src",
                       input=base64.b64decode(entry.get("value", "")), stdout=subprocess.PIPE,
                       check=True, timeout=TIMEOUT).stdout.decode()
        for entry in entries["kvs"]
        if base64.b64decode(entry["key"]).decode().split("/", 3)[3].startswith(key_prefix))
