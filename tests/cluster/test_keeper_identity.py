"""Which keeper a gateway uses."""

import contextlib
import shutil
import subprocess

from local_cluster import BINARY, MEBIBYTE, is_listening, wait_until
from nbd_client import NbdClient
from test_gateway_restart import count_descriptors, list_keeper_pids
from test_host_names import needs_namespaces


@needs_namespaces
def test_gateways_with_one_path_in_two_mount_namespaces_have_two_keepers(cluster):
    mount_point = cluster.scratch_directory / "run"
    mount_point.mkdir()
    cluster.create_disk("disk", MEBIBYTE)

    with contextlib.ExitStack() as stack:
        def start_gateway(name):
            directory = cluster.scratch_directory / name
            directory.mkdir()
            with open(cluster.scratch_directory / f"gateway-{name}.log", "ab") as log_file:
                process = stack.enter_context(subprocess.Popen(
                    ["unshare", "-m", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"',
                     directory, mount_point, BINARY, "gateway", "--listen", mount_point / "nbd"],
                    env=cluster.environment, stdout=log_file, stderr=log_file))
            stack.callback(process.kill)
            wait_until(lambda: is_listening(f"{directory}/nbd"), "the gateway listened")
            return process

        first_gateway = start_gateway("first")
        client = stack.enter_context(NbdClient(f"{cluster.scratch_directory}/first/nbd", "disk"))
        keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[0]
        wait_until(lambda: count_descriptors(keeper_pid) >= 6, "the keeper held the client")
        start_gateway("second")
        wait_until(lambda: len(list_keeper_pids(cluster)) == 2, "a second keeper started")
        # The restarted gateway has another mount namespace and another directory.
        first_gateway.kill()
        first_gateway.wait()
        shutil.rmtree(cluster.scratch_directory / "first")
        start_gateway("first")
        client.write(0, b"data")
