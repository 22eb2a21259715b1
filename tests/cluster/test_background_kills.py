"""A replica that is killed at any step of its background work loses nothing."""

import concurrent.futures
import contextlib
import shutil
import threading

import pytest

from harness import run_cidrel
from kill_injection import run_replica_until_call
from resp_client import RespClient
from test_state_transfer import make_leader

pytestmark = pytest.mark.release_only
CHECKPOINT_BYTES = 65536
PIPELINE_DEPTH = 250
REPLICA = "replica-0"


def list_credits(first_number):
    return [("LEDGER.CREDIT", f"credit-{number}", f"account-{number:0100}", number + 1)
            for number in range(first_number, first_number + PIPELINE_DEPTH)]


@contextlib.contextmanager
def send_credits(cluster, pause_s):
    """Sends credits on another thread. Yields the list that receives their replies."""
    replies = []
    is_stopped = threading.Event()

    def send_pipelines():
        with RespClient(cluster.get_client_port()) as client:
            while not is_stopped.wait(pause_s):
                replies.extend(client.call_pipeline(list_credits(len(replies))))

    with concurrent.futures.ThreadPoolExecutor() as pool:
        sender = pool.submit(send_pipelines)
        try:
            yield replies
        finally:
            is_stopped.set()
        sender.result()


def check_credits(cluster, replies):
    """Checks the replies, the request IDs, the balances and the log."""
    assert replies and replies == [[number, b"ok", number, 0]
                                   for number in range(1, len(replies) + 1)]
    with RespClient(cluster.get_client_port()) as client:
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


def list_write_steps(thread, path):
    """Returns the calls of `thread` that write the file `path`, the last on its directory."""
    return [*(f"{thread} {function} .*{path}" for function in ("pwrite", "fsync", "rename")),
            f"{thread} fsync .*/(checkpoint|history)$"]


def check_kills_under_load(start_cluster, patterns, *options, pause_s=0.005, min_offset=0):
    # A single replica has no peer that could repair what a kill leaves behind.
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set=proxy.request_timeout_ms=120000",
                            f"--set=storage.checkpoint_interval_bytes={CHECKPOINT_BYTES}", *options)
    cluster.stop_node(REPLICA)
    with send_credits(cluster, pause_s) as replies:
        for pattern in patterns:
            run_replica_until_call(cluster, REPLICA, pattern, min_offset=min_offset)
        cluster.start_node(REPLICA)
    check_credits(cluster, replies)
    cluster.stop()
    assert "intact" in run_cidrel("verify", cluster.get_data_directory(REPLICA)).stdout


def test_kill_at_each_step_of_a_checkpoint_loses_nothing(start_cluster):
    check_kills_under_load(start_cluster, [
        *list_write_steps("checkpoint", "/state-"), *list_write_steps("dedup-seal", "/dedup-"),
        *list_write_steps("history-write", "/from-"),
        *list_write_steps("checkpoint", "/manifest-copy")[:-1],
        *list_write_steps("checkpoint", "/manifest.tmp")[:-1]])


def test_kill_at_each_step_of_a_merge_loses_nothing(start_cluster):
    check_kills_under_load(start_cluster, [
        *list_write_steps("state-merge", "/state-"), "(rename|remove) .*/state-[^.]*$",
        *list_write_steps("dedup-merge", "/dedup-"), "(rename|remove) .*/dedup-[^.]*$"])


@pytest.mark.slow
@pytest.mark.parametrize("file_kind", ["state", "dedup"])
def test_kill_inside_a_large_merge_output_loses_nothing(start_cluster, file_kind):
    # The file is written in order, so the merge has written all bytes before the offset.
    check_kills_under_load(start_cluster, 3 * [f"{file_kind}-merge pwrite .*/{file_kind}-"],
                           min_offset=3 * CHECKPOINT_BYTES)


def test_kill_at_each_step_of_an_upload_and_a_trim_loses_nothing(start_cluster, tmp_path):
    # The disk scheduler does not slow the archive while the log is idle.
    check_kills_under_load(start_cluster, [
        *list_write_steps("archive", "/archive/.*tmp")[:-1],
        *list_write_steps("archive-plan", "/bounds"),
        *list_write_steps("history-retain", "/bounds"),
        "history-retain (rename|remove) .*segment$",
        "history-retain (rename|remove) .*segment.tmp$",
    ], "--set=log.retention_bytes=20000", f"--set=log.archive_dir={tmp_path / 'archive'}",
        pause_s=0.15)


def test_kill_at_each_step_of_a_transfer_loses_nothing(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--set=wal.catch_up_bytes=0",
                            "--set=storage.checkpoint_interval_bytes=500000",
                            "--set=protocol.log_memory_bytes=65536")
    with RespClient(cluster.get_client_port()) as client:
        replies = [reply for first_number in range(0, 30_000, PIPELINE_DEPTH)
                   for reply in client.call_pipeline(list_credits(first_number))]
    name = cluster.list_followers()[0]
    cluster.kill_nodes(name)
    shutil.rmtree(cluster.get_data_directory(name))
    # At the second rename, one file has been moved and the others have not.
    for pattern, call_number in [("pwrite .*partial$", 1), ("fsync .*partial$", 1),
                                 ("rename .*partial$", 2), ("rename .*/transfer/[^.]*$", 2),
                                 ("checkpoint rename .*/manifest-copy", 1),
                                 ("checkpoint rename .*/manifest.tmp", 1),
                                 ("history-.* rename .*/(from-|.*segment)", 1)]:
        run_replica_until_call(cluster, name, pattern, call_number)
    cluster.start_node(name)
    cluster.wait_until_ready()
    make_leader(cluster, name)
    check_credits(cluster, replies)
    cluster.stop()
    assert "positions 1 to" in run_cidrel("verify", cluster.get_data_directory(name)).stdout
