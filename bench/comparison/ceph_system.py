"""Ceph RBD from Debian's packages: one monitor, one manager and five BlueStore OSDs."""

import configparser
import json
import os
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from comparison.system import DISK_COUNT, Deployment, System, run_command

OSD_COUNT = 5
OSD_SIZE_MIB = 4608
PLACEMENT_GROUP_COUNT = 128
UNLOGGED_SUBSYSTEMS = (
    "asok auth bdev bluefs bluestore buffer context crush filer finisher heartbeatmap lockdep mgr "
    "mgrc mon monc ms objclass objecter optracker osd paxos perfcounter rados rbd rocksdb throttle "
    "timer tp"
).split()
# Ceph's own builds use tcmalloc; Debian's do not.
TCMALLOC_ENVIRONMENT = {
    "LD_PRELOAD": "libtcmalloc_minimal.so.4",
    "TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES": str(128 << 20),
}


class CephSystem(System):
    name = "ceph"

    def __init__(self, base_port: int) -> None:
        self._base_port = base_port
        self._directory = Path()
        self._daemons: list[subprocess.Popen[bytes]] = []

    def _write_configuration(self, cluster_id: str) -> None:
        directory = self._directory
        configuration = configparser.ConfigParser()
        configuration.read_dict({
            "global": {
                "fsid": cluster_id,
                "mon_host": f"v2:127.0.0.1:{self._base_port}",
                "ms_bind_msgr1": False,
                "ms_bind_port_min": self._base_port + 1,
                "ms_bind_port_max": self._base_port + 499,
                **{f"auth_{role}_required": "none" for role in ("cluster", "service", "client")},
                **{f"debug_{subsystem}": "0/0" for subsystem in UNLOGGED_SUBSYSTEMS},
                "keyring": directory / "keyring",
                "run_dir": directory,
                "crash_dir": directory,
                "log_file": directory / "$name.log",
                "mon_cluster_log_file": directory / "cluster.log",
                "mon_data": directory / "mon",
                "mon_data_avail_crit": 1,
                "mgr_initial_modules": "iostat",
                "osd_pool_default_size": 3,
                "osd_pool_default_pg_autoscale_mode": "off",
                "rbd_cache": False,
            },
            "mgr": {"public_addr": "127.0.0.1", "mgr_data": directory},
            "osd": {
                "public_addr": "127.0.0.1",
                "cluster_addr": "127.0.0.1",
                "osd_data": directory / "osd$id",
                "crush_location": "root=default host=host$id",
                "osd_enable_op_tracker": False,
                # A virtual disk may claim to be rotational.
                "bluestore_debug_enforce_settings": "ssd",
                "bluestore_min_alloc_size": 4096,
                "osd_op_num_shards": 8,
                "osd_op_num_threads_per_shard": 2,
                # Small memtables, as in later Ceph releases, and a log that fits a small OSD.
                "bluestore_rocksdb_options": (
                    f"compression=kNoCompression,write_buffer_size={16 << 20},"
                    "max_write_buffer_number=64,min_write_buffer_number_to_merge=6,"
                    f"level0_file_num_compaction_trigger=8,max_total_wal_size={512 << 20}"
                ),
            },
        })
        with open(directory / "ceph.conf", "w") as output:
            configuration.write(output)
        (directory / "keyring").touch()

    def _run_tool(self, tool: str, *arguments: object) -> str:
        return run_command(tool, "--conf", self._directory / "ceph.conf", *arguments)

    def _start_daemon(self, program: str, daemon_id: object) -> None:
        with open(self._directory / "daemons.log", "ab") as log:
            self._daemons.append(subprocess.Popen(
                [program, "--conf", self._directory / "ceph.conf", "--id", str(daemon_id), "-f"],
                stdout=log, stderr=log, env=os.environ | TCMALLOC_ENVIRONMENT))

    def _start_osd(self, osd_id: int) -> None:
        osd_directory = self._directory / f"osd{osd_id}"
        osd_directory.mkdir()
        # Written blocks spare the measured syncs the file system's extent conversion.
        run_command("dd", "if=/dev/zero", f"of={osd_directory / 'block'}", "bs=4M",
                    f"count={OSD_SIZE_MIB // 4}", "oflag=direct")
        osd_uuid = uuid.uuid4()
        self._run_tool("ceph", "osd", "new", osd_uuid, osd_id)
        self._run_tool("ceph-osd", "--id", osd_id, "--mkfs", "--osd-uuid", osd_uuid)
        self._start_daemon("ceph-osd", osd_id)

    def _set_osd_flag(self, flag: str) -> None:
        self._run_tool("ceph", "osd", "set", flag)

    def _create_image(self, index: int) -> None:
        self._run_tool("rbd", "create", f"rbd/disk{index}", "--size", f"{self.disk_size_mib}M",
                       "--image-feature", "layering")

    def _wait_until_clean(self) -> None:
        for _ in range(300):
            groups = json.loads(self._run_tool("ceph", "status", "--format", "json"))["pgmap"]
            states = [entry["state_name"] for entry in groups["pgs_by_state"]]
            if states == ["active+clean"] and groups["num_pgs"] >= PLACEMENT_GROUP_COUNT:
                return
            time.sleep(1)
        raise TimeoutError("Ceph's placement groups did not become active+clean")

    def start(self, directory: Path) -> Deployment:
        self._directory = directory
        cluster_id = str(uuid.uuid4())
        self._write_configuration(cluster_id)
        monitor_map = directory / "monmap"
        run_command("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a",
                    f"[v2:127.0.0.1:{self._base_port}]", monitor_map)
        self._run_tool("ceph-mon", "--id", "a", "--mkfs", "--monmap", monitor_map)
        self._start_daemon("ceph-mon", "a")
        self._start_daemon("ceph-mgr", "a")
        with ThreadPoolExecutor() as pool:
            flags = pool.map(self._set_osd_flag, ("noscrub", "nodeep-scrub"))
            list(pool.map(self._start_osd, range(OSD_COUNT)))
            list(flags)
        self._run_tool("ceph", "osd", "pool", "create", "rbd", PLACEMENT_GROUP_COUNT)
        self._wait_until_clean()
        self._run_tool("rbd", "pool", "init", "rbd")
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._create_image, range(DISK_COUNT)))
        return Deployment(
            server_pids=[daemon.pid for daemon in self._daemons],
            fio_options_per_disk=[
                {"ioengine": "rbd", "clientname": "admin", "pool": "rbd", "rbdname": f"disk{index}"}
                for index in range(DISK_COUNT)
            ],
            fio_environment={"CEPH_CONF": str(directory / "ceph.conf"), **TCMALLOC_ENVIRONMENT},
        )

    def stop(self) -> None:
        while self._daemons:
            daemon = self._daemons.pop()
            daemon.kill()
            daemon.wait()
