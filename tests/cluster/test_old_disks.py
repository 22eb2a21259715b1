"""Copies of a data directory on a real file system, while the only reachable peer lags."""

import filecmp
import os
import re
import shutil
import signal
from pathlib import Path

import pytest
import redis

from harness import wait_until
from test_release_data import check_credits, old_cluster  # noqa: F401

HOLDER, COPIED, LAGGING = "replica-0", "replica-1", "replica-2"


def replace_directory(copy, directory):
    shutil.rmtree(directory)
    copy.rename(directory)


def overwrite_files(copy, directory):
    shutil.copytree(copy, directory, dirs_exist_ok=True)


def replace_changed_files(copy, directory, keeps_inodes=False):
    """Does what `rsync -a` does."""
    for source in filter(Path.is_file, copy.rglob("*")):
        target = directory / source.relative_to(copy)
        if not target.exists() or not filecmp.cmp(source, target):
            if not keeps_inodes:
                target.unlink(missing_ok=True)
            shutil.copy2(source, target)


def roll_back_in_place(copy, directory):
    replace_changed_files(copy, directory, keeps_inodes=True)


def restart_from_old_copy(cluster, copy, restore_copy, is_rebooted, is_copy_clean=True):
    """Commits a credit that only HOLDER keeps, and starts the other two replicas."""
    directory = cluster.get_data_directory(COPIED)
    cluster.stop_node(LAGGING)
    (cluster.stop_node if is_copy_clean else cluster.kill_nodes)(COPIED)
    shutil.copytree(directory, copy)
    cluster.start_node(COPIED)
    cluster.wait_until_ready(HOLDER, COPIED, "proxy-0")
    assert cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)[1] == b"ok"
    mappings = Path(f"/proc/{cluster.get_pid(COPIED)}/maps").read_text()
    wait_until(lambda: cluster.get_metric(HOLDER, "replica_commit_position") == 1)
    cluster.stop_node(HOLDER)
    cluster.kill_nodes(COPIED)
    restore_copy(copy, directory)
    shutil.rmtree(copy, ignore_errors=True)
    if is_rebooted:
        for path in re.findall(r"/dev/shm/cidrel-mark-\w+", mappings):
            Path(path).unlink()
    # The proxy has a record of the disk too.
    cluster.stop_node("proxy-0")
    cluster.start_node("proxy-0")
    cluster.start_node(LAGGING)
    cluster.start_node(COPIED)


def get_state(cluster, name):
    return cluster.get_node_status(name)["protocol_state"]


def read_balance(cluster):
    return cluster.connect_client().execute_command("LEDGER.BALANCE", "alice")[2]


@pytest.mark.parametrize("restore_copy, is_rebooted, trusts_disks", [
    *[(restore_copy, True, trusts_disks) for trusts_disks in (False, True)
      for restore_copy in (replace_directory, overwrite_files, replace_changed_files)],
    (roll_back_in_place, False, False)])
def test_old_copy_waits_for_the_replica_with_the_write(start_cluster, tmp_path, restore_copy,
                                                       is_rebooted, trusts_disks):
    cluster = start_cluster("--replicas", 3, "--proxies", 1,
                            f"--set=protocol.trust_rebooted_disks={str(trusts_disks).lower()}")
    restart_from_old_copy(cluster, tmp_path / "copy", restore_copy, is_rebooted)
    wait_until(lambda: "0 have answered" not in cluster.get_node_status(COPIED).get("reason", ""))
    assert get_state(cluster, COPIED) == "recovering"
    cluster.start_node(HOLDER)
    if is_rebooted and not trusts_disks:
        # HOLDER stopped cleanly beside COPIED, whose original could still have the token.
        wait_until(lambda: "without the original disk"
                   in cluster.get_node_status(HOLDER).get("reason", ""))
        assert not any(cluster.get_node_status(name)["ready"] for name in (HOLDER, COPIED, LAGGING))
        cluster.run_with_config("confirm-disk", HOLDER)
    cluster.wait_until_ready()
    assert read_balance(cluster) == 10


