"""A real Linux guest survives the death of its disk server, and is rewound."""

from guest import Guest, GuestFiles
from local_cluster import run_program

# Writes and syncs files until a line arrives on the console, and then ten more.
WRITE_FILES = (
    "mkdir /data; write_file() { index=$((index + 1)); "
    "dd if=/dev/urandom of=/data/$index bs=16k count=4 conv=fsync status=none; "
    "echo wrote=$index; }; "
    "until read -t 0.05; do write_file; done; for _ in $(seq 10); do write_file; done")
HASH_FILES = "echo 3 > /proc/sys/vm/drop_caches; sha256sum /data/*"
DESTROY_FILES = "for path in /data/*; do shred -n 1 $path; mv $path $path.locked; done; sync"


def test_guest_survives_failover_and_is_rewound(cluster):
    files = GuestFiles(cluster.scratch_directory)
    cluster.run("image", "import", files.root_image_path, "golden")
    cluster.run("disk", "create", "vm", "--from", "golden")
    gateway_path = cluster.start_gateway()

    with Guest(files, gateway_path, "vm") as guest:
        guest.finish_command()
        owner = cluster.get_owner("vm")
        guest.start_command(WRITE_FILES)
        guest.read_until("wrote=10")
        owner.kill()
        guest.run_command("stop")
        guest.run_command("sync")
        expected_hashes = guest.run_command(HASH_FILES)
        assert len(expected_hashes) >= 20
        info = cluster.get_disk_info("vm")
        assert info["owner"] != owner.id

        guest.run_command(DESTROY_FILES)
        destroyed_hashes = {line.split()[0] for line in guest.run_command(HASH_FILES)}
        assert not destroyed_hashes & {line.split()[0] for line in expected_hashes}
        guest.shut_down()

    cluster.run("disk", "restore", "vm", "--sequence", info["last_sequence"], "--in-place",
                "--force")
    with Guest(files, gateway_path, "vm") as guest:
        guest.finish_command()
        assert guest.run_command(HASH_FILES) == expected_hashes
        guest.shut_down()
    export_path = cluster.scratch_directory / "vm.img"
    cluster.run("disk", "export", "vm", export_path)
    run_program("/sbin/e2fsck", "-f", "-n", export_path)


def test_timeline_lists_each_burst_with_a_state_before_the_journal_deleted_files(cluster):
    files = GuestFiles(cluster.scratch_directory)
    cluster.run("image", "import", files.root_image_path, "golden")
    cluster.run("disk", "create", "vm", "--from", "golden")
    with Guest(files, cluster.start_gateway(), "vm") as guest:
        guest.finish_command()
        guest.run_command("dd if=/dev/urandom of=/video bs=1M count=16 conv=fsync; mkdir /data; "
                          "for index in $(seq 40); do seq 9999 > /data/$index; done; sync")
        # The files are older than the write-back delay when the attack begins. The journal then
        # commits their deletion, while their encrypted copies are only in the page cache.
        guest.run_command("sleep 36; for path in /data/*; do "
                          "dd if=/dev/urandom of=$path.locked bs=32k count=1; rm $path; done; "
                          "sync /data; sleep 2; sync")
        guest.shut_down()

    def count_original_files(sequence):
        path = cluster.scratch_directory / "state.raw"
        cluster.run("disk", "export", f"vm@{sequence}", path)
        run_program("/sbin/e2fsck", "-p", "-E", "journal_only", path)
        lines = run_program("/sbin/debugfs", "-R", "ls -p /data", path).stdout.split()
        return sum(line.split("/")[5].isdigit() for line in lines)

    *earlier_bursts, attack = [burst for row in cluster.run_json("disk", "timeline", "vm")
                               for burst in row.get("bursts", [])]
    assert earlier_bursts
    assert count_original_files(attack["first_sequence"] - 1) < 40
    assert count_original_files(attack["restore_sequence"]) == 40
