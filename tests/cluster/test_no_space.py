"""Writes are refused before disk or memory runs out, while reads and retries go on."""

import itertools
import os
import shutil
import signal
import subprocess

import pytest
import redis

from harness import BINARY, run_command, wait_until
from test_known_deployment_issues import KnownIssue

SMALL_CLUSTER = ("--replicas", 3, "--proxies", 1)
UNREACHABLE_RESERVE = 2**59


def try_credit(client, request_id, account="a"):
    """Returns None for NOSPACE."""
    try:
        return client.execute_command("LEDGER.CREDIT", request_id, account, 5)
    except redis.ResponseError as error:
        assert str(error).startswith("NOSPACE"), error
        return None


def set_disk_reserve(cluster, reserve_bytes):
    cluster.stop()
    cluster.start("--set", f"storage.disk_reserve_bytes={reserve_bytes}")
    return cluster.connect_client()


def test_status_shows_a_space_warning(start_cluster, tmp_path):
    reserve_bytes = shutil.disk_usage(tmp_path).free // 2
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", f"storage.disk_reserve_bytes={reserve_bytes}")
    assert "ready; disk has" in cluster.run_with_config("status").stdout
    assert str(reserve_bytes) in cluster.get_node_status("replica-0")["space_warning"]


def test_disk_below_its_reserve_refuses_only_new_writes(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--set", "storage.checkpoint_interval_bytes=65536")
    original_reply = try_credit(cluster.connect_client(), "committed")

    client = set_disk_reserve(cluster, UNREACHABLE_RESERVE)
    assert try_credit(client, "refused") is None
    with pytest.raises(redis.ResponseError, match="NOSPACE"):
        client.execute_command("REQUEST.CANCEL", "refused")
    # These pass several checkpoint intervals.
    for _ in range(1000):
        assert try_credit(client, "committed") == original_reply
        assert client.execute_command("LEDGER.BALANCE", "a") == [1, b"ok", 5, 0]
    wait_until(lambda: "space_exhausted" in cluster.read_log("replica-0"))

    client = set_disk_reserve(cluster, 1)
    assert try_credit(client, "refused") == [2, b"ok", 10, 0]


@pytest.fixture
def small_disk_cluster(create_cluster):
    """A stopped cluster of one replica, whose data lies on a file system of 1 GiB."""
    cluster = create_cluster()
    data_root = cluster.directory / "data"
    data_root.mkdir()
    mount = run_command("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", data_root, check=False)
    if mount.returncode != 0:
        pytest.skip(f"cannot mount a tmpfs: {mount.stderr.strip()}")
    yield cluster
    if (cluster.directory / "run").exists():
        cluster.stop()
    run_command("umount", data_root)


@pytest.mark.release_only
def test_writes_fill_the_disk_and_resume_when_space_returns(small_disk_cluster):
    cluster = small_disk_cluster
    padding_file = cluster.directory / "data/padding_file"
    with padding_file.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, 700 << 20)
    cluster.start("--replicas", 1, "--proxies", 1)
    client = cluster.connect_client()
    original_reply = try_credit(client, "committed")

    with pytest.raises(redis.ResponseError, match="NOSPACE"):
        for number in itertools.count():
            client.execute_command("LOG.APPEND", f"entry-{number}", os.urandom(65536))
    wait_until(lambda: "space_exhausted" in cluster.read_log("replica-0"))
    log = cluster.read_log("replica-0")
    assert log.index("space_low") < log.index("space_exhausted")

    # These retries pass twice the size of the disk through the write-ahead log.
    first_payload = client.execute_command("LOG.READ", 2, 1)[0][1][2]
    for _ in range(2 * 16384):
        assert client.execute_command("LOG.APPEND", "entry-0", first_payload) == [2, b"ok"]
    assert try_credit(client, "committed") == original_reply

    padding_file.unlink()
    assert wait_until(lambda: try_credit(client, "later"))[1:] == [b"ok", 10, 0]


@pytest.fixture
def full_disk_removal(small_disk_cluster):
    """A running `member remove` of the only learner, and the file that fills the voter's disk."""
    cluster = small_disk_cluster
    cluster.start("--replicas", 1, "--proxies", 1)
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    # No checkpoint may cover the credit. The restart drops the learner's request for one, and the
    # pause hides the shrinking space.
    cluster.stop_node("replica-0")
    cluster.start_node("replica-0")
    cluster.wait_until_ready()
    assert try_credit(cluster.connect_client(), "committed")
    padding_file = cluster.directory / "data/padding_file"
    cluster.signal_node("replica-0", signal.SIGSTOP)
    with padding_file.open("wb", buffering=0) as file, pytest.raises(OSError, match="No space"):
        while True:
            file.write(bytes(1 << 20))
    cluster.signal_node("replica-0", signal.SIGCONT)
    wait_until(lambda: "space_shortage" in cluster.get_node_status("replica-0"))
    command = [BINARY, "member", "remove", "--config", cluster.config_path, "replica-1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as removal:
        yield removal, padding_file
        removal.kill()


def reports_full_disk(removal):
    return any("replica-0" in line and "checkpoint; disk has" in line for line in removal.stderr)


@pytest.mark.release_only
def test_removal_names_a_full_disk_and_ends_when_space_returns(full_disk_removal):
    removal, padding_file = full_disk_removal
    assert reports_full_disk(removal)
    padding_file.unlink()
    errors = removal.stderr.read()
    assert removal.wait() == 0, errors


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="the voter must write a checkpoint")
def test_removal_needs_no_space_on_the_voter(full_disk_removal):
    removal, _ = full_disk_removal
    if reports_full_disk(removal):
        raise KnownIssue("the removal waits for space")
    assert removal.wait() == 0


@pytest.mark.release_only
def test_shortage_of_inodes_refuses_only_new_writes(small_disk_cluster):
    cluster = small_disk_cluster
    data_root = cluster.directory / "data"
    run_command("mount", "-o", "remount,nr_inodes=200", data_root)
    cluster.start("--replicas", 1, "--proxies", 1)
    client = cluster.connect_client()
    original_reply = try_credit(client, "committed")
    padding_files = [data_root / f"padding-{number}"
                     for number in range(os.statvfs(data_root).f_favail - 30)]
    for path in padding_files:
        path.touch()
    request_ids = itertools.count()
    wait_until(lambda: not try_credit(client, next(request_ids), "b"), timeout=20)
    wait_until(lambda: "inodes available" in cluster.read_log("replica-0"))
    assert try_credit(client, "committed") == original_reply

    for path in padding_files:
        path.unlink()
    wait_until(lambda: try_credit(client, "later"))
