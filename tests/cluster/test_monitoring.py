"""Metrics, the health endpoint, alert rules, the dashboard and the log format."""

import json
import re

from local_cluster import MEBIBYTE, REPOSITORY, run_program, wait_until
from nbd_client import NbdClient

MONITORING_DIRECTORY = REPOSITORY / "packaging/monitoring"


def test_nodes_export_valid_metrics_health_and_logs(cluster):
    cluster.create_disk("a", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "a") as client:
        for _ in range(7):
            client.write(0, b"x" * 4096)
        client.read(0, 4096)
    assert "\nvarve_read_latency_seconds_count 1" in cluster.nodes[1].fetch_page("/metrics")[1]
    assert "\nvarve_writes_total 7" in cluster.nodes[1].fetch_page("/metrics")[1]
    wait_until(lambda: any('varve_cluster_health{health="ok"} 1' in node.fetch_page("/metrics")[1]
                           for node in cluster.nodes.values()), "the controller exported health")
    for node in cluster.nodes.values():
        run_program("promtool", "check", "metrics", input=node.fetch_page("/metrics")[1])
        assert node.fetch_page("/health")[0] == 200

    lines = (cluster.directory / "logs/node-1.log").read_text().splitlines()
    assert lines and all(re.match(r"time=\S+Z level=\w+ ", line) for line in lines)


def test_every_counter_of_an_alert_exists_before_its_first_event(cluster):
    """rate() and increase() miss the event that creates a series."""
    selectors = re.findall(r"(?:rate|increase)\((varve_[^[]+)\[",
                           (MONITORING_DIRECTORY / "alerts.yml").read_text())
    assert "varve_store_damaged_objects_total" in selectors
    for node in cluster.nodes.values():
        metrics = node.fetch_page("/metrics")[1]
        assert [selector for selector in selectors if f"\n{selector}" not in metrics] == []


def test_alert_rules_pass_their_tests():
    run_program("promtool", "check", "config", "--syntax-only",
                MONITORING_DIRECTORY / "prometheus.yml")
    run_program("promtool", "check", "rules", MONITORING_DIRECTORY / "alerts.yml")
    run_program("promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")


def test_dashboard_queries_parse(tmp_path):
    panels = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())["panels"]
    expressions = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = [{"record": f"query{index}", "expr": expression.replace("$__rate_interval", "1m")}
             for index, expression in enumerate(expressions)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    output = run_program("promtool", "check", "rules", tmp_path / "rules.yml").stdout
    assert f"{len(expressions)} rules found" in output


def test_rules_and_dashboard_name_only_metrics_of_the_source():
    source = "".join(path.read_text() for path in (REPOSITORY / "src").glob("**/*.[ch]*"))
    for file_name in ("alerts.yml", "dashboard.json"):
        names = re.findall(r"varve_\w*[a-z]\b", (MONITORING_DIRECTORY / file_name).read_text())
        assert names
        for name in names:
            assert f'"{name.removesuffix("_bucket").removeprefix("varve_cluster_")}"' in source
