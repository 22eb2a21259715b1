"""What replicas and `cidrel accept-loss` say after a restore."""

import pytest

from harness import wait_until
from test_backup import (SMALL_CLUSTER, copy_key, create_restore_target, credit_account,
                         restore_replicas)

pytestmark = pytest.mark.release_only


@pytest.fixture
def target(start_cluster, tmp_path):
    """A stopped cluster without data directories, for the backup in `tmp_path`."""
    source = start_cluster(*SMALL_CLUSTER)
    credit_account(source.connect_client(), 1)
    source.run_with_config("backup", "--to", tmp_path)
    source.stop()
    cluster = create_restore_target(start_cluster)
    copy_key(tmp_path / "request-id.key", cluster)
    return cluster


def test_restored_disk_is_not_reported_as_old(target, tmp_path):
    restore_replicas(target, "--from", tmp_path)
    target.start()
    assert credit_account(target.connect_client(), 2)[0] == 2
    target.stop()
    assert "the disk is an old one" not in target.read_log("replica-0")


def test_accept_loss_promises_no_recovery_of_formatted_and_restored_replicas(target, tmp_path):
    target.run_with_config("restore", "--name", "replica-0", "--from", tmp_path)
    for name in ("replica-1", "replica-2"):
        target.run_with_config("format", "--name", name)
    for name in target.list_node_names("replicas"):
        target.start_node(name)
    wait_until(lambda: "shows what it waits for" in
               target.run_with_config("accept-loss", check=False).stderr)
    wait_until(lambda: "not restored from the same source" in
               target.run_with_config("status").stdout)
