"""`accept-loss` in a cluster with an archive."""

import os
import shutil

import pytest

from harness import run_cidrel, wait_until
from test_archive import append_entries
from test_restore_sources import read_log, send_credits
from test_salvage import SHAPE, SMALL_CHECKPOINTS, SURVIVOR, accept_loss, start_with_last_disk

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
