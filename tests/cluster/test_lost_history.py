"""`cidrel status` and `cidrel accept-loss` report what the histories and the archive hold."""

import os
import shutil

import pytest
import redis

from harness import run_command, wait_until
from test_backup import copy_key, create_restore_target, restore_unconfirmed
from test_salvage import (CREDIT_COUNT, SHAPE, SMALL_CHECKPOINTS, SURVIVOR, accept_loss,
                          check_credits, commit_and_stop, start_nodes, start_with_last_disk)

pytestmark = pytest.mark.release_only


def remove_first_segment(cluster, name):
    """Returns the segment's positions, as a status words them."""
    path = min(cluster.get_data_directory(name).glob("history/*.segment"))
    path.unlink()
    return f"the positions 1 to {int(path.name[:20])}"


def test_accept_loss_refuses_to_give_up_a_history_without_manifests(start_cluster):
    cluster = start_cluster(*SHAPE, "--set=storage.checkpoint_interval_bytes=5000000")
    replies = commit_and_stop(cluster, releases_log=True)
    directory = cluster.get_data_directory(SURVIVOR)
    for name in ("checkpoint/manifest", "manifest-copy"):
        (directory / name).unlink()
    start_with_last_disk(cluster)
    refusal = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert refusal.returncode == 1 and "cidrel restore --from" in refusal.stderr
    cluster.stop()

    target = create_restore_target(start_cluster)
    copy_key(cluster.directory / "secrets/request-id.key", target)
    restore_unconfirmed(target, "--from", directory, "--position", CREDIT_COUNT)
    target.start()
    check_credits(target, replies)


def test_accept_loss_waits_for_a_replica_that_is_loading_its_disk(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS)
    commit_and_stop(cluster)
    manifest_path = cluster.get_data_directory(SURVIVOR) / "checkpoint/manifest"
    manifest_path.unlink()
    os.mkfifo(manifest_path)  # Opening it blocks.
    cluster.start_node(SURVIVOR)
    try:
        for name in ("replica-0", "replica-2"):
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.start_node(name)
            cluster.get_node_status(name)
        wait_until(lambda: "starting" in cluster.get_status()[SURVIVOR]["reason"])
        refusal = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    finally:
        cluster.kill_nodes(SURVIVOR)
    assert refusal.returncode == 1 and f"{SURVIVOR} is running" in refusal.stderr


def test_accept_loss_does_not_replace_the_previewed_log_with_an_empty_one(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS)
    replies = commit_and_stop(cluster)
    start_with_last_disk(cluster)
    plan = cluster.run_with_config("accept-loss", check=False).stdout
    assert f"resume from the log of {SURVIVOR}" in plan
    cluster.kill_nodes(SURVIVOR)
    result = cluster.run_with_config("accept-loss", "--confirm-data-loss", check=False)
    assert result.returncode == 1 and f"{SURVIVOR}, which is now unreachable" in result.stderr
    cluster.start_node(SURVIVOR)
    cluster.get_node_status(SURVIVOR)
    accept_loss(cluster)
    check_credits(cluster, replies)


def test_plan_names_the_entries_that_the_kept_history_lacks(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS)
    commit_and_stop(cluster)
    positions = remove_first_segment(cluster, SURVIVOR)
    start_with_last_disk(cluster)
    assert positions in accept_loss(cluster)


def test_plan_names_the_later_writes_of_the_archive(start_cluster, tmp_path):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, f"--set=log.archive_dir={tmp_path}")
    cluster.connect_client().execute_command("LOG.APPEND", "large", bytes(60_000))
    cluster.connect_client().execute_command("LOG.APPEND", "checkpointed", bytes(60_000))
    wait_until(lambda: any(tmp_path.rglob(f"{2:020}-*.segment")))
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    start_nodes(cluster)
    plan = cluster.run_with_config("accept-loss", check=False)
    assert "The archive holds the writes through position 2" in plan.stdout


def test_plan_names_the_archived_writes_of_a_later_log(start_cluster, tmp_path):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, f"--set=log.archive_dir={tmp_path}")

    def archive_entries(*positions):
        for position in positions:
            cluster.connect_client().execute_command("LOG.APPEND", position, bytes(60_000))
        wait_until(lambda: any(tmp_path.rglob(f"{positions[-1]:020}-*.segment")), timeout=120)
        cluster.stop()

    archive_entries(1, 2)
    data, original = cluster.directory / "data", cluster.directory / "original"
    data.rename(original)
    run_command("cp", "-a", original, data)  # A start from copies renews the log_id.
    cluster.start()
    archive_entries(3, 4)
    shutil.rmtree(data)
    data.mkdir()
    (original / SURVIVOR).rename(data / SURVIVOR)
    shutil.rmtree(original)
    start_nodes(cluster)
    plan = cluster.run_with_config("accept-loss", check=False)
    assert "The archive holds the writes through position 4" in plan.stdout


@pytest.mark.slow
def test_status_reports_no_loss_during_an_archive_outage(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, "--set=log.retention_bytes=200000",
                            "--set=protocol.log_memory_bytes=262144",
                            f"--set=log.archive_dir={archive}")
    client = cluster.connect_client()
    for number in range(400):
        client.execute_command("LOG.APPEND", number, os.urandom(60_000))
    for name in cluster.list_node_names("replicas"):
        wait_until(lambda: cluster.get_metric(name, "history_first_position") > 1 and
                   not any(cluster.get_data_directory(name).glob("wal/segment-*001")))
    cluster.stop_node(SURVIVOR)
    archive.rename(tmp_path / "unmounted")
    shutil.rmtree(cluster.get_data_directory(SURVIVOR))
    cluster.start_node(SURVIVOR)

    def fetch_gap_reason():
        reason = cluster.get_node_status(SURVIVOR)["reason"]
        return reason if "beginning with the positions" in reason else None

    assert "has yet to check the archive" in wait_until(fetch_gap_reason)


def test_status_names_the_entries_that_no_replica_has(start_cluster):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS)
    commit_and_stop(cluster)
    positions, = {remove_first_segment(cluster, name)
                  for name in cluster.list_node_names("replicas")}
    cluster.start()
    wait_until(lambda: cluster.run_with_config("status").stdout.count(positions) == 3)
    with pytest.raises(redis.ResponseError, match=f"every replica has lost {positions}"):
        cluster.connect_client().execute_command("LOG.READ", 1, 1)
