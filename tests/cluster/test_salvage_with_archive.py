"""`accept-loss` in a cluster with an archive."""

import os
import shutil

import pytest

from harness import run_cidrel, wait_until
from resp_client import RespClient
from test_archive import append_entries
from test_given_up_ids import NO_CHECKPOINTS, start_without_ids
from test_restore_sources import SINGLE_NODE, read_log, send_credits
from test_salvage import (CREDIT_COUNT, SHAPE, SMALL_CHECKPOINTS, SURVIVOR,
                          accept_loss, flip_bit, list_credits, start_nodes, start_with_last_disk)

pytestmark = pytest.mark.release_only


def test_last_disk_without_wal_and_bounds_reads_its_archive(start_cluster, tmp_path):
    cluster = start_cluster(*SHAPE, SMALL_CHECKPOINTS, "--set=log.retention_bytes=100000",
                            f"--set=log.archive_dir={tmp_path / 'archive'}")
    for first in range(1, 300, 10):
        append_entries(cluster, first, first + 9)
    wait_until(lambda: cluster.get_metric(SURVIVOR, "history_first_position") > 100)
    entries = read_log(cluster)
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory(SURVIVOR) / "wal")
    os.truncate(cluster.get_data_directory(SURVIVOR) / "history/bounds", 20)
    start_with_last_disk(cluster)
    accept_loss(cluster)
    send_credits(cluster, 1, 2000)
    log_id = cluster.get_node_status(SURVIVOR)["log_id"]
    wait_until(lambda: " 1 to " in run_cidrel("verify", "--archive-of", cluster.config_path,
                                              "--log-id", log_id, check=False).stdout)
    assert read_log(cluster)[:100] == entries[:100]


def find_credit_replies(cluster):
    with RespClient(cluster.get_client_port()) as client:
        return client.call_pipeline([("REQUEST.GET", words[1])
                                     for words in list_credits(CREDIT_COUNT)])


@pytest.mark.parametrize("pattern", ["state-*", "dedup-*"])
def test_rebuild_from_a_returned_archive_regains_no_id_by_itself(start_cluster, tmp_path, pattern):
    cluster = start_cluster(*SINGLE_NODE, SMALL_CHECKPOINTS, "--set=log.retention_bytes=100000",
                            "--set=proxy.request_timeout_ms=120000",
                            f"--set=log.archive_dir={tmp_path / 'archive'}")
    with RespClient(cluster.get_client_port()) as client:
        client.call_pipeline(list_credits(CREDIT_COUNT))
        # Trimming needs further checkpoints.
        wait_until(lambda: client.call_command("LOG.APPEND", os.urandom(8).hex(),
                                               os.urandom(20_000)) and
                   cluster.get_metric("replica-0", "history_first_position") > 1)
    cluster.stop()
    cluster.start(*NO_CHECKPOINTS)
    cluster.stop()
    shutil.move(tmp_path / "archive", tmp_path / "unmounted")
    start_without_ids(cluster, "replica-0")
    assert "some request IDs" in accept_loss(cluster)
    expected_replies = find_credit_replies(cluster)
    assert None in expected_replies
    cluster.stop()

    shutil.copytree(tmp_path / "unmounted", tmp_path / "archive", dirs_exist_ok=True)
    for path in cluster.get_data_directory("replica-0").glob(f"checkpoint/{pattern}"):
        flip_bit(path, path.stat().st_size - 1)
    start_nodes(cluster)
    wait_until(lambda: any(map(cluster.get_node_status("replica-0").get,
                               ("ready", "checkpoint_lacks"))))
    if pattern == "state-*":
        cluster.wait_until_ready()
        assert find_credit_replies(cluster) == expected_replies
    else:
        # Other IDs need a higher id_loss_count, which makes the peers fetch this checkpoint.
        assert cluster.get_node_status("replica-0").get("checkpoint_lacks") == "request_ids"
        cluster.stop()
        # The logged REQUEST.GET commands get other replies with the regained IDs.
        for path in cluster.get_data_directory("replica-0").glob("execution-hashes-*"):
            path.unlink()
        start_nodes(cluster)
        cluster.run_with_config("accept-loss", "--confirm-data-loss", "--accept-changed-replies")
        cluster.wait_until_ready()
        assert cluster.get_node_status("replica-0")["id_loss_count"] == 2
