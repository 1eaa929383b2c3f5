"""What repeated data costs in the block store."""

import random
from concurrent.futures import ThreadPoolExecutor

from local_cluster import MEBIBYTE, format_uri, run_program
from nbd_client import NbdClient, read_export

DATA_SIZE = 1024 * MEBIBYTE
DISK_COUNT = 10


def test_ten_equal_disks_store_three_copies_and_clones_store_none(start_cluster):
    cluster = start_cluster("--no-erasure-coding")
    data_path = cluster.scratch_directory / "data.img"
    generator = random.Random(1)
    with open(data_path, "wb") as data_file:
        for _ in range(DATA_SIZE // MEBIBYTE):
            data_file.write(generator.randbytes(MEBIBYTE))
    for index in range(DISK_COUNT):
        cluster.create_disk(f"disk{index}", DATA_SIZE)
        run_program("nbdcopy", data_path,
                    format_uri(cluster.nodes[1 + index % 5].address, f"disk{index}"))
    cluster.wait_until_folded()
    cluster.wait_until_healthy()
    status = cluster.get_status()
    assert status["logical_bytes"] == DISK_COUNT * DATA_SIZE
    # History and map take at most 300 bytes per written block and copy.
    max_metadata_size = 3 * DISK_COUNT * (DATA_SIZE // 4096) * 300
    assert 3 * DATA_SIZE <= status["stored_bytes"] <= 3 * DATA_SIZE + max_metadata_size

    cluster.run("image", "create", "golden", "--from", "disk0")
    stored_size = cluster.get_status()["stored_bytes"]
    for index in range(DISK_COUNT):
        cluster.run("disk", "create", f"clone{index}", "--from", "golden")
    assert cluster.get_status()["stored_bytes"] - stored_size < DATA_SIZE // 100
    for name in ["disk9", "clone9"]:
        run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", data_path,
                    cluster.get_disk_info(name)["nbd_uri"])


def test_same_upgrade_on_64_disks_stores_little_more_than_on_one(start_cluster):
    cluster = start_cluster("--erasure-coding")
    generator = random.Random(2)

    def store_upgrade(names):
        """Writes one content to each disk, at an offset and in sizes of its own."""
        contents = b"".join(generator.randbytes(2048) + bytes(2048) for _ in range(8192))

        def write_disk(index):
            sizes = random.Random(index)
            with NbdClient(cluster.nodes[1 + index % 5].address, names[index]) as client:
                position = 0
                while position < len(contents):
                    size = 4096 * sizes.randrange(1, 64)
                    client.write(4096 * index + position, contents[position:position + size])
                    position += size

        for name in names:
            cluster.create_disk(name, len(contents) + MEBIBYTE)
        initial_bytes = cluster.get_status()["stored_bytes"]
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(write_disk, range(len(names))))
        cluster.wait_until_folded()
        cluster.run("cluster", "gc")
        return contents, cluster.get_status()["stored_bytes"] - initial_bytes

    _, single_bytes = store_upgrade(["single"])
    contents, fleet_bytes = store_upgrade([f"disk{index}" for index in range(64)])
    # Unshared hashes alone would add 1.6 times. The rest depends on the timing of the folds.
    assert fleet_bytes < 1.6 * single_bytes
    cluster.run("cluster", "down")
    cluster.nodes = {}
    cluster.start()
    assert read_export(cluster.nodes[1].address, "disk63")[63 * 4096:][:len(contents)] == contents
