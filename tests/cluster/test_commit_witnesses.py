"""A learner or the archive exposes a rollback of every voter's disk."""

import shutil
import signal
from pathlib import Path

import pytest
import redis

from harness import read_process_state, wait_until
from reboots import power_off_replicas
from test_membership import list_names
from test_old_disks import roll_back_in_place

pytestmark = pytest.mark.release_only

VOTERS, LEARNER = list_names(0, 1, 2), "replica-3"
SHAPE = ("--replicas", 3, "--proxies", 1, "--set=network.polling=off",
         "--set=proxy.request_timeout_ms=1000", "--set=storage.checkpoint_interval_bytes=65536")


def try_append(cluster, request_id):
    """Returns None after TIMEOUT or OVERLOADED, or while the proxy changes logs."""
    try:
        return cluster.connect_client().execute_command("LOG.APPEND", request_id, bytes(60_000))
    except (redis.ResponseError, redis.ConnectionError):
        return None


def restart_voters(cluster, change_directory, started_names=VOTERS):
    cluster.kill_nodes("proxy-0")
    power_off_replicas(cluster, *VOTERS)
    for name in VOTERS:
        change_directory(cluster.get_data_directory(name), cluster.directory / f"snapshot-{name}")
    for name in *started_names, "proxy-0":
        cluster.start_node(name)


def commit_after_snapshot(cluster):
    """Commits one write, takes snapshots of the voters' disks, and commits three more."""
    assert try_append(cluster, "kept")
    restart_voters(cluster, shutil.copytree)
    cluster.wait_until_ready()
    for request_id in "first", "second", "third":
        wait_until(lambda: try_append(cluster, request_id))


def roll_back_voters(cluster, started_names=VOTERS):
    def roll_back(directory, snapshot):
        for path in list(filter(Path.is_file, directory.rglob("*"))):
            if not (snapshot / path.relative_to(directory)).exists():
                path.unlink()
        roll_back_in_place(snapshot, directory)

    restart_voters(cluster, roll_back, started_names)


def assert_service_stops(cluster, cause):
    wait_until(lambda: any(cause in cluster.read_log(name) for name in VOTERS))
    wait_until(lambda: sum(cluster.get_node_status(name)["disk_state"] == "incomplete"
                           for name in VOTERS) >= 1)
    assert try_append(cluster, "refused") is None


@pytest.mark.parametrize("is_learner_late", [False, True])
def test_learner_stops_rolled_back_voters(start_cluster, is_learner_late):
    cluster = start_cluster(*SHAPE)
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    commit_after_snapshot(cluster)
    wait_until(lambda: cluster.get_node_status(LEARNER)["commit_position"] == 4)
    commit_point = cluster.get_node_status(LEARNER)["commit_point"]
    if is_learner_late:
        cluster.stop_node(LEARNER)
    roll_back_voters(cluster)
    if is_learner_late:
        for number in range(5):
            wait_until(lambda: try_append(cluster, number))
        cluster.start_node(LEARNER)
    assert_service_stops(cluster, "a learner")
    # A diverged learner may not have executed its log again.
    assert cluster.get_node_status(LEARNER)["commit_point"] >= commit_point


def test_voters_that_a_later_generation_contradicts_resume_only_under_a_new_log_id(start_cluster):
    cluster = start_cluster(*SHAPE)
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    log_id = cluster.get_node_status(LEARNER)["log_id"]
    commit_after_snapshot(cluster)
    cluster.run_with_directory("add-replica")
    wait_until(lambda: cluster.get_node_status(LEARNER)["generation"] == 2)
    cluster.stop_node(LEARNER)
    cluster.kill_nodes("replica-4")
    seal_index = max(cluster.get_node_status(name)["commit_point"] for name in VOTERS)
    roll_back_voters(cluster)
    for number in range(seal_index):
        wait_until(lambda: try_append(cluster, number))
    wait_until(lambda: all(cluster.get_node_status(name)["commit_point"] > seal_index
                           for name in VOTERS))
    cluster.start_node(LEARNER)
    wait_until(lambda: all(cluster.get_node_status(name)["protocol_state"] == "diverged"
                           for name in VOTERS))
    cluster.kill_nodes(LEARNER)
    for name in VOTERS:
        cluster.stop_node(name)
    for name in VOTERS:
        cluster.start_node(name)
        assert cluster.get_node_status(name)["disk_state"] == "incomplete"
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    cluster.start_node(LEARNER)
    cluster.wait_until_ready(*VOTERS, LEARNER, "proxy-0")
    assert cluster.get_node_status(LEARNER)["log_id"] != log_id
    assert cluster.connect_client().execute_command("REQUEST.GET", seal_index - 1)


