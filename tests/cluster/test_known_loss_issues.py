"""Expected failures: losses and wrong answers after a rollback, a restore or an earlier release.

journal/identical-evidence.md explains why the files do not show them.
"""

import os
import re
import shutil
from pathlib import Path

import pytest

from harness import wait_until
from reboots import power_off_replicas
from test_backup import restore_replicas
from test_given_up_ids import SINGLE_REPLICA, delete_files, get_balance
from test_known_deployment_issues import KnownIssue
from test_member_discovery import start_nodes
from test_membership import set_voters
from test_old_disks import COPIED, HOLDER, LAGGING, read_balance, roll_back_in_place
from test_outdated_members import add_learners, take_snapshot
from test_release_data import old_cluster  # noqa: F401
from test_restore_sources import create_target
from test_salvage import (CREDIT_COUNT, SHAPE, SHORT_HISTORY, SMALL_CHECKPOINTS, commit_and_stop,
                          list_credits, restore_without_ids, run_commands)

pytestmark = pytest.mark.release_only


def roll_back_directory(snapshot, directory):
    for path in filter(Path.is_file, list(directory.rglob("*"))):
        if not (snapshot / path.relative_to(directory)).exists():
            path.unlink()
    roll_back_in_place(snapshot, directory)


def commit_credit(cluster):
    assert cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)[1] == b"ok"


def check_credit(cluster):
    if read_balance(cluster) == 0:
        raise KnownIssue("the acknowledged credit is lost")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="it equals a healthy sole voter")
def test_rollback_of_a_founder_with_its_file_loses_no_write(start_cluster):
    cluster = start_cluster("--replicas", 1, *SHAPE[2:])
    founding_config = cluster.config_path.read_text()
    snapshot = take_snapshot(cluster, "replica-0")
    cluster.start_node("replica-0")
    add_learners(cluster, 2)
    cluster.wait_until_ready()
    set_voters(cluster, 0, 1, 2)
    commit_credit(cluster)
    cluster.kill_nodes("proxy-0", "replica-1", "replica-2")
    power_off_replicas(cluster, "replica-0")
    roll_back_directory(snapshot, cluster.get_data_directory("replica-0"))
    cluster.config_path.write_text(founding_config)
    start_nodes(cluster, ["replica-0", "proxy-0"])
    cluster.wait_until_ready("proxy-0")
    check_credit(cluster)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="it equals a process restart")
def test_rollback_of_a_disk_with_its_shared_memory_loses_no_write(start_cluster, tmp_path):
    """A machine's memory snapshot restores both. No running node has seen the later disk."""
    cluster = start_cluster(*SHAPE)
    mappings = Path(f"/proc/{cluster.get_pid(COPIED)}/maps").read_text()
    cluster.kill_nodes(LAGGING, COPIED)
    marks = {path: Path(path).read_bytes()
             for path in re.findall(r"/dev/shm/cidrel-mark-\w+", mappings)}
    snapshot = shutil.copytree(cluster.get_data_directory(COPIED), tmp_path / "snapshot")
    cluster.start_node(COPIED)
    cluster.wait_until_ready(HOLDER, COPIED, "proxy-0")
    commit_credit(cluster)
    cluster.kill_nodes(HOLDER, COPIED, "proxy-0")
    roll_back_directory(snapshot, cluster.get_data_directory(COPIED))
    for path, content in marks.items():
        Path(path).write_bytes(content)
    start_nodes(cluster, [COPIED, LAGGING, "proxy-0"])
    cluster.wait_until_ready("proxy-0")
    check_credit(cluster)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a prefix has no trace of later writes")
def test_restore_from_a_lagging_replica_loses_no_write(start_cluster):
    source = start_cluster(*SHAPE)
    source.connect_client().execute_command("LOG.APPEND", "first", "x")
    wait_until(lambda: source.get_node_status(LAGGING)["commit_position"] == 1)
    source.stop_node(LAGGING)
    source.wait_until_ready("proxy-0")
    commit_credit(source)
    source.stop()
    target = create_target(start_cluster, source)
    restore_replicas(target, "--from", source.get_data_directory(LAGGING), "--position", 1)
    target.start()
    check_credit(target)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a discarded ID equals a new one")
def test_retry_of_a_discarded_request_id_has_no_effect(start_cluster):
    source = start_cluster(*SINGLE_REPLICA, SMALL_CHECKPOINTS, SHORT_HISTORY)
    commit_and_stop(source)
    delete_files(source, "checkpoint/dedup-*")
    target = restore_without_ids(start_cluster, source, "replica-0")
    assert get_balance(target) == CREDIT_COUNT
    run_commands(target, list_credits(1))
    if get_balance(target) > CREDIT_COUNT:
        raise KnownIssue("the retry has taken effect again")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="it has the times of an original")
def test_directory_of_0_1_0_that_is_copied_with_a_slow_clock_is_a_copy(old_cluster):  # noqa: F811
    directory = old_cluster.get_data_directory("replica-0")
    original = directory.rename(directory.with_name("original"))
    shutil.copytree(original, directory, copy_function=shutil.copy)
    copy_time = (original / "state-machine").stat().st_mtime
    os.utime(directory / "state-machine", (copy_time, copy_time))
    old_cluster.start()
    if "directory_copied" not in old_cluster.read_log("replica-0"):
        raise KnownIssue("the copy counts as an original")
