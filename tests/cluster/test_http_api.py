"""The HTTP API of a secured cluster through stock clients, and the commands of docs/api.md."""

import http.client
import json
import os
import re
import ssl
import textwrap
import time
import urllib.parse

import jsonschema
import nbd
import pytest

from local_cluster import BINARY, MEBIBYTE, REPOSITORY, TIMEOUT, run_program, wait_until
from secured_cluster import SecuredCluster

pytestmark = pytest.mark.xdist_group("http_api")

WRITE_BACK_SECONDS = 35
DESCRIPTION_PATH = REPOSITORY / "docs/openapi.json"
OPENAPI_SCHEMA_PATH = "/usr/share/openapi-specification/schemas/v3.0/schema.json"


@pytest.fixture(scope="module")
def cluster():
    with SecuredCluster() as secured_cluster:
        secured_cluster.start()
        yield secured_cluster


def send_request(cluster, method, path, body=None, token=None, credentials=None):
    """Returns the status and the text of the response. It verifies the server's name."""
    context = ssl.create_default_context(cafile=cluster.directory / "credentials/ca-cert.pem")
    if credentials:
        context.load_cert_chain(f"{credentials}/client-cert.pem", f"{credentials}/client-key.pem")
    connection = http.client.HTTPSConnection(cluster.get_node_address(2, 6), timeout=TIMEOUT,
                                             context=context)
    try:
        connection.request(method, path, body and json.dumps(body),
                           {"Authorization": f"Bearer {token}"} if token else {})
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def convert_nullable(schema):
    """Replaces OpenAPI's own keyword with its equivalent in JSON Schema."""
    return {"anyOf": [schema, {"type": "null"}]} if schema.get("nullable") else schema


def call_endpoint(cluster, method, template, body=None, token=None, **parameters):
    """Returns the result, after checking it and the request against the OpenAPI description."""
    description = json.loads(DESCRIPTION_PATH.read_text(), object_hook=convert_nullable)
    endpoint = description["paths"][template][method.lower()]

    def validate(value, part):
        schema = part["content"]["application/json"]["schema"]
        jsonschema.validate(value, {**schema, "components": description["components"]})

    if body:
        validate(body, endpoint["requestBody"])
    query = {name: value for name, value in parameters.items() if f"{{{name}}}" not in template}
    path = f"{template.format(**parameters)}?{urllib.parse.urlencode(query)}"
    status, text = send_request(cluster, method, path, body, token)
    result = json.loads(text)
    while status == 202 or status == 200 and result.get("state") == "running":
        status, text = send_request(
            cluster, "GET", f"/v1/projects/{parameters['project']}/operations/{result['id']}",
            token=token)
        result = json.loads(text)
        result = result.get("result", result)
    assert status == 200 and "error" not in result, text
    validate(result, endpoint["responses"]["200"])
    return result


def test_committed_description_is_the_served_one_and_valid(cluster):
    status, text = send_request(cluster, "GET", "/v1/openapi.json")
    assert status == 200
    is_current = text == DESCRIPTION_PATH.read_text()
    assert is_current, "replace docs/openapi.json with the response to GET /v1/openapi.json"
    with open(OPENAPI_SCHEMA_PATH) as schema_file:
        jsonschema.validate(json.loads(text), json.load(schema_file))


def test_only_a_token_or_an_administrators_certificate_is_accepted(cluster):
    def get_status(credentials):
        return send_request(cluster, "GET", "/v1/projects", credentials=credentials)[0]

    assert get_status(cluster.directory / "credentials") == 200
    assert get_status(None) == 401
    assert get_status(cluster.issue_client("api-client") + "/credentials") == 401
    monitor = cluster.run_json("client", "issue", "api-monitor", "--monitor")["directory"]
    assert get_status(f"{monitor}/credentials") == 401
    revoked = cluster.run_json("client", "issue", "leaked", "--admin")["directory"]
    with pytest.raises(OSError):
        get_status(f"{revoked}/credentials")


