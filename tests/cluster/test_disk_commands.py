"""The image and disk commands, on one shared cluster."""

import json
import os
import random
import signal

import pytest

from local_cluster import (BINARY, DEFAULT_SIGNALS_PREFIX, MEBIBYTE, TIMEOUT, LocalCluster,
                           run_program, wait_until)
from nbd_client import TRIM, WRITE, NbdClient, NbdError, read_export

BLOCK_SIZE = 4096

pytestmark = pytest.mark.xdist_group("disk_commands")


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster("--threads", 2) as shared_cluster:
        shared_cluster.start()
        yield shared_cluster


def get_address(cluster):
    return cluster.nodes[1].address


def get_error(cluster, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1 and not result.stdout
    return result.stderr


def list_names(cluster, *arguments):
    return [entry["name"] for entry in cluster.run_json(*arguments)]


def create_written_disk(cluster, name):
    """Entry N fills block N with the byte N, for N from 1 to 5. Returns the state at each N."""
    cluster.create_disk(name, MEBIBYTE)
    states = [bytes(MEBIBYTE)]
    with NbdClient(get_address(cluster), name) as client:
        for number in range(1, 6):
            client.write(number * BLOCK_SIZE, bytes([number]) * BLOCK_SIZE)
            states.append(client.read_all())
    return states


def test_raw_file_of_any_size_and_name_survives_import_and_export(cluster, tmp_path):
    source = tmp_path / "nbd:-odd name, 100%.img"
    with open(source, "wb") as file:
        for offset in (5, 3 * MEBIBYTE - 100, 300 * MEBIBYTE + 1):
            file.seek(offset)
            file.write(os.urandom(70001))
    image = cluster.run_json("image", "import", source, "odd")
    assert image["size_bytes"] == source.stat().st_size
    assert "odd" in list_names(cluster, "image", "list")
    assert not [name for name in list_names(cluster, "disk", "list") if name.startswith("import")]
    assert "already exists" in get_error(cluster, "image", "import", source, "odd")

    output = tmp_path / "output.raw"
    output.write_bytes(b"\xff" * MEBIBYTE)
    cluster.run("disk", "export", "odd", output)
    run_program("cmp", source, output)
    assert output.stat().st_blocks * 512 < MEBIBYTE
    run_program("bash", "-o", "pipefail", "-c", '"$0" disk export odd - | cmp - "$1"', BINARY,
                source, env=cluster.environment, cwd=tmp_path)
    assert not (tmp_path / "-").exists()


@pytest.mark.parametrize("image_format", ["qcow2", "vmdk"])
def test_import_converts_other_formats(cluster, tmp_path, image_format):
    contents = os.urandom(MEBIBYTE) + bytes(3 * MEBIBYTE) + os.urandom(MEBIBYTE)
    (tmp_path / "source").write_bytes(contents)
    run_program("qemu-img", "convert", "-O", image_format, tmp_path / "source", tmp_path / "image")
    command = ("image", "import", tmp_path / "image", "--format", image_format)
    cluster.run(*command, image_format)
    assert read_export(get_address(cluster), image_format) == contents
    os.truncate(tmp_path / "image", MEBIBYTE)
    assert "truncated" in get_error(cluster, *command, "partial")


def test_import_and_export_name_what_is_wrong_with_a_file(cluster, tmp_path):
    (tmp_path / "empty").touch()
    (tmp_path / "raw").write_bytes(b"x" * BLOCK_SIZE)
    for arguments, expected_message in [((tmp_path / "absent",), "No such file"),
                                        ((tmp_path / "empty",), "is empty"),
                                        ((tmp_path,), "not a file"),
                                        ((tmp_path / "raw", "--format", "qcow2"), "format=qcow2")]:
        assert expected_message in get_error(cluster, "image", "import", *arguments, "invalid")
    create_written_disk(cluster, "exported")
    assert "not a regular file" in get_error(cluster, "disk", "export", "exported", tmp_path)
    assert "is raw" in get_error(cluster, "disk", "export", "exported", tmp_path / "a.qcow2")
    assert "standard output" in get_error(cluster, "disk", "export", "exported", "-", "--json")
    assert "5" in get_error(cluster, "disk", "export", "exported@6", tmp_path / "raw")
    assert (tmp_path / "raw").read_bytes() == b"x" * BLOCK_SIZE
    assert len(list(tmp_path.iterdir())) == 2


def test_every_point_can_be_exported_cloned_and_kept_as_an_image(cluster, tmp_path):
    states = create_written_disk(cluster, "points")
    time = cluster.read_log("points")[2]["time"]
    for point, sequence in [("0", 0), ("2", 2), (time, 3), (time.replace("T", " "), 3)]:
        result = cluster.run_json("disk", "export", f"points@{point}", tmp_path / "state")
        assert result["sequence"] == sequence
        assert (tmp_path / "state").read_bytes() == states[sequence]
    cluster.run("disk", "restore", "points", "--time", time, "--as", "points-3")
    cluster.run("image", "create", "points-4", "--from", "points@4")
    cluster.run("disk", "create", "points-clone", "--from", "points-4")
    assert "image delete" in get_error(cluster, "disk", "delete", "points-4")
    assert "disk delete" in get_error(cluster, "image", "delete", "points")
    cluster.run("image", "delete", "points-4")
    assert read_export(get_address(cluster), "points-3") == states[3]
    assert read_export(get_address(cluster), "points-clone") == states[4]
    for point in (("--sequence", 6), ("--time", "1h ago"), ("--time", "2200-01-01T00:00:00Z")):
        assert get_error(cluster, "disk", "restore", "points", *point, "--as", "never")
    assert "never" not in list_names(cluster, "disk", "list")


def test_restore_in_place_needs_force_and_can_be_undone(cluster):
    states = create_written_disk(cluster, "rewound")
    restore = ("disk", "restore", "rewound", "--in-place", "--sequence")
    with NbdClient(get_address(cluster), "rewound") as writer:
        writer.call(TRIM, 0, BLOCK_SIZE)
        assert "--force" in get_error(cluster, *restore, 2)
        assert cluster.run_json(*restore, 2, "--force")["last_sequence"] == 7
    assert read_export(get_address(cluster), "rewound") == states[2]
    cluster.run(*restore, 6, "--force")
    assert read_export(get_address(cluster), "rewound") == states[5]
    operations = [entry["op"] for entry in cluster.read_log("rewound")]
    assert operations == ["write"] * 5 + ["trim", "restore", "restore"]


def test_restore_many_checks_its_list_first_and_reports_each_restore(cluster, tmp_path):
    states = create_written_disk(cluster, "many")
    list_path = tmp_path / "points.txt"
    for bad_line in ["many@2", "many-2=many", "many-1=many@3", "bad name=many@2", "x=many@noon"]:
        list_path.write_text(f"many-1=many@1\n{bad_line}\n")
        assert "line 2 " in get_error(cluster, "disk", "restore-many", list_path)
    assert "many-1" not in list_names(cluster, "disk", "list")

    list_path.write_text("\ufeff# VM\r\nmany-1 = many@1\r\n\r\n many@2 \r\nmany-4=many@4 # x\r\n")
    result = cluster.run("disk", "restore-many", list_path, "--in-place", "--json")
    outcomes = {line["name"]: line for line in map(json.loads, result.stdout.splitlines())}
    assert outcomes["many"] == {"name": "many", "last_sequence": 6, "undo": "many@5"}
    for name, sequence in [("many-1", 1), ("many", 2), ("many-4", 4)]:
        assert read_export(get_address(cluster), name) == states[sequence]


def test_restore_many_restores_all_lines_or_none_and_prints_how_to_undo(cluster, tmp_path):
    for name in ("vm-root", "vm-data", "vm-deleted", "vm-attached"):
        states = create_written_disk(cluster, name)
    cluster.run("disk", "delete", "vm-deleted")
    cluster.run("image", "create", "vm-image", "--from", "vm-root")
    list_path = tmp_path / "points.txt"
    with NbdClient(get_address(cluster), "vm-attached") as writer:
        writer.write(0, b"x")
        for bad_line, expected_message in [
                ("vm-dat@1", "vm-dat"), ("vm-data@6", "0 to 5"), ("vm-data@1h ago", "outside"),
                ("vm-deleted@1", "is deleted"), ("vm-image@0", "is an image"),
                ("vm-image=vm-data@1", "already exists"), ("vm-attached@1", "--force")]:
            list_path.write_text(f"vm-root@1\n{bad_line}\n")
            message = get_error(cluster, "disk", "restore-many", list_path, "--in-place")
            assert expected_message in message.partition("line 2 ")[2]
    assert cluster.get_disk_info("vm-root")["last_sequence"] == 5

    list_path.write_text("vm-root@1\nvm-data@2\n")
    output = cluster.run("disk", "restore-many", list_path, "--in-place").stdout
    assert read_export(get_address(cluster), "vm-data") == states[2]
    run_program("sh", "-c", f"{BINARY.parent}/" + output.partition("To undo:\n")[2],
                env=cluster.environment)
    for name in ("vm-root", "vm-data"):
        assert read_export(get_address(cluster), name) == states[5]


def test_delete_and_replay_need_force_under_a_writer(cluster):
    create_written_disk(cluster, "in-use")
    replay = ("replay", "in-use", "--onto", "in-use", "--from-sequence", 1, "--to-sequence", 2)
    for command in (replay, ("delete", "in-use")):
        with NbdClient(get_address(cluster), "in-use") as writer:
            writer.write(0, b"x")
            assert "--force" in get_error(cluster, "disk", *command)
            writer.write(0, b"y")
            cluster.run("disk", *command, "--force")
            with pytest.raises((NbdError, ConnectionError)):
                writer.write(0, b"z")


def test_json_errors_have_a_code(cluster):
    cluster.create_disk("taken", MEBIBYTE)
    for arguments, expected_code in [(("info", "absent"), "not_found"),
                                     (("create", "taken", "--size", "1M"), "already_exists"),
                                     (("create", "a", "--size", "1Q"), "invalid_argument"),
                                     (("create", "a", "--from", "taken@9"), "out_of_range"),
                                     (("list", "--cluster", "absent"), "failed_precondition")]:
        result = cluster.run("disk", *arguments, "--json", check=False)
        error = json.loads(result.stderr)
        assert result.returncode != 0 and not result.stdout
        assert error["code"] == expected_code and error["error"]


@pytest.mark.parametrize("kind", ["disk", "image"])
def test_every_deleted_disk_or_image_of_one_name_can_be_recovered(cluster, tmp_path, kind):
    name = f"reused-{kind}"
    states = create_written_disk(cluster, f"{name}-source")
    ids = []
    for sequence in (1, 2, 3):
        ids.append(cluster.run_json(kind, "create", name, "--from",
                                    f"{name}-source@{sequence}")["id"])
        cluster.run(kind, "delete", name)
    assert f"{name}:{ids[0]}" in cluster.run(kind, "list", "--deleted").stdout.split()
    cluster.run("disk", "export", f"{name}:{ids[1]}", tmp_path / "export")
    assert (tmp_path / "export").read_bytes() == states[2]
    other_kind = "image" if kind == "disk" else "disk"
    assert f"{kind} purge" in get_error(cluster, other_kind, "purge", name, "--yes")
    cluster.run(kind, "purge", f"{name}:{ids[1]}", "--yes")
    cluster.run(kind, "undelete", f"{name}:{ids[0]}")
    assert read_export(get_address(cluster), name) == states[1]
    deleted = cluster.run_json(kind, "list", "--deleted")
    assert [entry["id"] for entry in deleted if entry["name"] == name] == ids[2:]


def test_export_finds_every_block_between_huge_holes(cluster, tmp_path):
    """One allocation request covers request_length, and the requests of a hole are concurrent."""
    size_bytes, request_length = 8 << 40, (4 << 30) - MEBIBYTE
    offsets = [request_length, 3 * request_length - 1, 5 << 40, (5 << 40) + (9 << 30),
               size_bytes - 1]
    cluster.create_disk("huge", size_bytes)
    with NbdClient(get_address(cluster), "huge") as client:
        for offset in offsets:
            client.write(offset, b"x")
    cluster.run("disk", "export", "huge", tmp_path / "huge")
    with open(tmp_path / "huge", "rb") as file:
        assert [os.pread(file.fileno(), 1, offset) for offset in offsets] == [b"x"] * len(offsets)
        assert file.seek(0, os.SEEK_END) == size_bytes
    assert (tmp_path / "huge").stat().st_blocks * 512 < MEBIBYTE
    (tmp_path / "huge").unlink()


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGINT, signal.SIGTERM])
def test_signal_during_export_leaves_no_file(cluster, tmp_path, signal_number):
    """The export of 1 PiB takes 262,000 requests, so the signal arrives long before its end."""
    name = f"interrupted-{signal_number.name}"
    cluster.create_disk(name, 1 << 50)
    export = cluster.spawn(name, "disk", "export", name, tmp_path / "output",
                           command_prefix=DEFAULT_SIGNALS_PREFIX)
    wait_until(lambda: list(tmp_path.iterdir()), "the partial file exists")
    export.send_signal(signal_number)
    assert export.wait(TIMEOUT) == -signal_number
    assert not list(tmp_path.iterdir())


