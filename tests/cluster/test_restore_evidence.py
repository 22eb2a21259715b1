"""`restore`, `export` and `backup` use all that their sources have, and claim no more."""

import concurrent.futures
import os
import shutil
import signal
import subprocess
import threading
import time

import pytest
import redis

from harness import BINARY, run_cidrel, wait_until
from test_admin_waits import STABLE_LEADER
from test_backup import ACCEPT_UNCONFIRMED, find_source_end, restore_replicas
from test_membership import set_voters, start_with_learners
from test_restore_sources import FREQUENT_CHECKPOINTS, SINGLE_NODE, create_target, send_credits
from test_restore_unconfirmed import DEBIT, get_refusal

pytestmark = pytest.mark.release_only

THREE_REPLICAS = ("--replicas", 3, "--proxies", 1)


def wait_for_position(cluster, name, position):
    wait_until(lambda: cluster.get_node_status(name)["commit_position"] == position)


def test_founder_of_a_grown_cluster_does_not_confirm_its_whole_log(start_cluster):
    source = start_cluster(*SINGLE_NODE, *STABLE_LEADER, "--set=proxy.request_timeout_ms=1000")
    for _ in range(2):
        source.run_with_directory("add-replica")
    set_voters(source, 0, 1, 2)
    assert source.wait_for_leader() == "replica-0"
    send_credits(source, 1, 10)
    wait_for_position(source, "replica-0", 10)
    source.kill_nodes("replica-1", "replica-2")
    with pytest.raises(redis.RedisError):
        source.connect_client().execute_command(*DEBIT)
    source.stop()
    refusal = get_refusal(create_target(start_cluster, source), "--position", 11,
                          "--from", source.get_data_directory("replica-0"))
    assert "positions 11 to 11 are unconfirmed" in refusal.stderr


def test_directory_with_a_gap_is_incomplete(start_cluster):
    source = start_cluster(*THREE_REPLICAS, "--enable-faults",
                           "--set=protocol.log_memory_bytes=65536")
    send_credits(source, 1, 10)
    leader, (returning, failing) = source.wait_for_leader(), source.list_followers()
    wait_for_position(source, returning, 10)
    source.kill_nodes(returning)  # A shutdown record could make it wait for `failing`.
    client = source.connect_client()
    for number in range(600):
        client.execute_command("LOG.APPEND", number, os.urandom(60_000))
    source.stop_node(failing)
    source.run_with_config("fault", "network", leader, returning, "--delay-us", 150_000,
                           check=False)
    source.start_node(returning)

    def commit_debit():
        try:
            return client.execute_command(*DEBIT)
        except redis.ResponseError:
            return None

    position = wait_until(commit_debit)[0]
    source.kill_nodes(returning, leader)
    target = create_target(start_cluster, source)
    arguments = ("--from", source.get_data_directory(returning))
    # The directory has the debit only if the replica has filled its gap in time.
    if (end := find_source_end(target, *arguments)) < position:
        assert "has a gap" in get_refusal(target, *arguments, "--position", end).stderr
    else:
        assert end == position


def test_directory_that_its_archive_has_overtaken_is_incomplete(start_cluster, tmp_path):
    source = start_cluster(*THREE_REPLICAS, f"--set=log.archive_dir={tmp_path}",
                           f"--set=log.segment_bytes={1 << 20}")
    send_credits(source, 1, 10)
    wait_for_position(source, "replica-2", 10)
    directory = source.get_data_directory("replica-2")
    wait_until((directory / "history/archive-directory").exists)
    source.stop_node("replica-2")
    client = source.connect_client()
    for number in range(100):
        client.execute_command("LOG.APPEND", number, os.urandom(60_000))
    wait_until(lambda: len(list(tmp_path.rglob("*.segment"))) > 2)
    source.stop()
    target = create_target(start_cluster, source)
    arguments = ("--from", directory, "--position", 10)
    assert f"the archive {tmp_path} has its log" in get_refusal(target, *arguments).stderr
    (directory / "history/archive-directory").write_bytes(bytes(len(str(tmp_path))))
    assert f"the archive {tmp_path} has its log" in get_refusal(target, *arguments).stderr
    restore_replicas(target, *arguments, ACCEPT_UNCONFIRMED)


def test_backup_supplies_the_entries_that_have_expired_in_the_archive(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS, f"--set=log.archive_dir={archive}",
                           "--set=log.archive_expires=true")
    send_credits(source, 1, 3000)
    wait_until(lambda: len(list(archive.rglob("*.segment"))) > 2)
    source.run_with_config("backup", "--to", tmp_path / "backup")
    source.stop()
    min(archive.rglob("*.segment")).unlink()
    run_cidrel("export", "--from", tmp_path / "backup", "--archive-of", source.config_path,
               "--position", 1, "--to", tmp_path / "export")


def test_backup_omits_a_lost_first_entry(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE, *FREQUENT_CHECKPOINTS, "--set=log.always_compress=true")
    send_credits(source, 1, 3000)
    history = source.get_data_directory("replica-0") / "history"
    wait_until(lambda: len(list(history.glob("*.segment"))) > 2)
    source.stop()
    min(history.glob("*.segment")).unlink()
    source.start()
    source.run_with_config("backup", "--to", tmp_path / "backup", "--log-from", 2500)
    run_cidrel("verify", tmp_path / "backup")


def test_backups_succeed_during_handovers(start_cluster, tmp_path):
    cluster = start_cluster(*THREE_REPLICAS, *FREQUENT_CHECKPOINTS)
    send_credits(cluster, 1, 500)
    is_finished = threading.Event()

    def repeat_handovers():
        while not is_finished.is_set():
            cluster.run_with_config("transfer-leader", check=False)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        handovers = executor.submit(repeat_handovers)
        try:
            for _ in range(100):
                cluster.run_with_config("backup", "--to", tmp_path / "backup")
                shutil.rmtree(tmp_path / "backup")
        finally:
            is_finished.set()
        handovers.result()


def test_backup_follows_a_change_of_voters(start_cluster, tmp_path):
    cluster = start_with_learners(start_cluster, 4)
    send_credits(cluster, 1, 10)
    # The backup waits 1.2 s for this learner, with the voters' lists of members.
    cluster.signal_node("replica-6", signal.SIGSTOP)
    arguments = [BINARY, "backup", "--to", tmp_path / "backup", "--config", cluster.config_path]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as backup:
        time.sleep(0.6)
        backup.send_signal(signal.SIGSTOP)
        try:
            cluster.kill_nodes("replica-6")
            set_voters(cluster, 3, 4, 5)
        finally:
            backup.send_signal(signal.SIGCONT)
        assert "through position 10" in backup.stdout.read()
