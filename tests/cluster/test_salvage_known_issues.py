"""Open bugs of `accept-loss` and `restore`. Each test raises KnownIssue at the bug's symptom.

A test whose trigger is a race is not strict. If its setup can lose the race, it has no `raises`.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time

import pytest

from harness import BINARY, wait_until
from resp_client import RespClient
from test_backup import restore_replicas
from test_given_up_ids import NO_CHECKPOINTS, find_replies, start_without_ids
from test_known_deployment_issues import KnownIssue
from test_restore_sources import SINGLE_NODE, create_target, send_credits, wait_for_archive
from test_salvage import (CREDIT_COUNT, SHAPE, SHORT_HISTORY, SMALL_CHECKPOINTS, accept_loss,
                          commit_and_stop, flip_bit, list_credits, start_nodes)

pytestmark = [pytest.mark.release_only, pytest.mark.slow]


def run_commands(cluster, commands):
    with RespClient(cluster.get_client_port()) as client:
        return client.call_pipeline(commands)


def get_stored_replies(cluster, commands):
    return run_commands(cluster, [("REQUEST.GET", command[1]) for command in commands])


@contextlib.contextmanager
def pause_accept_loss(cluster, condition):
    """Yields an `accept-loss` process that got SIGSTOP as soon as `condition()` was true."""
    with subprocess.Popen([BINARY, "accept-loss", "--confirm-data-loss",
                           "--config", cluster.config_path]) as process:
        try:
            deadline = time.monotonic() + 60
            while not condition():
                assert process.poll() is None, "accept-loss exited before `condition` was true"
                assert time.monotonic() < deadline, "`condition` was still false after 60 s"
                time.sleep(0.0002)
            process.send_signal(signal.SIGSTOP)
            yield process
        finally:
            process.kill()


def give_up_archived_ids(start_cluster, tmp_path):
    """Returns a stopped cluster with a complete archive, and the credits whose IDs it gave up."""
    archive_directory = tmp_path / "archive"
    cluster = start_cluster(*SINGLE_NODE, SMALL_CHECKPOINTS, "--set=log.retention_bytes=100000",
                            "--set=proxy.request_timeout_ms=30000",
                            f"--set=log.archive_dir={archive_directory}")
    credits = list_credits(CREDIT_COUNT)
    run_commands(cluster, credits)

    def append_and_check_trimming():
        run_commands(cluster, [("LOG.APPEND", os.urandom(8).hex(), os.urandom(20000))])
        return cluster.get_metric("replica-0", "history_first_position") > 1

    wait_until(append_and_check_trimming)
    cluster.stop()
    cluster.start(*NO_CHECKPOINTS)
    cluster.stop()
    shutil.move(archive_directory, tmp_path / "unmounted")
    start_without_ids(cluster, "replica-0")
    accept_loss(cluster)
    replies = get_stored_replies(cluster, credits)
    assert None in replies
    cluster.stop()
    shutil.copytree(tmp_path / "unmounted", archive_directory, dirs_exist_ok=True)
    return cluster, [command for command, reply in zip(credits, replies) if reply is None]


def parse_end_position(stderr):
    match = re.search(r"ends at position (\d+)", stderr)
    assert match, stderr
    return int(match[1])


@pytest.mark.xfail(strict=False, reason="peer_id_loss_count does not identify its plan")
def test_peer_with_a_withdrawn_id_loss_plan_does_not_stop_commits(start_cluster):
    cluster = start_cluster("--replicas", 5, "--proxies", 1, SMALL_CHECKPOINTS, SHORT_HISTORY,
                            "--set=proxy.request_timeout_ms=20000")
    replies = commit_and_stop(cluster, releases_log=True)
    cluster.start(*NO_CHECKPOINTS, "--set=proxy.request_timeout_ms=4000")
    # These logged retries make the source refuse the loss.
    assert run_commands(cluster, list_credits(CREDIT_COUNT)) == replies
    time.sleep(1)
    cluster.stop()
    replicas = cluster.list_node_names("replicas")
    intact_files = {path: path.read_bytes()
                    for path in cluster.directory.glob("data/*/checkpoint/dedup-*")}
    start_without_ids(cluster, *replicas)
    source = wait_until(lambda: re.search(
        r"checkpoint of (replica-\d)",
        cluster.run_with_config("accept-loss", check=False).stdout))[1]
    peer = next(name for name in reversed(replicas) if name != source)
    plan_path = cluster.get_data_directory(peer) / "id-loss-plan"
    with pause_accept_loss(cluster, plan_path.exists) as process:
        time.sleep(1)  # Simulates the source's check of a large checkpoint.
        cluster.kill_nodes(peer)
        process.send_signal(signal.SIGCONT)
        assert process.wait(timeout=120) == 1
    assert plan_path.exists()

    cluster.stop_node(source)
    for path, content in intact_files.items():
        path.write_bytes(content)
    cluster.start_node(source)
    cluster.stop()
    running_nodes = [name for name in cluster.list_node_names() if name != peer]
    for name in running_nodes:
        cluster.start_node(name)
    cluster.wait_until_ready(*running_nodes)
    cluster.kill_nodes(source)
    wait_until(lambda: isinstance(
        run_commands(cluster, [("LEDGER.CREDIT", "before", "account", 1)])[0], list))

    cluster.start_node(peer)
    cluster.get_node_status(peer)
    time.sleep(2)  # The peer's heartbeats must reach the other replicas.
    reply, = run_commands(cluster, [("LEDGER.CREDIT", "after", "account", 1)])
    if not isinstance(reply, list):
        raise KnownIssue(f"a write with 4 of 5 replicas running got {reply!r}")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="restore rebuilds the given-up IDs")
def test_restore_keeps_acknowledged_retries_of_given_up_ids(start_cluster, tmp_path):
    source, given_up_credits = give_up_archived_ids(start_cluster, tmp_path)
    source.start()
    # The debit succeeds only because the retries take effect again.
    commands = given_up_credits[:10] + [("LEDGER.DEBIT", "debit", "account", CREDIT_COUNT + 5)]
    acknowledged_replies = run_commands(source, commands)
    assert all(isinstance(reply, list) for reply in acknowledged_replies)
    data_directory = source.get_data_directory("replica-0")
    wait_until(lambda: any(b"debit" in path.read_bytes()
                           for path in data_directory.glob("wal/segment-*")))
    time.sleep(1)
    source.kill_nodes("replica-0")
    source.stop()
    flip_bit(max(data_directory.glob("checkpoint/state-*"), key=os.path.getsize), 20)
    # With the execution hashes, restore fails with "gets other replies".
    for path in data_directory.glob("execution-hashes-*"):
        path.unlink()

    target = create_target(start_cluster, source)
    arguments = ("--from", data_directory, "--archive-of", source.config_path)
    end_position = parse_end_position(restore_replicas(target, *arguments, check=False).stderr)
    restore_replicas(target, *arguments, "--position", end_position)
    target.start()
    restored_replies = get_stored_replies(target, commands)
    if restored_replies != acknowledged_replies:
        raise KnownIssue(f"replies {acknowledged_replies} were restored as {restored_replies}")


@pytest.mark.xfail(strict=False, raises=KnownIssue, reason="the sources are compared in the gap")
def test_restore_reaches_a_reported_end_inside_an_archive_gap(start_cluster, tmp_path):
    source = start_cluster(*SINGLE_NODE, SMALL_CHECKPOINTS, "--set=log.segment_bytes=65536",
                           f"--set=log.archive_dir={tmp_path / 'archive'}")
    send_credits(source, 1, 3000)
    source.run_with_config("backup", "--to", tmp_path / "backup")
    send_credits(source, 3001, 4500)
    wait_for_archive(source, 4500)
    source.stop()
    # A segment's name starts with its last position.
    segment_paths = [path for path in sorted((tmp_path / "archive").rglob("*.segment"))
                     if int(path.name[:20]) >= 3000]
    assert len(segment_paths) > 1
    segment_paths[0].unlink()

    target = create_target(start_cluster, source)
    arguments = ("--from", tmp_path / "backup", "--archive-of", source.config_path)
    end_position = parse_end_position(restore_replicas(target, *arguments, check=False).stderr)
    result = restore_replicas(target, *arguments, "--position", end_position, check=False)
    if f"position {end_position} is missing from the archive" in result.stderr:
        raise KnownIssue(result.stderr)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=False, raises=KnownIssue,
                   reason="accept-loss reads the status between the rebuild and the exit")
def test_source_keeps_running_after_a_second_accept_loss(start_cluster, tmp_path):
    cluster, _ = give_up_archived_ids(start_cluster, tmp_path)
    for pattern in ("dedup-*", "state-*"):
        for path in cluster.get_data_directory("replica-0").glob(f"checkpoint/{pattern}"):
            flip_bit(path, path.stat().st_size - 1)
    start_nodes(cluster)
    wait_until(lambda: any(map(cluster.get_status()["replica-0"].get,
                               ("ready", "checkpoint_lacks"))))
    time.sleep(5)  # The first rebuild must end.
    if cluster.get_status()["replica-0"].get("checkpoint_lacks"):
        result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            if not cluster.get_status()["replica-0"]["reachable"]:
                wait_until(lambda: "load its rebuilt checkpoint" in cluster.read_log("replica-0"))
                raise KnownIssue(f"replica-0 exited; accept-loss returned {result.returncode}")
            time.sleep(0.1)
    assert cluster.get_status()["replica-0"]["reachable"]


@pytest.mark.xfail(strict=False, reason="every read error of id-loss-plan but ENOENT is fatal")
def test_replica_starts_with_a_damaged_id_loss_plan(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, SHORT_HISTORY)
    commit_and_stop(cluster, releases_log=True)
    replicas = cluster.list_node_names("replicas")
    start_without_ids(cluster, *replicas)
    time.sleep(2)

    def list_plan_paths():
        return sorted(cluster.directory.glob("data/*/id-loss-plan"))

    with pause_accept_loss(cluster, lambda: len(list_plan_paths()) == 2):
        cluster.kill_nodes(*replicas)
    plan_path = list_plan_paths()[0]
    flip_bit(plan_path, 20)
    peer = plan_path.parent.name
    for name in replicas:
        cluster.run_with_directory("start-node", name, check=name != peer)
    time.sleep(4)
    if not cluster.get_status()[peer]["reachable"]:
        raise KnownIssue(f"{peer} exited: {cluster.read_log(peer).splitlines()[-1]}")
    cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    expected_replies = find_replies(cluster, replicas[0])
    for name in replicas[1:]:
        assert find_replies(cluster, name) == expected_replies