@pytest.mark.release_only
@pytest.mark.parametrize("is_renamed", [False, True])
def test_rollback_is_detected_under_another_path(start_cluster, tmp_path, is_renamed):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)

    def roll_back_and_change_path(copy, directory):
        roll_back_in_place(copy, directory)
        if is_renamed:
            directory.rename(directory.with_name("renamed"))
        else:
            directory.with_name("renamed").symlink_to(directory)
        cluster.config_path.write_text(
            cluster.config_path.read_text().replace(f'data/{COPIED}"', 'data/renamed"'))

    restart_from_old_copy(cluster, tmp_path / "copy", roll_back_and_change_path, is_rebooted=False)
    cluster.get_node_status(COPIED)
    wait_until(lambda: "directory_rolled_back" in cluster.read_log(COPIED))


@pytest.mark.release_only
def test_file_times_do_not_make_a_directory_a_copy(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    log_id = cluster.get_node_status(HOLDER)["log_id"]
    client = cluster.connect_client()
    for number in range(800):
        client.execute_command("LOG.APPEND", number, os.urandom(60_000))
    cluster.stop()
    for path in (cluster.get_data_directory(HOLDER) / "wal").iterdir():
        os.utime(path, (0, 0))
    cluster.start()
    assert cluster.get_node_status(HOLDER)["log_id"] == log_id


@pytest.mark.release_only
@pytest.mark.parametrize("is_copy", [False, True])
def test_directory_of_0_1_0_without_file_times_is_a_copy(old_cluster, is_copy):  # noqa: F811
    directory = old_cluster.get_data_directory(HOLDER)
    original = directory.rename(directory.with_name("original"))
    shutil.copytree(original, directory, copy_function=shutil.copy)
    # The time of a copy is set explicitly, since the entries have the clock of another machine.
    first_start_time = (original / "state-machine").stat().st_mtime
    modification_time = first_start_time + (3600 if is_copy else 0)
    os.utime(directory / "state-machine", (modification_time, modification_time))
    old_cluster.start()
    check_credits(old_cluster, 1550)
    wait_until(lambda: "log_renewed" in old_cluster.read_log(HOLDER))
    assert ("directory_copied" in old_cluster.read_log(HOLDER)) == is_copy


@pytest.mark.release_only
@pytest.mark.parametrize("has_link", [False, True])
def test_renamed_directory_keeps_its_memory_tail(start_cluster, has_link):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, "--set", "durability=memory")
    cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)
    cluster.kill_nodes(HOLDER)
    directory = cluster.get_data_directory(HOLDER)
    directory.rename(directory.with_name("renamed"))
    if has_link:
        directory.symlink_to("renamed")
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(f'data/{HOLDER}"', 'data/renamed"'))
    cluster.start_node(HOLDER)
    cluster.get_node_status(HOLDER)
    assert "wal_tail_lost" not in cluster.read_log(HOLDER)
    cluster.wait_until_ready()
    assert read_balance(cluster) == 10


@pytest.mark.release_only
def test_start_on_an_empty_directory_keeps_the_memory_tail_of_the_original(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1, "--set", "durability=memory")
    cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)
    cluster.kill_nodes(HOLDER)
    directory = cluster.get_data_directory(HOLDER)
    original = directory.rename(directory.with_name("original"))
    for _ in range(2):
        cluster.start_node(HOLDER)
        assert get_state(cluster, HOLDER) == "recovering"
        cluster.kill_nodes(HOLDER)
    replace_directory(original, directory)
    log_size = len(cluster.read_log(HOLDER))
    cluster.start_node(HOLDER)
    assert get_state(cluster, HOLDER) != "recovering"
    cluster.wait_until_ready()
    assert "wal_tail_lost" not in cluster.read_log(HOLDER)[log_size:]
    assert read_balance(cluster) == 10


