"""History and checkpoints that only a learner has."""

import fcntl
import os
import shutil
import signal
import subprocess
import time

import pytest

from harness import BINARY, wait_until
from test_log_identity import append_entries, read_request_ids
from test_salvage import flip_bit

VOTERS = ["replica-0", "replica-1", "replica-2"]
LEARNER = "replica-3"


@pytest.mark.parametrize("is_loading", [False, True])
def test_removal_waits_until_the_voters_have_the_learners_history(start_cluster, is_loading):
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--enable-faults",
                            "--set", "log.always_compress=true", "--set", "log.segment_bytes=65536",
                            "--set", "storage.checkpoint_interval_bytes=1048576")
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    request_ids = append_entries(cluster, "entry", 8000)
    wait_until(lambda: all(
        status["checkpoint_index"] > 0 and status["commit_position"] == len(request_ids)
        for status in map(cluster.get_node_status, VOTERS + [LEARNER])))
    cluster.stop()
    for name in VOTERS:
        min((cluster.get_data_directory(name) / "history").glob("*.segment")).unlink()
    for name in VOTERS + ["proxy-0"]:
        cluster.start_node(name)
    cluster.wait_until_ready(*VOTERS, "proxy-0")
    wait_until(lambda: f"{LEARNER} may have; start" in cluster.get_node_status(VOTERS[0])["reason"])

    # The learner answers the command, but not the voters.
    cluster.run_with_config("fault", "partition", ",".join(VOTERS), LEARNER, check=False)
    # A lease blocks the learner's open() of the file. Its holder gets SIGIO.
    signal.signal(signal.SIGIO, lambda *_: None)
    with open(cluster.get_data_directory(LEARNER) / "wal/manifest", "rb") as manifest:
        if is_loading:
            fcntl.fcntl(manifest, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        cluster.start_node(LEARNER)
        if is_loading:
            wait_until(lambda: "starting" in cluster.get_status()[LEARNER]["reason"])
        else:
            cluster.get_node_status(LEARNER)
        removal = subprocess.Popen(
            [BINARY, "member", "remove", "--config", cluster.config_path, LEARNER],
            stderr=subprocess.PIPE, text=True)
        time.sleep(2 if is_loading else 0)  # The command first finds the learner loading.
    with removal:
        assert any(f"it lacks log entries that {LEARNER} may have" in line
                   for line in removal.stderr)
        cluster.inject_fault("heal")
        errors = removal.stderr.read()
        assert removal.wait() == 0, errors
    assert read_request_ids(cluster) == request_ids


def test_removal_waits_for_a_learner_that_copies_what_the_voters_have_trimmed(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", "log.retention_bytes=77777777",
                            "--set", "log.segment_bytes=65536", "--set", "wal.catch_up_bytes=0",
                            "--set", "log.backfill_bytes_per_second=65536",
                            "--set", "storage.checkpoint_interval_bytes=65536",
                            "--set", "protocol.log_memory_bytes=65536")
    for _ in range(2):
        cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    client = cluster.connect_client()
    for number in range(80):
        client.execute_command("LOG.APPEND", f"entry-{number}", os.urandom(4000))
    wait_until(lambda: cluster.get_node_status("replica-1")["commit_position"] == 80 and
               cluster.get_metric("replica-1", "history_missing_entries") == 0)

    # Only the voter gets a low limit.
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace("77777777", "8000"))
    for name in ("replica-2", "replica-0"):
        cluster.stop_node(name)
    cluster.start_node("replica-0")
    wait_until(lambda: cluster.get_metric("replica-0", "history_first_position") > 40)
    cluster.config_path.write_text(config)
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    cluster.start_node("replica-2")
    wait_until(lambda: cluster.get_node_status("replica-2").get("commit_position", 0) > 0)
    cluster.run_with_config("member", "remove", "replica-1")
    assert cluster.get_metric("replica-2", "history_missing_entries") == 0
    assert cluster.get_metric("replica-2", "history_first_position") == 1