def test_fragmented_disk_survives_export_and_import(cluster, tmp_path):
    """Its extents fill several windows of a copy, and some gaps are short enough to be copied."""
    size_bytes = 300 * MEBIBYTE + 700
    cluster.create_disk("fragmented", size_bytes)
    offsets = [*range(0, size_bytes - 512, 7 * BLOCK_SIZE + 512), size_bytes - 512]
    offsets += random.Random(1).sample(range(0, size_bytes - 512, 512), 500)
    expected = bytearray(size_bytes)
    with NbdClient(get_address(cluster), "fragmented") as client:
        for start in range(0, len(offsets), 64):
            for offset in offsets[start:start + 64]:
                data = (offset + 1).to_bytes(8, "big") * 64
                expected[offset:offset + 512] = data
                client.send_request(WRITE, offset, 512, data)
            for _ in offsets[start:start + 64]:
                client.receive_reply()
    cluster.run("disk", "export", "fragmented", tmp_path / "export")
    cluster.run("image", "import", tmp_path / "export", "fragmented-image", "--format", "raw")
    (tmp_path / "export").unlink()
    is_equal = read_export(get_address(cluster), "fragmented-image") == expected
    assert is_equal  # A failed comparison of the bytes would print 300 MiB.


def test_log_diff_and_replay_agree_on_a_range(cluster):
    states = create_written_disk(cluster, "source")
    range_options = ("--from-sequence", 2, "--to-sequence", 4)
    lines = cluster.run("disk", "log", "source", *range_options).stdout.splitlines()
    entries = [(entry["sequence"], entry["offset"]) for entry in map(json.loads, lines)]
    assert entries == [(number, number * BLOCK_SIZE) for number in (2, 3, 4)]
    assert cluster.run_json("disk", "diff", "source", *range_options) == [
        {"offset": 3 * BLOCK_SIZE, "length": 2 * BLOCK_SIZE}]
    assert get_error(cluster, "disk", "diff", "source", "--from-sequence", 0, "--to-sequence", 6)

    cluster.run("disk", "create", "target", "--from", "source@1")
    result = cluster.run_json("disk", "replay", "source", "--onto", "target", *range_options)
    assert result["last_sequence"] == 3
    assert read_export(get_address(cluster), "target") == states[4]


