"""Runs Debian's OpenStack on loopback, inside the root of scripts/test-openstack.

Keystone, Glance, Placement, Cinder, Nova and libvirt are the stock packages. Each of two compute
hosts has its own mount namespace, libvirtd and gateway. Neutron is a stub without any network.
"""

import concurrent.futures
import configparser
import http.server
import json
import os
import re
import subprocess
import textwrap
import threading
import uuid
from pathlib import Path

import requests

from local_cluster import REPOSITORY, TIMEOUT, is_listening, run_program, wait_until

STATE_DIRECTORY = Path("/tmp/cloud")
CONTROLLER = "controller"
COMPUTE_ADDRESSES = {"compute1": "127.0.0.2", "compute2": "127.0.0.3"}
PASSWORD = "password"
PORTS = {"identity": 1500, "image": 1501, "placement": 1502, "volumev3": 1503, "compute": 1504,
         "network": 1505}
DATABASE_PORT, RABBITMQ_PORT = 1510, 1511
URLS = {service: f"http://127.0.0.1:{port}" for service, port in PORTS.items()}
URLS["identity"] += "/v3"
URLS["volumev3"] += "/v3"
URLS["compute"] += "/v2.1"
TRANSPORT_URL = f"rabbit://guest:guest@127.0.0.1:{RABBITMQ_PORT}/"
SERVICE_AUTH = {"auth_type": "password", "auth_url": URLS["identity"], "username": "admin",
                "password": PASSWORD, "project_name": "admin", "user_domain_id": "default",
                "project_domain_id": "default", "region_name": "RegionOne"}


def format_database_url(name):
    return f"mysql+pymysql://root@127.0.0.1:{DATABASE_PORT}/{name}"


def write_config(path, *layers):
    """Each layer maps sections to options, and overrides the former layers."""
    config = configparser.RawConfigParser(default_section="unused")
    for layer in layers:
        config.read_dict(layer)
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    with open(path, "w") as config_file:
        config.write(config_file)


def format_module_command(module, program_name):
    """Debian ships these programs in packages whose installation would configure the services."""
    return ["python3", "-c", f"import sys; from {module} import main; "
            f"sys.argv[0] = {program_name!r}; sys.exit(main())"]


def read_documented_backend():
    page = (REPOSITORY / "docs/openstack.md").read_text()
    config = configparser.RawConfigParser()
    config.read_string(textwrap.dedent(re.search(r"```ini\n(.*?) *```", page, re.DOTALL)[1]))
    return dict(config.items("varve"))