@pytest.mark.release_only
def test_majority_without_its_memory_tails_refuses_service(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--set", "durability=memory")
    cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)
    mappings = "".join(Path(f"/proc/{cluster.get_pid(name)}/maps").read_text()
                       for name in (COPIED, LAGGING))
    cluster.kill_nodes(COPIED, LAGGING)
    for path in re.findall(r"/dev/shm/cidrel-wal-\w+", mappings):
        Path(path).unlink()
    for name in (COPIED, LAGGING):
        cluster.start_node(name)
    for name in (COPIED, LAGGING):
        wait_until(lambda: "accept-loss" in cluster.get_node_status(name)["reason"])
        wait_until(lambda: "wal_tail_lost" in cluster.read_log(name))
    wait_until(lambda: not cluster.get_node_status("proxy-0")["ready"])


@pytest.mark.release_only
@pytest.mark.parametrize("is_copy_clean", [False, True])
def test_rollback_in_place_across_a_reboot_loses_no_write(start_cluster, tmp_path, is_copy_clean):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    restart_from_old_copy(cluster, tmp_path / "copy", roll_back_in_place, is_rebooted=True,
                          is_copy_clean=is_copy_clean)

    def is_waiting():
        status = cluster.get_node_status(COPIED)
        return status["awaits_disk_confirmation"] or status["awaited_shutdown_peers"] == [HOLDER]

    wait_until(is_waiting)
    cluster.get_node_status("proxy-0")
    with pytest.raises(redis.ResponseError, match="TIMEOUT"):
        read_balance(cluster)
    cluster.start_node(HOLDER)
    cluster.wait_until_ready()
    assert read_balance(cluster) == 10
    cluster.kill_nodes(HOLDER)
    cluster.wait_until_ready(COPIED, LAGGING, "proxy-0")
    assert read_balance(cluster) == 10


@pytest.mark.release_only
@pytest.mark.parametrize("view_change_count", [0, 6])
def test_paused_proxy_refuses_a_log_that_was_rolled_back(start_cluster, tmp_path,
                                                         view_change_count):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    names = cluster.list_node_names("replicas")
    cluster.stop()
    shutil.copytree(cluster.directory / "data", tmp_path / "copy")
    cluster.start()
    for _ in range(view_change_count):
        leader = cluster.wait_for_leader()
        cluster.stop_node(leader)
        cluster.start_node(leader)
        cluster.wait_until_ready()
    assert cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)[1] == b"ok"
    mappings = "".join(Path(f"/proc/{cluster.get_pid(name)}/maps").read_text() for name in names)
    cluster.signal_node("proxy-0", signal.SIGSTOP)
    cluster.kill_nodes(*names)
    roll_back_in_place(tmp_path / "copy", cluster.directory / "data")
    for path in re.findall(r"/dev/shm/cidrel-mark-\w+", mappings):
        Path(path).unlink()
    for name in names:
        cluster.start_node(name)
    cluster.wait_until_ready(*names)
    cluster.signal_node("proxy-0", signal.SIGCONT)
    with pytest.raises(redis.ResponseError, match="TIMEOUT"):
        read_balance(cluster)
    wait_until(lambda: "commits_lost" in cluster.read_log("proxy-0"))


@pytest.mark.release_only
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_paused_proxy_checks_a_log_that_has_grown_in_later_views(start_cluster, tmp_path,
                                                                 is_rolled_back):
    cluster = start_cluster("--replicas", 3, "--proxies", 2)
    names = cluster.list_node_names("replicas")
    cluster.stop()
    shutil.copytree(cluster.directory / "data", tmp_path / "copy")
    cluster.start()
    assert cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)[1] == b"ok"
    mappings = "".join(Path(f"/proc/{cluster.get_pid(name)}/maps").read_text() for name in names)
    cluster.signal_node("proxy-0", signal.SIGSTOP)
    for round_index in range(3):
        cluster.kill_nodes(*names, "proxy-1")
        if is_rolled_back and round_index == 0:
            roll_back_in_place(tmp_path / "copy", cluster.directory / "data")
            for path in re.findall(r"/dev/shm/cidrel-mark-\w+", mappings):
                Path(path).unlink()
        for name in (*names, "proxy-1"):
            cluster.start_node(name)
        cluster.wait_until_ready(*names, "proxy-1")
        client = cluster.connect_client(1)
        for index in range(10):
            client.execute_command("LEDGER.CREDIT", f"{round_index}-{index}", "bob", 1)
    cluster.signal_node("proxy-0", signal.SIGCONT)
    if is_rolled_back:
        with pytest.raises(redis.ResponseError, match="TIMEOUT"):
            read_balance(cluster)
        wait_until(lambda: "commits_lost" in cluster.read_log("proxy-0"))
    else:
        assert read_balance(cluster) == 10


