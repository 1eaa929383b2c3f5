"""The health while etcd is at its quota."""

import json
import urllib.request

from local_cluster import TIMEOUT, wait_until


def set_space_alarm(endpoint, action):
    """A member raises this alarm at its quota, and all members then refuse puts."""
    body = json.dumps({"action": action, "memberID": "1", "alarm": "NOSPACE"}).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(f"{endpoint}/v3/maintenance/alarm", body, TIMEOUT).close()


def test_health_is_unavailable_while_etcd_refuses_writes(cluster):
    cluster.wait_until_healthy()
    endpoint = cluster.get_status()["etcd_members"][0]["endpoint"]
    set_space_alarm(endpoint, "ACTIVATE")
    wait_until(lambda: "database space exceeded" in str(cluster.get_status()["wait_reasons"]),
               "the status named the quota")
    assert cluster.get_status()["health"] == "unavailable"
    set_space_alarm(endpoint, "DEACTIVATE")
    cluster.wait_until_healthy()