@pytest.mark.release_only
def test_learner_with_a_gap_blocks_no_removal_while_a_voter_has_the_history(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, "--enable-faults",
                            "--set", "log.always_compress=true", "--set", "log.segment_bytes=65536",
                            "--set", "storage.checkpoint_interval_bytes=65536")
    for _ in range(2):
        cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    append_entries(cluster, "first", 1)
    wait_until(lambda: cluster.get_node_status("replica-2")["commit_position"] == 1)
    # A start regenerates the segments after its checkpoint.
    first_index = cluster.get_node_status("replica-2")["applied_index"]
    append_entries(cluster, "entry", 2000)
    wait_until(lambda: cluster.get_node_status("replica-2")["checkpoint_index"] >= first_index)
    cluster.stop_node("replica-2")
    min((cluster.get_data_directory("replica-2") / "history").glob("*.segment")).unlink()
    # The learner answers the command, but reaches no source.
    cluster.run_with_config("fault", "partition", "replica-0,replica-1", "replica-2", check=False)
    cluster.start_node("replica-2")
    wait_until(lambda: "history_gap" in cluster.get_node_status("replica-2"))
    cluster.run_with_config("member", "remove", "replica-1")
    cluster.inject_fault("heal")
    wait_until(lambda: cluster.get_metric("replica-2", "history_missing_entries") == 0)
    assert cluster.get_metric("replica-2", "history_first_position") == 1


def test_removal_waits_for_the_repair_of_an_unread_corrupt_block(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, "--set", "log.always_compress=true",
                            "--set", "log.segment_bytes=65536")
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    request_ids = append_entries(cluster, "entry", 2000)
    wait_until(lambda: cluster.get_metric("replica-0", "history_segments") > 1 and
               cluster.get_node_status("replica-1")["commit_position"] == len(request_ids))
    cluster.wait_until_ready()
    flip_bit(min((cluster.get_data_directory("replica-0") / "history").glob("*.segment")), 100)
    cluster.run_with_config("member", "remove", "replica-1")
    assert read_request_ids(cluster) == request_ids


def test_removal_leaves_no_write_only_in_a_corrupt_block_of_the_wal(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    request_ids = append_entries(cluster, "corrupt", 1) + append_entries(cluster, "entry", 200)
    cluster.wait_until_ready()
    segment = min((cluster.get_data_directory("replica-0") / "wal").glob("segment-*"))
    flip_bit(segment, segment.read_bytes().index(b"x" * 20))
    cluster.run_with_config("member", "remove", "replica-1")
    cluster.stop_node("replica-0")
    cluster.start_node("replica-0")
    cluster.wait_until_ready("replica-0", "proxy-0")
    assert read_request_ids(cluster) == request_ids


@pytest.mark.parametrize("voter_count", [1, 3])
def test_voters_replace_damaged_checkpoints_with_a_learners(start_cluster, voter_count):
    cluster = start_cluster("--replicas", voter_count, "--proxies", 1,
                            "--set", "log.retention_bytes=8000",
                            "--set", "storage.checkpoint_interval_bytes=65536")
    voters = cluster.list_node_names("replicas")
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    request_ids = append_entries(cluster, "entry", 4000)
    wait_until(lambda: all(cluster.get_metric(name, "history_first_position") > 1 and
                           cluster.get_node_status(name)["commit_position"] == len(request_ids)
                           for name in cluster.list_node_names("replicas")))
    for name in voters:
        cluster.stop_node(name)
    for name in voters:
        for path in (cluster.get_data_directory(name) / "checkpoint").glob("dedup-*"):
            path.unlink()
        cluster.start_node(name)
    cluster.wait_until_ready()
    reply = cluster.connect_client().execute_command("LOG.APPEND", request_ids[0], "x" * 200)
    assert reply[0] == 1