def test_long_log_is_gapless_across_pages(cluster):
    entry_count = 70000
    cluster.create_disk("long", MEBIBYTE)
    with NbdClient(get_address(cluster), "long") as client:
        for _ in range(entry_count // 500):
            for _ in range(500):
                client.send_request(TRIM, 0, BLOCK_SIZE)
            for _ in range(500):
                client.receive_reply()
    sequences = [entry["sequence"] for entry in cluster.read_log("long")]
    assert sequences == list(range(1, entry_count + 1))


def test_timeline_finds_the_start_of_an_encryption_burst(cluster):
    cluster.create_disk("attacked", 16 * MEBIBYTE)
    assert cluster.run_json("disk", "timeline", "attacked") == []
    with NbdClient(get_address(cluster), "attacked") as client:
        for index in range(50):
            client.write(index * BLOCK_SIZE, (b"invoice %07d\n" % index) * 256)
        assert "!" not in cluster.run("disk", "timeline", "attacked").stdout
        for index in range(100):
            client.write(index * 16 * BLOCK_SIZE, random.randbytes(16 * BLOCK_SIZE))
    buckets = cluster.run_json("disk", "timeline", "attacked")
    assert sum(bucket["entry_count"] for bucket in buckets) == 150
    burst = next(bucket for bucket in buckets if bucket["incompressible_burst"])["bursts"][0]
    assert (burst["first_sequence"], burst["restore_sequence"]) == (51, 0)
    assert "--sequence 0 " in cluster.run("disk", "timeline", "attacked").stdout


def test_settings_size_and_owner_can_change(cluster):
    states = create_written_disk(cluster, "changed")
    cluster.run("disk", "set", "changed", "--retention", "7d", "--max-iops", 5000,
                "--max-bandwidth", "100M")
    cluster.run("disk", "resize", "changed", "--size", "2MiB")
    assert get_error(cluster, "disk", "resize", "changed", "--size", "1M")
    assert "9" in get_error(cluster, "disk", "move", "changed", "--to", 9)
    cluster.run("disk", "move", "changed", "--to", 4)
    assert read_export(get_address(cluster), "changed") == states[5] + bytes(MEBIBYTE)
    expected = {"retention_seconds": 7 * 86400, "max_iops": 5000, "size_bytes": 2 * MEBIBYTE,
                "max_bytes_per_second": 100 * MEBIBYTE, "last_sequence": 6, "owner": 4,
                "live_bytes": 5 * BLOCK_SIZE,
                "nbd_uri": f"nbd://{cluster.nodes[4].address}/changed"}
    with NbdClient(cluster.nodes[4].address, "changed"):
        info = cluster.get_disk_info("changed")
    assert {key: info[key] for key in expected} == expected
    assert cluster.run("disk", "info", "changed").stdout.split()[:2] == ["disk", "changed"]


def test_deleted_disk_can_be_undeleted_until_it_is_purged(cluster):
    states = create_written_disk(cluster, "former")
    assert get_error(cluster, "disk", "purge", "former", "--yes")
    cluster.run("disk", "delete", "former")
    assert "former" not in list_names(cluster, "disk", "list")
    assert "former" in list_names(cluster, "disk", "list", "--deleted")
    cluster.run("disk", "undelete", "former")
    assert read_export(get_address(cluster), "former") == states[5]
    cluster.run("disk", "delete", "former")
    cluster.run("disk", "purge", "former", "--yes")
    assert "former" in get_error(cluster, "disk", "undelete", "former")

    changes = [(record["change"].split()[0], record["result"] == "ok")
               for record in cluster.run_json("cluster", "audit") if "former" in record["change"]]
    assert changes == [("create_disks", True), ("purge_disk:", False), ("delete_disks", True),
                       ("undelete_disk:", True), ("delete_disks", True), ("purge_disk:", True),
                       ("undelete_disk:", False)]
