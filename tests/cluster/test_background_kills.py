"""A replica that is killed while it writes a checkpoint or a merge loses nothing."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

from harness import wait_until
from resp_client import RespClient, encode_command

CHECKPOINT_BYTES = 65536
PIPELINE_DEPTH = 1000
MAX_COMMAND_COUNT = 500_000
KILL_COUNT = 3
REPLICA = "replica-0"


def list_files_being_written(pid):
    """Returns the name and the size of each file that the process has open for writing."""
    files = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            path = link.readlink()
            if path.parent.name == "checkpoint" and link.lstat().st_mode & 0o200:
                files.append((path.name, path.stat().st_size))
    return files


def is_stopped(pid):
    states = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.append((task / "stat").read_text().rpartition(")")[2].split()[0])
    return set(states) == {"T"}


def stop_while_writing(pid, prefix, min_bytes):
    """Returns True, with the process stopped, if it is in the middle of such a file."""
    def is_writing():
        return any(name.startswith(prefix) and size >= min_bytes
                   for name, size in list_files_being_written(pid))

    deadline = time.monotonic() + 0.02
    while time.monotonic() < deadline:
        if is_writing():
            os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: is_stopped(pid))
            if is_writing():
                return True
            os.kill(pid, signal.SIGCONT)
    return False


def get_account(number):
    return f"account-{number:0100}"


def list_credits(first_number):
    return [("LEDGER.CREDIT", f"credit-{number}", get_account(number), number + 1)
            for number in range(first_number, first_number + PIPELINE_DEPTH)]


# Only a merge writes a file that is larger than the log between two checkpoints.
@pytest.mark.release_only
@pytest.mark.parametrize("prefix, min_bytes", [
    pytest.param("manifest", 0, id="checkpoint"),
    pytest.param("state-", 3 * CHECKPOINT_BYTES, id="state_merge"),
    pytest.param("dedup-", 3 * CHECKPOINT_BYTES, id="index_merge")])
def test_kill_in_the_middle_loses_nothing(start_cluster, prefix, min_bytes):
    # A single replica has no peer that could repair what the kill leaves behind.
    cluster = start_cluster(
        "--replicas", 1, "--proxies", 1, "--set=proxy.request_timeout_ms=120000",
        f"--set=storage.checkpoint_interval_bytes={CHECKPOINT_BYTES}")
    with RespClient(cluster.get_client_port()) as client:
        replies = []
        kill_count = 0
        while kill_count < KILL_COUNT:
            assert len(replies) < MAX_COMMAND_COUNT, f"no {prefix} file was seen being written"
            client.send_bytes(b"".join(encode_command(*words)
                                       for words in list_credits(len(replies))))
            if stop_while_writing(cluster.get_pid(REPLICA), prefix, min_bytes):
                cluster.kill_nodes(REPLICA)
                cluster.start_node(REPLICA)
                kill_count += 1
            replies += [client.read_reply() for _ in range(PIPELINE_DEPTH)]

        assert replies == [[number + 1, b"ok", number + 1, 0] for number in range(len(replies))]
        for first_number in range(0, len(replies), PIPELINE_DEPTH):
            credits = list_credits(first_number)
            expected = replies[first_number:first_number + PIPELINE_DEPTH]
            assert client.call_pipeline(credits) == expected
            balances = client.call_pipeline([("LEDGER.BALANCE", words[2]) for words in credits])
            assert [reply[2] for reply in balances] == [words[3] for words in credits]
        entries = []
        while page := client.call_command("LOG.READ", len(entries) + 1, 1000):
            entries += page
        assert [reply for _, _, reply in entries] == replies