class NeutronStub(http.server.BaseHTTPRequestHandler):
    """Every collection is empty."""

    def do_GET(self):
        collection = self.path.split("?")[0].rsplit("/", 1)[1].replace("-", "_")
        body = json.dumps({collection: []}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class Session:
    """Calls OpenStack's APIs as one user in one project."""

    def __init__(self, user_name, project_name):
        domain = {"id": "default"}
        response = requests.post(f"{URLS['identity']}/auth/tokens", timeout=TIMEOUT, json={"auth": {
            "identity": {"methods": ["password"], "password": {
                "user": {"name": user_name, "domain": domain, "password": PASSWORD}}},
            "scope": {"project": {"name": project_name, "domain": domain}}}})
        response.raise_for_status()
        self.project_id = response.json()["token"]["project"]["id"]
        self.user_id = response.json()["token"]["user"]["id"]
        self._token = response.headers["X-Subject-Token"]

    def send(self, service, method, path, body=None, data=None):
        headers = {"X-Auth-Token": self._token}
        if version := {"volumev3": "volume 3.68", "compute": "compute 2.88"}.get(service):
            headers["OpenStack-API-Version"] = version
        if data is not None:
            headers["Content-Type"] = "application/octet-stream"
        return requests.request(method, f"{URLS[service]}/{path}", json=body, data=data,
                                headers=headers, timeout=TIMEOUT)

    def call(self, service, method, path, body=None, data=None):
        response = self.send(service, method, path, body, data)
        assert response.ok, f"{method} {path}: {response.status_code} {response.text}"
        return response.json() if response.content else None


class Cloud:
    """Its processes end with the PID namespace of scripts/test-openstack."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._processes = {}
        self.api_urls = [f"https://{cluster.get_node_address(node_id, 6)}" for node_id in (1, 2, 3)]
        self.credentials = cluster.directory / "credentials"

    def start(self):
        STATE_DIRECTORY.mkdir()
        with open("/etc/hosts", "a") as hosts_file:
            for host, address in COMPUTE_ADDRESSES.items():
                print(address, host, file=hosts_file)
        self._write_configs()
        self._start_rabbitmq()
        self._start_database()
        neutron = http.server.ThreadingHTTPServer(("127.0.0.1", PORTS["network"]), NeutronStub)
        threading.Thread(target=neutron.serve_forever, daemon=True).start()
        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            for future in [executor.submit(step) for step in (
                    self._start_keystone, self._start_glance, self._start_placement,
                    self._start_cinder, self._start_nova, self._start_gateways)]:
                future.result()
        for host in COMPUTE_ADDRESSES:
            self._start_compute_host(host)
        self._wait_until(lambda: len(self.admin.call(
            "volumev3", "GET", "scheduler-stats/get_pools")["pools"]) == 2, "Cinder had two pools")
        self._wait_until(lambda: len(self.admin.call(
            "placement", "GET", "resource_providers")["resource_providers"]) == 2,
            "Placement had two hosts")
        self._run_manage("nova", "cell_v2", "discover_hosts")

    def create_tenant(self):
        """Returns the session of a member of a new project."""
        name = uuid.uuid4().hex
        project = self.admin.call("identity", "POST", "projects", {"project": {"name": name}})
        user = self.admin.call("identity", "POST", "users",
                               {"user": {"name": name, "password": PASSWORD}})
        return self._assign_role("member", user["user"]["id"], project["project"]["id"], name)

    def create_admin_session(self, project_id):
        return self._assign_role("admin", self.admin.user_id, project_id, "admin")

    def _assign_role(self, role_name, user_id, project_id, user_name):
        role = self.admin.call("identity", "GET", f"roles?name={role_name}")["roles"][0]
        self.admin.call("identity", "PUT",
                        f"projects/{project_id}/users/{user_id}/roles/{role['id']}")
        project = self.admin.call("identity", "GET", f"projects/{project_id}")["project"]
        return Session(user_name, project["name"])

    def get_gateway_socket(self, host):
        return STATE_DIRECTORY / host / "run/varve/nbd.sock"

    def get_libvirt_uri(self, host):
        return f"qemu+unix:///system?socket={STATE_DIRECTORY}/{host}/run/libvirt/libvirt-sock"

    def read_log(self, name):
        return (STATE_DIRECTORY / f"{name}.log").read_text(errors="replace")

    def print_errors(self):
        for path in sorted(STATE_DIRECTORY.glob("*.log")):
            lines = [line for line in path.read_text(errors="replace").splitlines()
                     if " ERROR " in line or " CRITICAL " in line]
            print(f"==> {path}", *lines[-25:], sep="\n")

    def _spawn(self, name, *arguments, **environment):
        with open(STATE_DIRECTORY / f"{name}.log", "ab") as log_file:
            self._processes[name] = subprocess.Popen(
                list(map(str, arguments)), env={**os.environ, **environment}, stdout=log_file,
                stderr=log_file, stdin=subprocess.DEVNULL, cwd=STATE_DIRECTORY)

    def _wait_until(self, predicate, description):
        def check_processes_and_predicate():
            for name, process in list(self._processes.items()):
                assert process.poll() is None, f"{name} exited: {self.read_log(name)[-3000:]}"
            return predicate()

        wait_until(check_processes_and_predicate, description)

    def _wait_for_port(self, port):
        self._wait_until(lambda: is_listening(f"127.0.0.1:{port}"), f"port={port} was open")

    def _run_manage(self, service, *arguments):
        run_program(*format_module_command(f"{service}.cmd.manage", f"{service}-manage"),
                    *arguments)

    def _spawn_module(self, service, name):
        self._spawn(f"{service}-{name}",
                    *format_module_command(f"{service}.cmd.{name}", f"{service}-{name}"))

    def _write_configs(self):
        def write_service_config(service, path, *layers):
            write_config(path, {
                "DEFAULT": {"transport_url": TRANSPORT_URL, "my_ip": "127.0.0.1",
                            "host": CONTROLLER, "state_path": STATE_DIRECTORY},
                "database": {"connection": format_database_url(service)},
                "oslo_concurrency": {"lock_path": STATE_DIRECTORY / "locks"},
                "keystone_authtoken": {**SERVICE_AUTH, "www_authenticate_uri": URLS["identity"],
                                       "service_token_roles": "admin",
                                       "service_token_roles_required": True},
                **{section: {"helper_command": f"privsep-helper --config-file {path}"}
                   for section in (f"{service}_sys_admin", "privsep_osbrick")},
            }, *layers)

        write_config("/etc/keystone/keystone.conf", {
            "database": {"connection": format_database_url("keystone")},
            "identity": {"password_hash_rounds": 4}, "token": {"expiration": 86400},
            "fernet_tokens": {"key_repository": STATE_DIRECTORY / "fernet"},
            "fernet_receipts": {"key_repository": STATE_DIRECTORY / "fernet"}})
        write_service_config("placement", "/etc/placement/placement.conf", {
            "placement_database": {"connection": format_database_url("placement"),
                                   "sync_on_startup": True}})
        write_service_config("glance", "/etc/glance/glance-api.conf", {
            "DEFAULT": {"bind_host": "127.0.0.1", "bind_port": PORTS["image"], "workers": 0},
            "paste_deploy": {
                "flavor": "keystone",
                "config_file": "/opt/glance-common/usr/share/glance-common/glance-api-paste.ini"},
            "glance_store": {"filesystem_store_datadir": STATE_DIRECTORY / "images"}})
        backend = {**read_documented_backend(), "varve_api_urls": ",".join(self.api_urls),
                   "varve_credentials": self.credentials, "varve_cached_image_count": 2}
        write_service_config("cinder", "/etc/cinder/cinder.conf", {
            "DEFAULT": {
                "api_paste_config": "/opt/cinder-common/usr/share/cinder-common/api-paste.ini",
                "osapi_volume_listen": "127.0.0.1", "osapi_volume_listen_port": PORTS["volumev3"],
                "osapi_volume_workers": 1, "enabled_backends": "varve,second",
                "scheduler_driver_init_wait_time": 1, "periodic_interval": 5,
                "periodic_fuzzy_delay": 1, "backend_stats_polling_interval": 5,
                "glance_api_servers": URLS["image"], "scheduler_max_attempts": 1,
                "backup_driver": "cinder.backup.drivers.posix.PosixBackupDriver",
                "backup_posix_path": STATE_DIRECTORY / "backups", "backup_file_size": 1 << 26,
                "backup_compression_algorithm": "zstd"},
            "nova": SERVICE_AUTH, "varve": backend,
            "second": {**backend, "volume_backend_name": "second"}})
        write_service_config("nova", "/etc/nova/nova.conf", {
            "DEFAULT": {
                "enabled_apis": "osapi_compute", "osapi_compute_listen": "127.0.0.1",
                "osapi_compute_listen_port": PORTS["compute"], "osapi_compute_workers": 1,
                "compute_driver": "libvirt.LibvirtDriver", "instances_path": "/var/lib/nova",
                "shutdown_timeout": 0, "block_device_allocate_retries_interval": 1,
                "allow_resize_to_same_host": True},
            "api_database": {"connection": format_database_url("nova_api")},
            "wsgi": {"api_paste_config": "/opt/nova-common/usr/share/nova-common/api-paste.ini"},
            "conductor": {"workers": 1}, "scheduler": {"workers": 1}, "vnc": {"enabled": False},
            "placement": SERVICE_AUTH, "cinder": SERVICE_AUTH,
            "neutron": {**SERVICE_AUTH, "endpoint_override": URLS["network"]},
            "service_user": {**SERVICE_AUTH, "send_service_user_token": True},
            "libvirt": {"virt_type": "qemu", "cpu_mode": "none",
                        "live_migration_uri": self.get_libvirt_uri("%s")}})

    def _start_rabbitmq(self):
        state = str(STATE_DIRECTORY / "rabbitmq")
        os.mkdir(state)
        self._spawn("epmd", "epmd", "-address", "127.0.0.1")
        self._spawn(
            "rabbitmq", "/usr/lib/rabbitmq/bin/rabbitmq-server", HOME=state,
            RABBITMQ_NODENAME="rabbit@localhost", RABBITMQ_NODE_IP_ADDRESS="127.0.0.1",
            RABBITMQ_NODE_PORT=str(RABBITMQ_PORT), RABBITMQ_DIST_PORT=str(RABBITMQ_PORT + 1),
            RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+sbwt none +sbwtdcpu none +sbwtdio none "
            "-kernel inet_dist_use_interface {127,0,0,1}",
            RABBITMQ_MNESIA_BASE=state, RABBITMQ_LOG_BASE=state)

    def _start_database(self):
        options = ["--no-defaults", "--user=root", f"--datadir={STATE_DIRECTORY}/database"]
        socket_option = f"--socket={STATE_DIRECTORY}/database.sock"
        run_program("eatmydata", "mariadb-install-db", *options)
        self._spawn("database", "eatmydata", "mariadbd", *options, socket_option,
                    "--bind-address=127.0.0.1", f"--port={DATABASE_PORT}", "--skip-grant-tables",
                    "--character-set-server=utf8", "--max-connections=500")
        self._wait_for_port(DATABASE_PORT)
        names = ["keystone", "glance", "placement", "cinder", "nova", "nova_api", "nova_cell0"]
        run_program("mariadb", "--no-defaults", socket_option,
                    input="".join(f"CREATE DATABASE {name};" for name in names))

    def _start_keystone(self):
        run_program("keystone-manage", "db_sync")
        run_program("keystone-manage", "fernet_setup", "--keystone-user=root",
                    "--keystone-group=root")
        run_program("keystone-manage", "bootstrap", "--bootstrap-password", PASSWORD,
                    "--bootstrap-region-id=RegionOne",
                    *(f"--bootstrap-{interface}-url={URLS['identity']}"
                      for interface in ("public", "internal", "admin")))
        self._spawn("keystone", "keystone-wsgi-public", "--host=127.0.0.1", "--port",
                    PORTS["identity"])
        self._wait_for_port(PORTS["identity"])
        self.admin = Session("admin", "admin")
        for service_type in PORTS.keys() - {"identity"}:
            service = self.admin.call("identity", "POST", "services", {"service": {
                "type": service_type,
                "name": {"compute": "nova"}.get(service_type, service_type)}})
            for interface in ("public", "internal"):
                self.admin.call("identity", "POST", "endpoints", {"endpoint": {
                    "service_id": service["service"]["id"], "interface": interface,
                    "region_id": "RegionOne", "url": URLS[service_type]}})
        self.admin = Session("admin", "admin")  # Its token now has the whole catalog.

    def _start_glance(self):
        self._run_manage("glance", "db_sync")
        self._spawn_module("glance", "api")
        self._wait_for_port(PORTS["image"])

    def _start_placement(self):
        self._spawn("placement", "placement-api", "--host=127.0.0.1", "--port", PORTS["placement"])
        self._wait_for_port(PORTS["placement"])

    def _start_cinder(self):
        self._run_manage("cinder", "db", "sync")
        self._wait_for_port(RABBITMQ_PORT)
        self._spawn_module("cinder", "api")
        self._spawn_module("cinder", "scheduler")
        for name in ("volume", "backup"):
            self._spawn_on_host(CONTROLLER, f"cinder-{name}", f"exec varve-cinder-{name}")
        self._wait_for_port(PORTS["volumev3"])

    def _start_nova(self):
        self._run_manage("nova", "api_db", "sync")
        self._run_manage("nova", "cell_v2", "map_cell0")
        self._run_manage("nova", "cell_v2", "create_cell")
        self._run_manage("nova", "db", "sync")
        self._wait_until(lambda: hasattr(self, "admin") and self.admin.call(
            "identity", "GET", "endpoints")["endpoints"][12:], "the catalog was complete")
        for port in (RABBITMQ_PORT, PORTS["placement"]):
            self._wait_for_port(port)
        for name in ("conductor", "scheduler", "api_os_compute"):
            self._spawn_module("nova", name)
        self._wait_for_port(PORTS["compute"])

    def _start_gateways(self):
        for host in (CONTROLLER, *COMPUTE_ADDRESSES):
            socket_path = self.get_gateway_socket(host)
            socket_path.parent.mkdir(parents=True, exist_ok=True)
            self._cluster.start_gateway(
                "--cluster", self._cluster.issue_client(host), "--state-dir",
                STATE_DIRECTORY / host / "gateway", address=str(socket_path))

    def _spawn_on_host(self, host, name, script):
        mounts = ""
        for path in ("/run", "/etc/libvirt", "/var/lib/libvirt", "/var/lib/nova",
                     "/var/cache/libvirt", "/var/log/libvirt"):
            os.makedirs(path, exist_ok=True)
            os.makedirs(f"{STATE_DIRECTORY}/{host}{path}", exist_ok=True)
            mounts += f"mount --no-mtab --bind {STATE_DIRECTORY}/{host}{path} {path}; "
        self._spawn(name, "unshare", "--mount", "--uts", "--propagation=unchanged", "sh", "-ec",
                    f"hostname {host}; {mounts}{script}")

    def _start_compute_host(self, host):
        directory, address = STATE_DIRECTORY / host, COMPUTE_ADDRESSES[host]
        run_program("useradd", "--system", "--user-group", "libvirt-qemu", check=False)
        (directory / "etc/libvirt").mkdir(parents=True)
        (directory / "etc/libvirt/libvirtd.conf").write_text(
            f'host_uuid="{uuid.uuid4()}"\nauth_unix_rw="none"\nauth_unix_ro="none"\n')
        (directory / "etc/libvirt/qemu.conf").write_text(
            'user="root"\ngroup="root"\nnamespaces=[]\ncgroup_controllers=[]\nremember_owner=0\n'
            f'security_driver="none"\nstdio_handler="file"\nmigration_address="{address}"\n')
        write_config(directory / "nova.conf", {
            "DEFAULT": {"host": host, "my_ip": address},
            "serial_console": {"enabled": True, "proxyclient_address": address}})
        self._spawn_on_host(host, f"{host}-libvirtd", "exec libvirtd")
        self._wait_until(lambda: is_listening(f"{directory}/run/libvirt/libvirt-sock"),
                         "libvirtd ran")
        self._spawn_on_host(host, f"{host}-nova", "exec varve-nova-compute --config-file "
                            f"/etc/nova/nova.conf --config-file {directory}/nova.conf")