def test_command_line_and_api_agree_on_a_project(cluster, tmp_path):
    def run_in_project(*arguments):
        return cluster.run_json(*arguments, "--project", "shop")

    def call(method, template, body=None, **parameters):
        return call_endpoint(cluster, method, "/v1/projects/{project}" + template, body, token,
                             project="shop", **parameters)

    cluster.run("project", "create", "shop", "--max-disks", 3)
    token = run_in_project("token", "issue", "t", "--role", "admin")["token"]
    (tmp_path / "image.raw").write_bytes(b"image" * 1000)
    cluster.run("image", "import", tmp_path / "image.raw", "base")
    cluster.run("image", "publish", "base")
    run_in_project("image", "import", tmp_path / "image.raw", "own")
    run_in_project("disk", "create", "a", "--from", "default/base", "--labels", "vm=1")
    assert call("POST", "/disks", {"name": "b", "source": "default/base"})["size_bytes"] == 5000
    assert "quota" in cluster.run("disk", "create", "shop/c", "--size", "1M", check=False).stderr
    with cluster.open_nbd(cluster.directory, "shop/a") as disk:
        disk.pwrite(b"first", 0)
    run_in_project("group", "create", "g", "a", "b")
    run_in_project("group", "snapshot", "g", "s")

    assert call("GET", "") == cluster.run_json("project", "info", "shop")
    assert call("GET", "/tokens")["tokens"] == run_in_project("token", "list")
    assert call("GET", "/images")["images"] == run_in_project("image", "list")
    assert call("GET", "/groups")["groups"] == run_in_project("group", "list")
    assert (call("GET", "/disks/{disk}/snapshots", disk="a")["snapshots"]
            == run_in_project("snapshot", "list", "a"))
    assert (call("GET", "/disks/{name}/timeline", name="a")["buckets"]
            == run_in_project("disk", "timeline", "a"))
    assert call("GET", "/groups/{name}/timeline", name="g") == run_in_project(
        "group", "timeline", "g")
    assert call("GET", "/disks/{name}/log", name="a")["entries"] == cluster.read_log("shop/a")
    assert (call("GET", "/disks/{name}/diff", name="a", from_sequence=0, to_snapshot="s")["extents"]
            == run_in_project("disk", "diff", "a", "--from-sequence", 0, "--to-snapshot", "s")
            == [{"offset": 0, "length": 4096}])
    usage = call("GET", "/usage")
    assert usage.keys() - {"next_page_token"} == cluster.run_json("project", "usage", "shop").keys()
    assert [disk["written_bytes"] for disk in usage["disks"] if disk["name"] == "a"] == [5]
    assert "(total)" in cluster.run("project", "usage", "shop").stdout
    run_in_project("group", "delete-snapshot", "g", "s")
    assert run_in_project("snapshot", "list", "b") == []
    info = run_in_project("disk", "info", "a")
    assert call("GET", "/disks/{name}", name="a").keys() == info.keys() - {"gateway_uri"}
    assert (info["name"], info["project"], info["labels"]) == ("a", "shop", {"vm": "1"})
    disks = call("GET", "/disks", activity="true")["disks"]
    assert [disk.keys() for disk in disks] == [
        disk.keys() for disk in run_in_project("disk", "list")]
    assert call("POST", "/disks/{name}:restore", {"sequence": 0, "in_place": True, "force": True},
                name="a")["undo"] == "a@1"

    assert cluster.run_json("disk", "list") == []
    with cluster.open_nbd(cluster.directory) as handle:
        names = []
        handle.opt_list(lambda name, _description: names.append(name))
        assert {"base", "shop/a", "shop/b", "shop/own"} <= set(names)
    assert "token:shop/t" in cluster.run("cluster", "audit").stdout
    run_in_project("token", "revoke", "t")
    time.sleep(1)
    assert send_request(cluster, "GET", "/v1/projects/shop", token=token)[0] == 401


def test_top_shows_the_throttled_disk_of_any_project(cluster):
    cluster.run("project", "create", "slow")
    cluster.run("disk", "create", "slow/a", "--size", "1M", "--max-bandwidth", 1)
    with cluster.open_nbd(cluster.directory, "slow/a") as disk:
        disk.aio_pread(nbd.Buffer(4096), 0)  # It waits for over an hour.

        def find_throttled_disks():
            return [disk for disk in cluster.run_json("disk", "top", "--sort", "throttled")
                    if disk["throttled_fraction"] > 0]

        [throttled] = wait_until(find_throttled_disks, "a disk was throttled")
        assert (throttled["project"], throttled["name"]) == ("slow", "a")
        assert "slow/a" in cluster.run("disk", "top", "--project", "slow").stdout
        cluster.run("disk", "set", "slow/a", "--max-bandwidth", 0)


def test_commands_of_the_api_page_rewind_a_vm(cluster, tmp_path):
    page = (REPOSITORY / "docs/api.md").read_text()
    blocks = [textwrap.dedent(block)
              for block in re.findall(r"^ *```sh\n(.*?)^ *```", page, re.MULTILINE | re.DOTALL)]

    def run_blocks(script):
        """Keeps the variables and the function between calls. Returns the export names."""
        output = run_program(
            "bash", "-eu", "-o", "pipefail", "-c",
            f"touch state; source ./state\n{script}\n"
            "{ declare -p token api; declare -f; } >state",
            cwd=tmp_path,
            env={**cluster.environment, "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
                 "no_proxy": "*"}).stdout
        return output.splitlines()[-2:]

    def write_disks(data):
        for export_name in export_names:
            with cluster.open_nbd(hypervisor, export_name) as disk:
                disk.pwrite(data, 0)

    image = b"boot" * (2 * MEBIBYTE // 4)
    (tmp_path / "debian.raw").write_bytes(image)
    hypervisor = cluster.issue_client("hypervisor-1")
    export_names = run_blocks("".join(blocks[:2]))
    ledger = b"paid in full\n" * 1024
    write_disks(ledger)
    time.sleep(WRITE_BACK_SECONDS + 2)
    write_disks(os.urandom(2 * MEBIBYTE))

    export_names = run_blocks("".join(blocks[2:]))
    expected_states = [ledger + image[len(ledger):], ledger.ljust(len(image), b"\0")]
    for export_name, expected in zip(export_names, expected_states, strict=True):
        with cluster.open_nbd(hypervisor, export_name) as disk:
            is_equal = disk.pread(len(image), 0) == expected
            assert is_equal, export_name
            disk.pwrite(b"runs again".ljust(512), 0)
    group = cluster.run_json("group", "list", "check", "--project", "acme")[0]
    assert [disk["name"] for disk in group["disks"]] == ["check-sys", "check-data"]
