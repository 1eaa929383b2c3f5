"""The health while etcd is at its quota."""

import json
import subprocess

from local_cluster import MEBIBYTE, TIMEOUT, run_program, wait_until


def test_health_is_unavailable_while_etcd_refuses_writes(cluster):
    for node in cluster.nodes.values():
        node.is_killed = True
    cluster.run("cluster", "down")
    for path in cluster.directory.glob("etcd-*/etcd.yaml"):
        settings = {**json.loads(path.read_text()), "quota-backend-bytes": 8 * MEBIBYTE}
        path.write_text(json.dumps(settings))
    cluster.start()
    cluster.wait_until_healthy()
    etcdctl = ["etcdctl", "--endpoints", cluster.get_status()["etcd_members"][0]["endpoint"]]

    def is_put_refused():
        result = subprocess.run([*etcdctl, "put", "filler"], input="x" * MEBIBYTE, text=True,
                                capture_output=True, timeout=TIMEOUT)
        return "space exceeded" in result.stderr

    wait_until(is_put_refused, "etcd reached its quota")
    wait_until(lambda: "NOSPACE" in run_program(*etcdctl, "alarm", "list", check=False).stdout,
               "etcd raised its alarm")
    wait_until(lambda: "etcd refuses writes" in str(cluster.get_status()["wait_reasons"]),
               "the status named the quota", timeout=60)
    assert cluster.get_status()["health"] == "unavailable"
