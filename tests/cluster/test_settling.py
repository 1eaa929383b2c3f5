"""`cluster audit --settle` reports the final outcome of a change."""

import json
import time


def test_settling_cancels_a_change_that_has_not_begun(cluster):
    change_id = f"{time.time_ns()}-{1:016x}"
    for _ in range(2):
        result = cluster.run("cluster", "audit", "--settle", change_id, "--json", check=False)
        assert result.returncode == 1
        assert "cancelled before it began" in json.dumps(json.loads(result.stderr))
    assert sum("cancel" in record["change"] for record in cluster.run_json("cluster", "audit")) == 1
    assert "not the id" in cluster.run("cluster", "audit", "--settle", "1-2", check=False).stderr
