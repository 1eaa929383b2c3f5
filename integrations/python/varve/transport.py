"""Sends requests to a cluster's endpoints: retries, operations and pages."""

import contextlib
import dataclasses
import http.client
import json
import os
import random
import re
import ssl
import time
import urllib.parse
import uuid
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, BinaryIO

from varve.errors import ApiError, UnavailableError, parse_error

# The cluster keeps the result of an Idempotency-Key for an hour. A later retry could apply twice.
MAX_RETRY_TIMEOUT_SECONDS = 1800
_FIRST_DELAY_SECONDS = 0.05
_MAX_DELAY_SECONDS = 2.0
_CONNECT_TIMEOUT_SECONDS = 5.0
_UPLOAD_BLOCK_BYTES = 1 << 20
# 502 and 504 come from a load balancer in front of the nodes.
_RETRYABLE_STATUSES = {429, 502, 503, 504}
_RELATIVE_TIME_PATTERN = re.compile(r'ago\s*"', re.IGNORECASE)
_TIME_HEADER = "Varve-Time-Ns"


@dataclasses.dataclass(frozen=True)
class _Response:
    status: int
    headers: http.client.HTTPMessage
    document: dict[str, Any]


def format_path(template: str, *names: str) -> str:
    """Replaces each {} of template with a name. A name cannot select another endpoint."""
    if "" in names:
        raise ValueError(f"a name is empty in names={names} for path={template}")
    return template.format(*(urllib.parse.quote(name, safe="") for name in names))


def _parse_endpoint(url: str) -> urllib.parse.SplitResult:
    parts = urllib.parse.urlsplit(url)
    if (parts.scheme not in ("http", "https") or not parts.hostname or not parts.port
            or parts.path.strip("/") or parts.query or parts.username):
        raise ValueError(f"url={url!r} is not of the form https://HOST:PORT or http://HOST:PORT")
    return parts


def _generate_delays() -> Iterator[float]:
    delay = _FIRST_DELAY_SECONDS
    while True:
        yield random.uniform(delay / 2, delay)
        delay = min(2 * delay, _MAX_DELAY_SECONDS)


