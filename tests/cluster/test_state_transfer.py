"""A replica that lost or damaged its checkpoint gets one from its peers."""

import shutil

from harness import wait_until
from traffic import RetryingTraffic

SMALL_LOG = ("--proxies", 2, "--set", "protocol.log_memory_bytes=262144",
             "--set", "storage.checkpoint_interval_bytes=131072")


def append_entries(cluster, count):
    pipeline = cluster.connect_client().pipeline(transaction=False)
    for number in range(count):
        pipeline.execute_command("LOG.APPEND", f"entry-{number}", "payload")
    return pipeline.execute()


def make_leader(cluster, name):
    def has_taken_over():
        cluster.run_with_config("transfer-leader", name, check=False)
        return cluster.wait_for_leader() == name

    wait_until(has_taken_over)


def test_empty_replica_resumes_its_transfer_after_a_kill(start_cluster):
    cluster = start_cluster(*SMALL_LOG, "--set", "transfer.bytes_per_second=524288")
    replies = append_entries(cluster, 50_000)
    name = cluster.list_followers()[0]
    directory = cluster.get_data_directory(name)
    cluster.kill_nodes(name)
    shutil.rmtree(directory)
    cluster.start_node(name)
    wait_until(lambda: "fetching checkpoint" in cluster.run_with_config("status").stdout)
    wait_until(lambda: any(directory.glob("staging/transfer/*")))
    cluster.kill_nodes(name)
    cluster.start_node(name)
    cluster.wait_until_ready(name)

    make_leader(cluster, name)
    assert append_entries(cluster, 50_000) == replies


def test_replacing_every_disk_in_turn_keeps_the_log(start_cluster):
    # The rate limit makes the copy of the log end long after that of the checkpoint.
    cluster = start_cluster(*SMALL_LOG, "--replicas", 3,
                            "--set", "log.backfill_bytes_per_second=65536")
    replies = append_entries(cluster, 15_000)
    for name in cluster.list_node_names("replicas"):
        cluster.kill_nodes(name)
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)
        cluster.wait_until_ready()
    client = cluster.connect_client()
    entries = []
    while page := client.execute_command("LOG.READ", len(entries) + 1, 1000):
        entries += page
    assert [reply for _, _, reply in entries] == replies


def test_damaged_files_are_repaired_under_load(start_cluster):
    cluster = start_cluster(*SMALL_LOG, "--set", "scrub.interval_ms=100")
    replies = append_entries(cluster, 20_000)
    name = cluster.list_followers()[0]
    pid = cluster.get_pid(name)
    checkpoint_directory = cluster.get_data_directory(name) / "checkpoint"
    damage = b"damaged by the test"

    def is_checkpoint_complete():
        return (cluster.get_node_status(name)["commit_position"] == len(replies)
                and cluster.get_metric(name, "checkpoints_pending") == 0
                and not any(checkpoint_directory.glob("dedup-*.tmp")))

    def list_damaged_files():
        try:
            return [path for path in checkpoint_directory.glob("dedup-*")
                    if damage in path.read_bytes()]
        except FileNotFoundError:
            return list_damaged_files()

    # A run that is still being written would overwrite the damage, and a merge would be past it.
    wait_until(is_checkpoint_complete)
    for path in checkpoint_directory.glob("dedup-*"):
        try:
            with path.open("r+b") as file:
                file.seek(100)
                file.write(damage)
        except FileNotFoundError:
            pass  # A merge has replaced it.
    with RetryingTraffic(cluster) as traffic:
        wait_until(lambda: not list_damaged_files())
        wait_until(lambda: "checkpoint_file_damaged" in cluster.read_log(name))
        make_leader(cluster, name)
        traffic.wait_for_replies()
    traffic.check_replies()
    assert append_entries(cluster, 20_000) == replies
    assert cluster.get_pid(name) == pid