@pytest.mark.parametrize("is_archive_late", [False, True])
def test_archive_stops_rolled_back_voters(start_cluster, tmp_path, is_archive_late):
    archive, unmounted = tmp_path / "archive", tmp_path / "unmounted"
    archive.mkdir()
    cluster = start_cluster(*SHAPE, f"--set=log.archive_dir={archive}")
    log_id = cluster.get_node_status("replica-0")["log_id"]
    # Without this marker, the snapshots would take the absent archive for a new one.
    for request_id in "archived", "checkpointed":
        assert try_append(cluster, request_id)
    wait_until(lambda: all((cluster.get_data_directory(name) / "history/archive-directory").exists()
                           for name in VOTERS))
    commit_after_snapshot(cluster)
    wait_until(lambda: any(archive.rglob(f"{6:020}-*.segment")))
    if is_archive_late:
        for name in VOTERS:
            cluster.signal_node(name, signal.SIGSTOP)
        wait_until(lambda: all(read_process_state(cluster.get_pid(name)) == "T" for name in VOTERS))
        archive.rename(unmounted)
    roll_back_voters(cluster)
    if is_archive_late:
        for number in range(5):
            wait_until(lambda: try_append(cluster, number))
        unmounted.replace(archive)
    assert_service_stops(cluster, "the archive has a write at position 6")

    wait_until(lambda: cluster.run_with_config("accept-loss", "--confirm-data-loss",
                                               check=False).returncode == 0)
    wait_until(lambda: try_append(cluster, "resumed"))
    assert cluster.get_node_status("replica-0")["log_id"] != log_id


def test_confirm_disk_refuses_disks_that_the_archive_contradicts(start_cluster, tmp_path):
    cluster = archive_after_snapshot(start_cluster, tmp_path)
    roll_back_voters(cluster, VOTERS[:2])
    for name in VOTERS[:2]:
        wait_until(lambda: cluster.get_node_status(name).get("missing_archived_position") == 6)
    result = cluster.run_with_config("confirm-disk", VOTERS[0], check=False)
    assert result.returncode == 1 and "the archive has a write at position 6" in result.stderr
    assert cluster.get_node_status(VOTERS[0])["disk_state"] != "confirmed"


def archive_after_snapshot(start_cluster, archive):
    """Returns a cluster with several archived objects after the snapshots, through position 6."""
    cluster = start_cluster(*SHAPE, f"--set=log.archive_dir={archive}")
    commit_after_snapshot(cluster)
    wait_until(lambda: any(archive.rglob(f"{4:020}-*.segment")))
    for request_id in "fourth", "fifth":
        assert try_append(cluster, request_id)
    wait_until(lambda: any(archive.rglob(f"{6:020}-*.segment")))
    return cluster


def test_damaged_newest_object_does_not_hide_a_rollback(start_cluster, tmp_path):
    cluster = archive_after_snapshot(start_cluster, tmp_path)
    for name in VOTERS:
        cluster.signal_node(name, signal.SIGSTOP)
    for path in tmp_path.rglob(f"{6:020}-*.segment"):
        path.write_bytes(path.read_bytes()[:-1])
    roll_back_voters(cluster)
    assert_service_stops(cluster, "the archive has a write at position")


def start_beside_archive_of_clone(start_cluster, tmp_path):
    """The archive has later entries of the cluster's log_id, as a block-level clone writes them."""
    cluster = start_cluster(*SHAPE, f"--set=log.archive_dir={tmp_path / 'archive'}")
    commit_after_snapshot(cluster)
    wait_until(lambda: any(tmp_path.rglob(f"{4:020}-*.segment")))
    for name in VOTERS:
        cluster.signal_node(name, signal.SIGSTOP)
    wait_until(lambda: all(read_process_state(cluster.get_pid(name)) == "T" for name in VOTERS))
    (tmp_path / "archive").rename(tmp_path / "clone")
    roll_back_voters(cluster)
    cluster.wait_until_ready()
    cluster.stop()
    shutil.rmtree(tmp_path / "archive", ignore_errors=True)
    (tmp_path / "clone").rename(tmp_path / "archive")
    cluster.start()
    return cluster


def test_only_a_reboot_makes_a_replica_consult_the_archive(start_cluster, tmp_path):
    """Without one, the later entries can only be those of a clone that shares the archive."""
    cluster = start_beside_archive_of_clone(start_cluster, tmp_path)
    for number in range(5):
        wait_until(lambda: try_append(cluster, number))
    assert not any("the archive has a write" in cluster.read_log(name) for name in VOTERS)


def test_rolling_reboot_and_replaced_disk_ignore_the_archive_of_a_clone(start_cluster, tmp_path):
    cluster = start_beside_archive_of_clone(start_cluster, tmp_path)
    for name in VOTERS:
        power_off_replicas(cluster, name, is_planned=True)
        if name == VOTERS[-1]:
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)
        cluster.wait_until_ready()
        wait_until(lambda: cluster.run_with_config("transfer-leader", "--to", name,
                                                   check=False).returncode == 0)
        assert try_append(cluster, name)
    assert not any("the archive has a write" in cluster.read_log(name) for name in VOTERS)
