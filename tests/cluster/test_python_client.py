"""The Python client of integrations/python, against a cluster and against faulty endpoints."""

import contextlib
import http.client
import http.server
import io
import json
import re
import socket
import sys
import threading
import time
import typing

import pytest

from local_cluster import MEBIBYTE, REPOSITORY, TIMEOUT, LocalCluster, run_program

PACKAGE_DIRECTORY = REPOSITORY / "integrations/python"
sys.path.insert(0, str(PACKAGE_DIRECTORY))

import varve  # noqa: E402
from varve import models  # noqa: E402

pytestmark = pytest.mark.xdist_group("python_client")

DESCRIPTION = json.loads((REPOSITORY / "docs/openapi.json").read_text())


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster("--threads", 1) as local_cluster:
        local_cluster.start()
        local_cluster.api_urls = [node["api_url"] for node in local_cluster.get_status()["nodes"]]
        yield local_cluster


def create_client(urls, **options):
    return varve.Client(urls, attempt_timeout_seconds=TIMEOUT,
                        **{"retry_timeout_seconds": TIMEOUT, **options})


@pytest.fixture
def project(cluster, request):
    client = create_client(cluster.api_urls)
    return client.select_project(client.create_project(request.node.name)["name"])


@contextlib.contextmanager
def serve_requests(handle_request):
    """Yields a URL. handle_request(request) returns (status, headers, body), or None to close."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def respond(self):
            self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if response := handle_request(self):
                status, headers, body = response
                body = body if isinstance(body, bytes) else json.dumps(body).encode()
                self.send_response(status)
                for name, value in {**headers, "Content-Length": len(body)}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

        do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = respond

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def forward_request(request, url, extra_headers=()):
    address = url.removeprefix("http://")
    with contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT)) as connection:
        connection.request(request.command, request.path, request.body or None,
                           {**request.headers, "Host": address, **dict(extra_headers)})
        response = connection.getresponse()
        headers = {name: response.getheader(name, "") for name in ("Location", "Varve-Time-Ns")}
        return response.status, headers, response.read()


def test_models_have_the_fields_of_the_description():
    names = [name for name, value in vars(models).items()
             if typing.is_typeddict(value) and not name.startswith("_")]
    assert len(names) > 20
    for name in names:
        assert (getattr(models, name).__annotations__.keys()
                == DESCRIPTION["components"]["schemas"][name]["properties"].keys()), name


def test_methods_send_every_endpoint_and_field_of_the_description():
    sent_fields = {}

    def record_request(request):
        path, _, query = request.path.partition("?")
        names = re.findall(r"(\w+)=", query) + list(json.loads(request.body or "{}"))
        sent_fields[request.command, path] = set(names)
        return 200, {}, {"next_page_token": None, "token": "secret", **dict.fromkeys(
            ["projects", "tokens", "disks", "images", "groups", "snapshots", "attachments",
             "entries", "extents"], [])}

    with serve_requests(record_request) as url:
        client = create_client(url)
        for target in (client, client.select_project("x")):
            for name in vars(type(target)):
                if not name.startswith("_"):
                    method = getattr(target, name)
                    values = {"file": io.BytesIO(), "labels": {}, "add_labels": {}}
                    arguments = {parameter: values.get(parameter, "x")
                                 for parameter in method.__annotations__ if parameter != "return"}
                    result = method(**arguments)
                    if name.startswith("list_"):
                        list(result)

    expected_fields = {}
    for template, endpoints in DESCRIPTION["paths"].items():
        for method, endpoint in endpoints.items():
            content = endpoint.get("requestBody", {}).get("content", {})
            expected_fields[method.upper(), re.sub(r"{\w+}", "x", template)] = {
                *content.get("application/json", {}).get("schema", {}).get("properties", ()),
                *(field["name"] for field in endpoint["parameters"] if field.get("in") == "query")}
    del expected_fields["GET", "/v1/projects/x/operations/x"]
    for fields in (*expected_fields.values(), *sent_fields.values()):
        fields -= {"page_size", "page_token", "activity"}
    assert sent_fields == expected_fields


def test_lists_follow_pages_and_errors_have_their_code_and_field(project):
    names = [f"disk-{index}" for index in range(7)]
    for index, name in enumerate(names):
        project.create_disk(name, size_bytes=MEBIBYTE, labels={"tier": f"a&b {index % 2}"})
    assert [disk["name"] for disk in project.list_disks(page_size=2)] == names
    assert [disk["name"] for disk in project.list_disks(label="tier=a&b 1",
                                                        page_size=1)] == names[1::2]

    with pytest.raises(varve.AlreadyExistsError):
        project.create_disk(names[0], size_bytes=MEBIBYTE)
    with pytest.raises(varve.NotFoundError):
        project.get_disk("missing")
    with pytest.raises(varve.ApiError) as failure:
        project.create_disk("a b", size_bytes=MEBIBYTE)
    assert (failure.value.code, failure.value.field) == ("invalid_argument", "name")
    with pytest.raises(varve.ApiError):
        project.get_disk(f"{names[0]}/attachments")
    with pytest.raises(ValueError, match="empty"):
        project.get_disk("")


def test_change_whose_response_is_lost_is_applied_once(cluster, project):
    def drop_response(request):
        statuses.append(forward_request(request, cluster.api_urls[0])[0])

    def select_faulty_project():
        return create_client([url, cluster.api_urls[1]]).select_project(project.name)

    statuses = []
    with serve_requests(drop_response) as url:
        select_faulty_project().upload_image("base", io.BytesIO(b"data" * MEBIBYTE))
        disk = select_faulty_project().create_disk("a", source="base")
        restored = select_faulty_project().restore_disk("a", sequence=0, in_place=True)
        token = select_faulty_project().issue_token("reader", "viewer")["token"]
    assert len(statuses) == 4 and set(statuses) <= {200, 202}
    assert disk["size_bytes"] == 4 * MEBIBYTE
    assert restored["last_sequence"] == project.get_disk("a")["last_sequence"] == 1
    viewer = create_client(cluster.api_urls, token=token).select_project(project.name)
    assert viewer.get_disk("a")["id"] == disk["id"]


def test_operation_is_polled_until_its_result_or_error(cluster, project):
    def prefer_operation(request):
        response = forward_request(request, cluster.api_urls[0], {"Prefer": "respond-async"})
        statuses.append(response[0])
        return response

    statuses = []
    with serve_requests(prefer_operation) as url:
        polling_project = create_client(url).select_project(project.name)
        assert polling_project.create_disk("a", size_bytes=MEBIBYTE)["size_bytes"] == MEBIBYTE
        with pytest.raises(varve.AlreadyExistsError):
            polling_project.create_disk("a", size_bytes=MEBIBYTE)
    assert statuses.count(202) == 2


def test_refused_upload_reports_the_refusal(cluster, project):
    token = project.issue_token("reader", "viewer")["token"]
    viewer = create_client(cluster.api_urls, token=token).select_project(project.name)
    with pytest.raises(varve.ApiError, match="permission_denied"):
        viewer.upload_image("base", io.BytesIO(bytes(64 * MEBIBYTE)))


def test_transient_responses_are_retried_with_one_key(monkeypatch):
    responses = [None, (502, {}, b"<html>"), (503, {}, {"code": "unavailable", "error": "etcd"}),
                 (429, {"Retry-After": 7}, {"code": "resource_exhausted", "error": "rate"}),
                 (500, {}, {"code": "unknown", "error": "final"})]
    keys, delays = [], []
    monkeypatch.setattr("time.sleep", delays.append)

    def send_next_response(request):
        keys.append(request.headers["Idempotency-Key"])
        return responses.pop(0)

    with serve_requests(send_next_response) as url, pytest.raises(varve.ApiError, match="final"):
        create_client(url).delete_project("a")
    assert len(keys) == 5 and len(set(keys)) == 1 and delays[-1] == 7


def test_relative_time_counts_from_the_call_although_the_request_is_delayed(cluster):
    client = create_client(cluster.api_urls)
    client.create_project("delayed")
    uri = client.select_project("delayed").create_disk("web", size_bytes=MEBIBYTE)["nbd_uri"]
    write_command = ["qemu-io", "-f", "raw", "-c", "write 0 4k", uri]
    run_program(*write_command)

    def forward_after_a_write(request):
        if request.command == "POST":
            run_program(*write_command)
        return forward_request(request, cluster.api_urls[0])

    with serve_requests(forward_after_a_write) as url:
        delayed_project = create_client(url).select_project("delayed")
        snapshot = delayed_project.create_snapshot("web", "before", time="0s ago")
    assert snapshot["sequence"] < client.select_project("delayed").get_disk("web")["last_sequence"]


@pytest.mark.parametrize("first_response", [None, (202, {"Location": "/o"}, {})],
                         ids=["lost", "accepted"])
def test_token_that_ends_after_a_change_has_begun_gives_no_final_error(first_response):
    refusal = (401, {}, {"code": "unauthenticated", "error": "expired"})
    responses = [first_response, refusal, refusal]
    with serve_requests(lambda request: responses.pop(0)) as url:
        with pytest.raises(varve.UnavailableError, match="expired"):
            create_client(url).delete_project("a")
        with pytest.raises(varve.ApiError, match="expired"):
            create_client(url).delete_project("a")


def test_retry_after_the_keys_lifetime_applies_nothing(cluster, monkeypatch):
    client = create_client(cluster.api_urls)
    start_time_ns = time.time_ns() - 3601 * 10**9
    monkeypatch.setattr("time.time_ns", lambda: start_time_ns)
    with (serve_requests(lambda request: None) as url,
          pytest.raises(varve.ApiError, match="may have been applied")):
        create_client([url, *cluster.api_urls]).create_project("suspended")
    client.create_project("suspended")


def test_timeouts_name_each_endpoint_and_the_operation():
    with socket.create_server(("127.0.0.1", 0)) as silent, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        ports = [endpoint.getsockname()[1] for endpoint in (silent, closed)]
        client = varve.Client([f"http://127.0.0.1:{port}" for port in ports],
                              attempt_timeout_seconds=0.1, retry_timeout_seconds=0)
        with pytest.raises(varve.UnavailableError, match=f"{ports[0]}: Timeout.*{ports[1]}: "):
            client.delete_project("a")

    def keep_running(request):
        return 202 if request.command == "DELETE" else 200, {"Location": "/o"}, {"state": "running"}

    with serve_requests(keep_running) as url, pytest.raises(varve.UnavailableError, match="=/o"):
        create_client(url, operation_timeout_seconds=0).delete_project("a")


@pytest.mark.parametrize("urls, options", [
    ([], {}), ("127.0.0.1:1", {}), ("http://127.0.0.1", {}), ("http://127.0.0.1:1/v1", {}),
    ("http://127.0.0.1:1", {"token": "secret\n"}),
    ("http://127.0.0.1:1", {"retry_timeout_seconds": 3600})])
def test_invalid_settings_are_refused(urls, options):
    with pytest.raises(ValueError):
        varve.Client(urls, **options)


def test_example_of_the_page_runs(cluster, monkeypatch, capsys):
    page = (REPOSITORY / "docs/python.md").read_text()
    example = re.search(r"```python\n(.*?)```", page, re.DOTALL)[1]
    client = create_client(cluster.api_urls)
    token = client.select_project(client.create_project("acme")["name"]).issue_token("t", "member")
    monkeypatch.setenv("VARVE_TOKEN", token["token"])
    client_class = varve.Client
    monkeypatch.setattr(varve, "Client",
                        lambda urls, token, ca_file: client_class(cluster.api_urls, token=token))
    exec(example, {})
    assert capsys.readouterr().out.startswith("web-1@0\nweb-1 ")
