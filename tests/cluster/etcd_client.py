"""Runs etcdctl, also across elections.

A member that has forwarded a request to a leader that is killed or removed never replies, so each
attempt has the default timeout of etcdctl, 5 s, and is repeated.
"""

import subprocess

from local_cluster import TIMEOUT, wait_until


def try_etcdctl(options, *arguments, input_bytes=b""):
    return subprocess.run(["etcdctl", *options, *arguments], input=input_bytes, timeout=TIMEOUT,
                          stdout=subprocess.PIPE)


def run_etcdctl(options, *arguments, input_bytes=b""):
    """Returns the output of the first attempt that succeeds. arguments must be idempotent."""
    def try_command():
        result = try_etcdctl(options, *arguments, input_bytes=input_bytes)
        return result if result.returncode == 0 else None

    return wait_until(try_command, f"etcdctl succeeded with arguments={arguments}").stdout.decode()


def find_member_id(options, peer_or_client_address):
    for line in run_etcdctl(options, "member", "list").splitlines():
        if f"//{peer_or_client_address}," in line:
            return line.split(",")[0]
    return None


def remove_member(options, address):
    member_id = find_member_id(options, address)
    assert member_id, f"no member has address={address}"

    def try_removal():
        try_etcdctl(options, "member", "remove", member_id)
        return not find_member_id(options, address)

    wait_until(try_removal, f"the member with address={address} was removed")


def add_member(options, name, peer_address):
    def try_addition():
        try_etcdctl(options, "member", "add", name, f"--peer-urls=https://{peer_address}")
        return find_member_id(options, peer_address)

    wait_until(try_addition, f"the member with name={name} was added")