class Transport:
    """Thread-safe: each attempt has its own connection."""

    def __init__(self, urls: Sequence[str], token: str | None, tls_context: ssl.SSLContext,
                 attempt_timeout_seconds: float, retry_timeout_seconds: float,
                 operation_timeout_seconds: float) -> None:
        if not urls:
            raise ValueError("urls is empty: expected the api_url of at least one node")
        if not 0 <= retry_timeout_seconds <= MAX_RETRY_TIMEOUT_SECONDS:
            raise ValueError(f"retry_timeout_seconds={retry_timeout_seconds} is not between 0 and "
                             f"{MAX_RETRY_TIMEOUT_SECONDS}")
        if token is not None and not (token.isascii() and token.isprintable() and token):
            raise ValueError("token is empty, or has a newline or another unprintable character")
        self._endpoints = [_parse_endpoint(url) for url in urls]
        self._preferred_index = 0  # Of the endpoint that responded last.
        self._headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self._tls_context = tls_context
        self._attempt_timeout_seconds = attempt_timeout_seconds
        self._retry_timeout_seconds = retry_timeout_seconds
        self._operation_timeout_seconds = operation_timeout_seconds

    def send_request(self, method: str, path: str, fields: Mapping[str, object] | None = None,
                     upload: BinaryIO | None = None) -> Any:
        """Returns the result, after any operation has finished. Omits the fields that are None."""
        fields = {name: value for name, value in (fields or {}).items() if value is not None}
        headers = dict(self._headers)
        body: bytes | BinaryIO | None = upload
        if _RELATIVE_TIME_PATTERN.search(json.dumps(fields)):
            headers.update(self._fetch_reference_time())
        if method != "GET":
            headers["Idempotency-Key"] = uuid.uuid4().hex
        if method in ("POST", "PATCH"):
            headers["Content-Type"] = "application/json"
            body = json.dumps(fields).encode()
        elif fields:
            query = {name: json.dumps(value) if isinstance(value, bool) else value
                     for name, value in fields.items()}
            path += "?" + urllib.parse.urlencode(query, quote_via=urllib.parse.quote)
        if upload is not None:
            headers["Content-Type"] = "application/octet-stream"
            headers["Content-Length"] = str(upload.seek(0, os.SEEK_END))
        response = self._send_with_retries(method, path, headers, body)
        if response.status == 202:
            return self._wait_for_operation(response.headers["Location"])
        return response.document

    def _fetch_reference_time(self) -> dict[str, str]:
        """Returns the header with the cluster's time at this call, so that no delay or retry moves
        a relative time. A node of an earlier release states no time."""
        start_time_ns = time.monotonic_ns()
        response = self._send_with_retries("GET", "/v1/openapi.json", {}, None)
        if _TIME_HEADER not in response.headers:
            return {}
        elapsed_ns = time.monotonic_ns() - start_time_ns
        return {_TIME_HEADER: str(int(response.headers[_TIME_HEADER]) - elapsed_ns)}

    def iterate_pages(self, path: str, key: str,
                      fields: Mapping[str, object] | None = None) -> Iterator[Any]:
        """Yields the elements under key, and requests each page when it is needed."""
        page_token = None
        while True:
            page = self.send_request("GET", path, {**(fields or {}), "page_token": page_token})
            yield from page[key]
            page_token = page["next_page_token"]
            if page_token is None:
                return

    def _wait_for_operation(self, path: str) -> Any:
        deadline = time.monotonic() + self._operation_timeout_seconds
        delays = _generate_delays()
        while True:
            try:
                operation = self._send_with_retries("GET", path, self._headers, None).document
            except ApiError as error:
                raise UnavailableError(f"operation={path} has begun, but its result cannot be "
                                       f"read: {error}") from error
            if operation["state"] == "succeeded":
                return operation["result"]
            if operation["state"] == "failed":
                raise parse_error(operation)
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    f"operation={path} is still running after "
                    f"operation_timeout_seconds={self._operation_timeout_seconds}")
            time.sleep(next(delays))

    def _send_with_retries(self, method: str, path: str, headers: Mapping[str, str],
                           body: bytes | BinaryIO | None) -> _Response:
        """Tries every endpoint at least once, and pauses after each round."""
        deadline = time.monotonic() + self._retry_timeout_seconds
        delays = _generate_delays()
        may_be_applied = False
        start_time_ns = time.time_ns()
        while True:
            failures = []
            untrusted_count = 0
            delay = next(delays)
            first_index = self._preferred_index
            for offset in range(len(self._endpoints)):
                index = (first_index + offset) % len(self._endpoints)
                endpoint = self._endpoints[index]
                if may_be_applied:  # This process may have been suspended since then.
                    headers = {**headers, "Varve-First-Sent-Ns": str(start_time_ns)}
                try:
                    response = self._send_once(endpoint, method, path, headers, body)
                except (OSError, http.client.HTTPException) as error:
                    untrusted_count += isinstance(error, ssl.SSLCertVerificationError)
                    failures.append(f"{endpoint.netloc}: {error!r}")
                    may_be_applied |= method != "GET" and not isinstance(
                        error, (ConnectionRefusedError, ssl.SSLCertVerificationError))
                    continue
                if response.status not in _RETRYABLE_STATUSES:
                    self._preferred_index = index
                    if response.status == 401 and may_be_applied:
                        raise UnavailableError(
                            f"an earlier attempt of {method} {path} has an unknown outcome, and "
                            f"its repetition was refused: {parse_error(response.document)}")
                    if response.status >= 300:
                        raise parse_error(response.document)
                    return response
                failures.append(f"{endpoint.netloc}: {parse_error(response.document)}")
                may_be_applied |= method != "GET" and response.status != 429
                retry_after = response.headers.get("Retry-After", "")
                if response.status == 429 and retry_after.isdecimal():
                    delay = max(delay, int(retry_after))
                    break
            if untrusted_count == len(self._endpoints) or time.monotonic() + delay > deadline:
                raise UnavailableError(f"{method} {path} failed: {'; '.join(failures)}")
            time.sleep(delay)

    def _send_once(self, endpoint: urllib.parse.SplitResult, method: str, path: str,
                   headers: Mapping[str, str], body: bytes | BinaryIO | None) -> _Response:
        timeout = min(_CONNECT_TIMEOUT_SECONDS, self._attempt_timeout_seconds)
        if endpoint.scheme == "https":
            connection: http.client.HTTPConnection = http.client.HTTPSConnection(
                endpoint.netloc, timeout=timeout, context=self._tls_context,
                blocksize=_UPLOAD_BLOCK_BYTES)
        else:
            connection = http.client.HTTPConnection(endpoint.netloc, timeout=timeout,
                                                    blocksize=_UPLOAD_BLOCK_BYTES)
        if body is not None and not isinstance(body, bytes):
            body.seek(0)
        with contextlib.closing(connection):
            connection.connect()
            connection.sock.settimeout(self._attempt_timeout_seconds)
            # A node that refuses an upload responds, and closes without reading the body.
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                connection.request(method, path, body, dict(headers))
            response = connection.getresponse()
            content = response.read()
        try:
            document = json.loads(content)
        except ValueError:
            document = None
        if not isinstance(document, dict):
            raise http.client.HTTPException(
                f"the response with status={response.status} is no JSON object: {content[:80]!r}")
        return _Response(response.status, response.headers, document)