def raise_view(cluster, name, min_view):
    """Returns whether `name` is normal in `min_view` or later, and otherwise begins a view."""
    status = cluster.get_node_status(name)
    if status["view"] < min_view:
        cluster.run_with_config("transfer-leader", check=False)
    return status["view"] >= min_view and status["protocol_state"] == "normal"


@pytest.mark.parametrize("trusts_disks", [False, True])
def test_holder_of_a_lost_write_stops_and_keeps_it(start_cluster, tmp_path, trusts_disks):
    """The operator wrongly trusts or confirms a disk that was rolled back."""
    cluster = start_cluster("--replicas", 3, "--proxies", 1,
                            "--set", f"protocol.trust_rebooted_disks={str(trusts_disks).lower()}")
    restart_from_old_copy(cluster, tmp_path / "copy", roll_back_in_place, is_rebooted=True,
                          is_copy_clean=trusts_disks)
    if not trusts_disks:
        wait_until(lambda: cluster.get_node_status(COPIED)["awaits_disk_confirmation"])
        cluster.run_with_config("confirm-disk", COPIED)
    cluster.wait_until_ready(COPIED, LAGGING, "proxy-0")
    # Stalls can put the holder in a later view than the majority, which would then adopt its log.
    holder_view = max(map(int, re.findall(r"\bview (\d+)", cluster.read_log(HOLDER))))
    wait_until(lambda: raise_view(cluster, COPIED, holder_view), timeout=30)
    # The majority's log is shorter than the holder's at first, and then longer.
    for credit_count in (0, 10):
        for index in range(credit_count):
            cluster.connect_client().execute_command("LEDGER.CREDIT", index, "bob", 1)
        cluster.start_node(HOLDER)
        wait_until(lambda: get_state(cluster, HOLDER) == "diverged", timeout=30)
        assert "old disks" in cluster.get_node_status(HOLDER)["reason"]
        assert "state_discarded" not in cluster.read_log(HOLDER)
        cluster.stop_node(HOLDER)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_copies_of_all_directories_resume_as_a_new_log(start_cluster, tmp_path, replica_count):
    cluster = start_cluster("--replicas", replica_count, "--proxies", 1)
    log_id = cluster.get_node_status(HOLDER)["log_id"]
    cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)
    cluster.stop()
    shutil.copytree(cluster.directory / "data", tmp_path / "copy")
    replace_directory(tmp_path / "copy", cluster.directory / "data")
    cluster.start()
    assert cluster.get_node_status(HOLDER)["log_id"] != log_id
    assert read_balance(cluster) == 10


@pytest.mark.parametrize("create_special_file",
                         [os.mkfifo, lambda path: path.symlink_to(os.devnull)],
                         ids=["fifo", "device_link"])
def test_copied_directory_with_a_special_file_starts(start_cluster, tmp_path, create_special_file):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    assert cluster.connect_client().execute_command("LEDGER.CREDIT", "x", "alice", 10)[1] == b"ok"
    cluster.stop()
    directory = cluster.get_data_directory("replica-0")
    replace_directory(shutil.copytree(directory, tmp_path / "copy"), directory)
    create_special_file(directory / "nohup.out")
    cluster.start()
    assert cluster.connect_client().execute_command("LEDGER.BALANCE", "alice")[2] == 10
