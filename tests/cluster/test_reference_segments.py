"""A history whose commands are only in the sealed segments of the write-ahead log."""

import random
import re
import shutil

import pytest
import redis

from harness import run_cidrel, wait_until
from test_backup import copy_key, restore_replicas

# Reference segments need this limit, which takes too long to reach under a sanitizer.
pytestmark = pytest.mark.release_only
RETENTION_BYTES = 256 << 20
OPTIONS = ("--proxies", 1, "--set", f"log.retention_bytes={RETENTION_BYTES}")
PAYLOAD_BYTES = 60_000
RANDOM_BYTES = random.Random(1).randbytes(2 * PAYLOAD_BYTES)


def get_payload(position):
    return RANDOM_BYTES[position:position + PAYLOAD_BYTES]


def append_entries(cluster, first, last):
    pipeline = cluster.connect_client().pipeline(transaction=False)
    for position in range(first, last + 1):
        pipeline.execute_command("LOG.APPEND", f"id-{position}", get_payload(position))
    assert pipeline.execute()[-1][0] == last


def check_log(cluster, last):
    """Returns the oldest position that was not trimmed."""
    client = cluster.connect_client()
    position = first = 1
    while position <= last:
        try:
            for entry in client.execute_command("LOG.READ", position, 100):
                assert entry == [position, [b"LOG.APPEND", b"id-%d" % position,
                                            get_payload(position)], [position, b"ok"]]
                position += 1
        except redis.ResponseError as error:
            position = first = int(re.match(r"TRIMMED \D+(\d+)", str(error))[1])
    return first


def list_reference_segments(cluster, name="replica-0"):
    return list(cluster.get_data_directory(name).glob("history/*.references"))


def test_kills_during_trims_keep_the_retained_log_and_bound_the_disk(start_cluster):
    cluster = start_cluster("--replicas", 1, *OPTIONS)
    # Each burst ends just after a checkpoint has begun, which seals and trims.
    for first in range(1, 7875, 1125):
        append_entries(cluster, first, first + 1124)
        if first > 4000:
            cluster.kill_nodes("replica-0")
            cluster.start()
    wait_until(lambda: cluster.get_metric("replica-0", "history_bytes") < 1.5 * RETENTION_BYTES)
    assert list_reference_segments(cluster)
    assert 1 < check_log(cluster, 7875) < 7875 - RETENTION_BYTES // 2 // PAYLOAD_BYTES


def test_missing_log_segment_is_found_and_repaired_before_the_replica_is_ready(start_cluster):
    cluster = start_cluster("--replicas", 3, *OPTIONS)
    # The first 1,100 entries are copied, because the density of the log is not yet known.
    append_entries(cluster, 1, 2400)
    directory = cluster.get_data_directory("replica-0")
    wait_until(lambda: cluster.get_metric("replica-0", "history_referenced_log_bytes") >= 48 << 20)
    # A segment counts only once its checkpoint is published.
    wait_until(lambda: cluster.get_metric("replica-0", "checkpoints_pending") == 0)
    cluster.stop_node("replica-0")
    assert "intact" in run_cidrel("verify", directory).stdout
    sorted(directory.glob("wal/*.through-*"))[-2].unlink()
    assert ".references" in run_cidrel("verify", directory, check=False).stderr
    cluster.start_node("replica-0")
    cluster.wait_until_ready()
    cluster.stop()
    assert "positions 1 to" in run_cidrel("verify", directory).stdout


@pytest.mark.parametrize("source_kind", ["backup", "data directory"])
def test_restore_reads_the_referenced_commands(start_cluster, tmp_path, source_kind):
    source = start_cluster("--replicas", 1, *OPTIONS)
    append_entries(source, 1, 2400)
    directory = source.get_data_directory("replica-0")
    wait_until(lambda: any(int(path.name[:20]) > 2000 for path in list_reference_segments(source)))
    if source_kind == "backup":
        directory = tmp_path / "backup"
        source.run_with_config("backup", "--to", directory)
    source.stop()
    target = start_cluster("--replicas", 1, "--proxies", 1)
    target.stop()
    shutil.rmtree(target.directory / "data")
    copy_key(source.directory / "secrets/request-id.key", target)
    restore_replicas(target, "--from", directory, "--position", 2000)
    shutil.rmtree(directory)
    target.start()
    assert check_log(target, 2000) == 1
