"""A replica stays within its memory limit, whatever its caches and buffers could hold."""

import re
from pathlib import Path

import pytest

from harness import BINARY, run_command, wait_until
from resp_client import RespClient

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
