"""A MinIO server on loopback, with an explicit endpoint and credential."""

import contextlib
import hashlib
import http.client
import http.server
import json
import os
import re
import shutil
import subprocess
import threading
import zipfile
from pathlib import Path

from local_cluster import run_program, wait_until

BUCKET = "backups"


def find_server_binary():
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    path = shutil.which("minio") or shutil.which(cache_directory / "varve/minio/bin/minio")
    assert path, "minio is not installed: run scripts/install-minio"
    return path


class S3Server:
    """Has one bucket. Leaving the context ends the process."""

    def __init__(self, directory, port, has_object_lock=True, uses_tls=False):
        self.directory = directory
        self.address = f"127.0.0.1:{port}"
        self.endpoint = f"{'https' if uses_tls else 'http'}://{self.address}"
        self.certificate_path = directory / "certs/public.crt" if uses_tls else None
        self.access_key, self.secret_key = "tester", os.urandom(12).hex()
        self._has_object_lock = has_object_lock
        self._process = None

    def __enter__(self):
        if self.certificate_path:
            self.certificate_path.parent.mkdir(parents=True)
            run_program("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                        "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=s3", "-addext",
                        "subjectAltName=IP:127.0.0.1", "-out", self.certificate_path, "-keyout",
                        self.certificate_path.with_name("private.key"))
        self.start()
        headers = ["x-amz-bucket-object-lock-enabled: true"] if self._has_object_lock else []
        try:
            wait_until(lambda: self.send_request("PUT", "", *headers)[0] == 200, "a bucket existed")
        except BaseException:
            self.kill()
            raise
        return self

    def __exit__(self, *exception):
        self.kill()

    def start(self):
        self._process = subprocess.Popen(
            [find_server_binary(), "server", "--quiet", "--certs-dir", self.directory / "certs",
             "--address", self.address, self.directory / "data"],
            env={"HOME": str(self.directory), "MINIO_ROOT_USER": self.access_key,
                 "MINIO_ROOT_PASSWORD": self.secret_key, "MINIO_UPDATE": "off",
                 "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off",
                 "AWS_EC2_METADATA_DISABLED": "true"},
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def kill(self):
        self._process.kill()
        self._process.wait()

    def send_request(self, method, path, *headers, body_path=None, root=BUCKET):
        """Returns the status code and the response's body."""
        body = body_path.read_bytes() if body_path else b""
        headers += (f"x-amz-content-sha256: {hashlib.sha256(body).hexdigest()}",)
        output = run_program(
            "curl", "-s", "--noproxy", "*", "-X", method, "-w", "%{http_code}", "--aws-sigv4",
            "aws:amz:us-east-1:s3", "-u", f"{self.access_key}:{self.secret_key}",
            *(f"-H{header}" for header in headers), f"{self.endpoint}/{root}{path}",
            *(["--data-binary", f"@{body_path}"] if body_path else []),
            *(["--cacert", self.certificate_path] if self.certificate_path else []),
            check=False).stdout
        return int(output[-3:]), output[:-3]

    def add_user(self, name, actions):
        """Returns the overrides of write_config for a user with only these permissions."""
        secret_key = os.urandom(12).hex()
        resources = [f"arn:aws:s3:::{BUCKET}", f"arn:aws:s3:::{BUCKET}/*"]
        records = {
            "policies": {"Version": "2012-10-17", "Statement": [
                {"Effect": "Allow", "Action": actions, "Resource": resources}]},
            "users": {"secretKey": secret_key, "status": "enabled"},
            "user_mappings": {"version": 1, "policy": name}}
        path = self.directory / f"{name}.zip"
        with zipfile.ZipFile(path, "w") as archive:
            for kind, record in records.items():
                archive.writestr(f"iam-assets/{kind}.json", json.dumps({name: record}))
        status, body = self.send_request("PUT", "/import-iam", "Content-Type: application/zip",
                                         body_path=path, root="minio/admin/v3")
        assert status == 200, body
        return {"access_key": name, "secret_key": secret_key}

    @contextlib.contextmanager
    def run_proxy(self, convert_response):
        """Yields an endpoint. convert_response(request, status, headers, body) returns the last
        three."""
        address = self.address

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *arguments):
                pass

            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                with contextlib.closing(http.client.HTTPConnection(address)) as connection:
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    status, headers, body = convert_response(
                        self, response.status, dict(response.getheaders()), response.read())
                self.send_response_only(status)
                headers.pop("Transfer-Encoding", None)
                for name, value in {**headers, "Content-Length": len(body)}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_PUT = do_DELETE = forward_request

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            try:
                yield f"http://127.0.0.1:{proxy.server_port}"
            finally:
                proxy.shutdown()

    def list_versions(self, prefix):
        """Returns (key, version id) pairs, without delete markers."""
        _, body = self.send_request("GET", f"?prefix={prefix.replace('/', '%2F')}&versions=")
        return [(re.search("<Key>(.*?)<", entry)[1], re.search("<VersionId>(.*?)<", entry)[1])
                for entry in re.findall("<Version>(.*?)</Version>", body)]

    def write_config(self, path, **overrides):
        """An override of None omits its key."""
        values = {"endpoint": self.endpoint, "bucket": BUCKET, "prefix": "site",
                  "access_key": self.access_key, "secret_key": self.secret_key,
                  "key_file": "backup.key", "ca_file": self.certificate_path, **overrides}
        path.write_text("".join(f'{key} = "{value}"\n' for key, value in values.items() if value))
        return path
