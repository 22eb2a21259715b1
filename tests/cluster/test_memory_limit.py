"""A replica stays within its memory limit, whatever its caches and buffers could hold."""

import os
import re
import shutil
from pathlib import Path

import pytest

from harness import BINARY, run_command, wait_until
from resp_client import RespClient
from test_known_deployment_issues import KnownIssue

LIMIT_BYTES = 512 << 20
PAYLOAD = bytes(65536)


def read_peak_resident_bytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def mock_control_group(directory):
    """Returns a wrapper command, in whose own mount namespace `directory` is /sys/fs/cgroup.

    The files have LIMIT_BYTES for both versions of control groups. The kernel does not enforce it.
    """
    (directory / "memory").mkdir()
    for name in ("memory.max", "memory/memory.limit_in_bytes"):
        (directory / name).write_text(f"{LIMIT_BYTES}\n")
    wrapper = ("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /sys/fs/cgroup && exec "$@"',
               directory)
    if run_command(*wrapper, "true", check=False).returncode != 0:
        pytest.skip("namespaces need CAP_SYS_ADMIN")
    return wrapper


@pytest.mark.release_only
@pytest.mark.parametrize("limit_source", ["setting", "control_group"])
def test_absent_follower_causes_neither_excess_memory_nor_refusals(create_cluster, tmp_path,
                                                                   limit_source):
    cluster = create_cluster()
    options = ["--replicas", 3, "--proxies", 1, "--set", "proxy.request_timeout_ms=60000"]
    if limit_source == "setting":
        options += ["--set", f"storage.memory_limit_bytes={LIMIT_BYTES}"]
    else:
        cluster.command = (*mock_control_group(tmp_path), BINARY)
    cluster.start(*options)
    follower = cluster.list_followers()[0]
    cluster.kill_nodes(follower)
    pipeline = cluster.connect_client().pipeline(transaction=False)
    for number in range(LIMIT_BYTES // len(PAYLOAD)):
        pipeline.execute_command("LOG.APPEND", f"entry-{number}", PAYLOAD)
        if len(pipeline) == 64:
            assert pipeline.execute()[-1] == [number + 1, b"ok"]
    cluster.start_node(follower)
    cluster.wait_until_ready()
    for name in cluster.list_node_names("replicas"):
        assert read_peak_resident_bytes(cluster.get_pid(name)) < LIMIT_BYTES, name
        assert "space_exhausted" not in cluster.read_log(name)


def charge_files_to_group(tmpfs_directory, group_directory):
    """Does for a mock what the kernel does, but raises KnownIssue in place of a kill."""
    file_bytes = shutil.disk_usage(tmpfs_directory).used
    if file_bytes > LIMIT_BYTES:
        raise KnownIssue(f"{tmpfs_directory} has {file_bytes} bytes, over {LIMIT_BYTES}")
    for name, label in (("memory.stat", "shmem"), ("memory/memory.stat", "total_shmem")):
        (group_directory / "next").write_text(f"{label} {file_bytes}\n")
        (group_directory / "next").replace(group_directory / name)


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="only ENOSPC stops a follower's files")
def test_files_on_a_tmpfs_stay_within_the_memory_limit(start_cluster, tmp_path):
    group_directory = tmp_path / "control-group"
    group_directory.mkdir()
    wrapper = mock_control_group(group_directory)
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--set", "log.always_compress=true",
                            "--set", "proxy.request_timeout_ms=60000")
    follower = cluster.list_followers()[0]
    data_directory = cluster.get_data_directory(follower)
    cluster.stop_node(follower)
    mount = run_command("mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", data_directory,
                        check=False)
    if mount.returncode != 0:
        pytest.skip(f"cannot mount a tmpfs: {mount.stderr.strip()}")
    try:
        cluster.command = (*wrapper, BINARY)
        cluster.start_node(follower)
        cluster.command = (BINARY,)
        cluster.wait_until_ready()
        pipeline = cluster.connect_client().pipeline(transaction=False)
        for first in range(0, 2 * LIMIT_BYTES // len(PAYLOAD), 64):
            for number in range(first, first + 64):
                pipeline.execute_command("LOG.APPEND", f"entry-{number}", os.urandom(len(PAYLOAD)))
            pipeline.execute(raise_on_error=False)
            charge_files_to_group(data_directory, group_directory)
        cluster.wait_until_ready()
        charge_files_to_group(data_directory, group_directory)
    finally:
        cluster.kill_nodes(follower)
        run_command("umount", "--lazy", data_directory)


@pytest.mark.release_only
def test_releases_end_the_nospace_of_open_holds(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1,
                            "--set", f"storage.memory_limit_bytes={LIMIT_BYTES}",
                            "--set", "proxy.request_timeout_ms=60000")
    account = "a" * 128

    def make_hold_id(number):
        return f"{number:0255}"

    with RespClient(cluster.get_client_port()) as client:
        def open_holds(numbers):
            """Returns whether all have committed."""
            replies = client.call_pipeline([("LEDGER.HOLD", make_hold_id(number), account, 1)
                                            for number in numbers])
            errors = [str(reply) for reply in replies if not isinstance(reply, list)]
            assert all("NOSPACE" in error for error in errors), errors[0]
            return not errors

        client.call_command("LEDGER.CREDIT", "credit", account, 1 << 40)
        hold_count = 0
        while open_holds(range(hold_count, hold_count + 1000)):
            hold_count += 1000
        for first in range(0, hold_count // 4000 * 1000, 1000):
            replies = client.call_pipeline([("LEDGER.RELEASE", number, make_hold_id(number))
                                            for number in range(first, first + 1000)])
            assert all(isinstance(reply, list) and reply[1] == b"ok" for reply in replies)
        wait_until(lambda: open_holds([hold_count + 1000]))
