"""A MinIO server on loopback, with an explicit endpoint and credential."""

import hashlib
import os
import re
import shutil
import subprocess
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

    def send_request(self, method, path, *headers):
        """Sends a request without a body. Returns the status code and the response's body."""
        headers += (f"x-amz-content-sha256: {hashlib.sha256().hexdigest()}",)
        output = run_program(
            "curl", "-s", "--noproxy", "*", "-X", method, "-w", "%{http_code}", "--aws-sigv4",
            "aws:amz:us-east-1:s3", "-u", f"{self.access_key}:{self.secret_key}",
            *(f"-H{header}" for header in headers), f"{self.endpoint}/{BUCKET}{path}",
            *(["--cacert", self.certificate_path] if self.certificate_path else []),
            check=False).stdout
        return int(output[-3:]), output[:-3]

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
