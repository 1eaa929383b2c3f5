"""The network faults of one host, and network namespaces that stand in for hosts."""

import ctypes
import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import NamedTuple

from resilience.fault_schedule import BLOCKED_PORT_OFFSETS, STORE_PORT_OFFSET
from resilience.secured_cluster import ETCD_PORT_OFFSET, PORTS_PER_MEMBER

CLONE_NEWNET = 0x40000000
SUBNET_PREFIX = "10.0.0."
MAX_PACKET_BYTES = 1500
# Per host, at a scale of 1.
THROTTLED_MEGABITS_PER_SECOND = 480


class HostNamespace(NamedTuple):
    address: str
    command_prefix: list[str]


def run_batch(command: list[str], lines: list[str]) -> None:
    subprocess.run(command, input="\n".join([*lines, ""]), text=True, check=True)


@contextmanager
def create_host_namespaces(host_count: int) -> Iterator[list[HostNamespace]]:
    """Moves the calling thread to a new network namespace, with a bridge to each host's."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError(
            f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}; run this "
            "command as root, or under `unshare --map-root-user`")
    run_batch(["ip", "-batch", "-"], [
        "link set lo up", "link add switch up mtu 9000 type bridge",
        f"address add {SUBNET_PREFIX}254/24 dev switch"])
    with ExitStack() as stack:
        hosts = []
        for number in range(1, host_count + 1):
            # It exits when its input is closed.
            holder = stack.enter_context(
                subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE))
            while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            host = HostNamespace(f"{SUBNET_PREFIX}{number}",
                                 ["nsenter", "--target", str(holder.pid), "--net"])
            run_batch(["ip", "-batch", "-"], [
                f"link add port{number} up mtu 9000 master switch type veth "
                f"peer name eth0 mtu 9000 netns {holder.pid}"])
            run_batch([*host.command_prefix, "ip", "-batch", "-"], [
                "link set lo up", "link set eth0 up", f"address add {host.address}/24 dev eth0"])
            hosts.append(host)
        yield hosts


class HostNetwork:
    """Affects only the cluster's ports. Commands run behind command_prefix."""

    def __init__(self, command_prefix: list[str], hosts: list[str], node_id: int, base_port: int,
                 scale: float) -> None:
        self._command_prefix, self._scale = command_prefix, scale
        self._node_ports = [base_port + PORTS_PER_MEMBER * index for index in range(len(hosts))]
        self._own_port = self._node_ports[node_id - 1]
        self._peer_host = hosts[node_id % len(hosts)]
        self._active_kinds: set[str] = set()

    def set_faults(self, kinds: set[str]) -> None:
        changed_kinds, self._active_kinds = kinds ^ self._active_kinds, kinds
        if "throttle_stores" in changed_kinds:
            self._set_throttled("throttle_stores" in kinds)
        if changed_kinds - {"throttle_stores"}:
            self._replace_drop_rules(kinds)

    def _replace_drop_rules(self, kinds: set[str]) -> None:
        rules = [f"input iifname != lo tcp dport {self._own_port + offset} drop"
                 for kind, offset in BLOCKED_PORT_OFFSETS.items() if kind in kinds]
        if "drop_large_packets" in kinds:
            ports = f"{self._node_ports[0]}-{self._node_ports[-1] + ETCD_PORT_OFFSET}"
            rules += [f"{prefix} != lo tcp {field} {ports} meta length > {MAX_PACKET_BYTES} drop"
                      for prefix in ("input iifname", "output oifname")
                      for field in ("sport", "dport")]
        run_batch([*self._command_prefix, "nft", "--file", "-"], [
            "add table ip varve_faults", "flush table ip varve_faults",
            *(f"add chain ip varve_faults {hook} {{ type filter hook {hook} priority 0; }}"
              for hook in ("input", "output")),
            *(f"add rule ip varve_faults {rule}" for rule in rules)])

    def _set_throttled(self, is_throttled: bool) -> None:
        device = json.loads(subprocess.check_output(
            [*self._command_prefix, "ip", "-json", "route", "get", self._peer_host]))[0]["dev"]
        commands = [f"qdisc delete dev {device} root"]
        if is_throttled:
            rate = f"{THROTTLED_MEGABITS_PER_SECOND * self._scale}mbit"
            commands = [
                f"qdisc replace dev {device} root handle 1: htb",
                f"class add dev {device} parent 1: classid 1:1 htb rate {rate} quantum 65536",
                *(f"filter add dev {device} parent 1: protocol ip u32 "
                  f"match ip dport {port + STORE_PORT_OFFSET} 0xffff flowid 1:1"
                  for port in self._node_ports)]
        run_batch([*self._command_prefix, "tc", "-batch", "-"], commands)
