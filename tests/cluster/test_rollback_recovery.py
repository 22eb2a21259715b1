"""The archive holds writes that a disk has lost in a rollback which no replica could detect."""

import re
import shutil
from pathlib import Path

import pytest
from harness import wait_until
from test_backup import restore_replicas
from test_old_disks import roll_back_in_place
from test_restore_sources import (FREQUENT_CHECKPOINTS, SINGLE_NODE, create_target, read_log,
                                  send_credits)

pytestmark = pytest.mark.release_only


def write_until_archived(cluster, prefix, position):
    client = cluster.connect_client()
    archive_directory = Path(cluster.read_config()["log"]["archive_dir"])
    pattern = f"*/log-{cluster.get_node_status('replica-0')['log_id']}/*/*.segment"

    def is_archived():
        tail = client.execute_command("LOG.TAIL")
        client.execute_command("LOG.APPEND", f"{prefix}-{tail}", "x" * 20000)
        return max((int(path.name.split("-")[0])
                    for path in archive_directory.glob(pattern)), default=0) >= position

    wait_until(is_archived)


@pytest.fixture
def source(start_cluster, tmp_path):
    """A stopped cluster whose positions 11 to 20 differ from those in its archive."""
    cluster = start_cluster(*SINGLE_NODE, "--set", f"log.archive_dir={tmp_path / 'archive'}")
    directory, snapshot = cluster.get_data_directory("replica-0"), tmp_path / "snapshot"
    send_credits(cluster, 1, 10)
    cluster.stop()
    shutil.copytree(directory, snapshot)
    config_text = cluster.config_path.read_text()
    cluster.start(*FREQUENT_CHECKPOINTS)
    write_until_archived(cluster, "lost", 20)
    mappings = Path(f"/proc/{cluster.get_pid('replica-0')}/maps").read_text()
    cluster.stop()
    for path in list(filter(Path.is_file, directory.rglob("*"))):
        if not (snapshot / path.relative_to(directory)).exists():
            path.unlink()
    roll_back_in_place(snapshot, directory)
    for path in set(re.findall(r"/dev/shm/cidrel-mark-\w+", mappings)):
        Path(path).unlink()
    cluster.config_path.write_text(config_text)
    # The replica would stop beside a reachable archive.
    archive, unmounted = tmp_path / "archive", tmp_path / "unmounted"
    archive.rename(unmounted)
    cluster.start()
    for position in range(11, 21):
        send_credits(cluster, position, position)
    cluster.stop()
    shutil.rmtree(archive, ignore_errors=True)
    unmounted.rename(archive)
    return cluster


def test_restore_refuses_an_archive_that_contradicts_committed_writes(source, start_cluster):
    result = restore_replicas(create_target(start_cluster, source),
                              "--from", source.get_data_directory("replica-0"),
                              "--archive-of", source.config_path, "--position", 20, check=False)
    assert result.returncode == 1 and "hold different writes" in result.stderr


def test_runbook_renews_the_log_and_archiving_resumes(source, start_cluster):
    (source.get_data_directory("replica-0") / "identity.anchor").unlink()
    source.start()
    assert "log_renewed" in source.read_log("replica-0")
    source.stop()
    source.start(*FREQUENT_CHECKPOINTS)
    write_until_archived(source, "new", 30)
    target = create_target(start_cluster, source)
    restore_replicas(target, "--archive-of", source.config_path, "--position", 30,
                     "--log-id", source.get_node_status("replica-0")["log_id"])
    target.start()
    assert read_log(target) == read_log(source)[:30]
