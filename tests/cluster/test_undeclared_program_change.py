"""Backups and disk replacements after a program has changed across a clean stop."""

import shutil

import pytest

from harness import wait_until
from test_backup import copy_key, restore_replicas
from test_packaging import build_example
from test_restore_sources import SINGLE_NODE

pytestmark = pytest.mark.release_only


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    """Two builds of the key-value example with different fingerprints."""
    original = build_example("key_value", tmp_path_factory.mktemp("programs"))
    changed = shutil.copy(original, original.with_name("changed"))
    changed.write_bytes(changed.read_bytes().replace(b"Sets a key", b"Puts a key"))
    return original, changed


@pytest.fixture
def mixed_cluster(create_cluster, programs):
    """Has one write of each program. Execution hashes stand in for compatible_programs."""
    cluster = create_cluster()
    for position, program in enumerate(programs, start=1):
        if position > 1:
            cluster.stop()
        cluster.command = (program,)
        cluster.start("--replicas", 3, "--proxies", 1)
        if position == 1:
            start_index = max(status.get("last_index", 0)
                              for status in cluster.get_status().values())
        reply = cluster.connect_client().execute_command("KV.SET", position, "key", "value")
        assert reply == [position, b"ok"]
        wait_until(lambda: all(cluster.get_node_status(name)["commit_position"] == position
                               for name in cluster.list_node_names("replicas")))
    wait_until(lambda: all(cluster.get_node_status(name)["checkpoint_index"] > start_index
                           for name in cluster.list_node_names("replicas")))
    return cluster


def test_backup_after_an_undeclared_program_change_is_restorable(
        mixed_cluster, create_cluster, tmp_path):
    mixed_cluster.run_with_config("backup", "--to", tmp_path / "backup")
    mixed_cluster.run_cidrel("verify", tmp_path / "backup")
    target = create_cluster()
    target.command = mixed_cluster.command
    target.start(*SINGLE_NODE)
    target.stop()
    shutil.rmtree(target.directory / "data")
    copy_key(tmp_path / "backup/request-id.key", target)
    result = restore_replicas(target, "--from", tmp_path / "backup", check=False)
    assert result.returncode == 0, result.stderr


def test_disk_is_replaceable_after_an_undeclared_program_change(mixed_cluster):
    name = "replica-2"
    mixed_cluster.stop_node(name)
    shutil.rmtree(mixed_cluster.get_data_directory(name))
    mixed_cluster.run_with_directory("start-node", name, check=False)

    def has_refused_the_log():
        return "was logged by program" in mixed_cluster.read_log(name)

    wait_until(lambda: has_refused_the_log()
               or mixed_cluster.get_status()[name].get("commit_position") == 2)
    assert not has_refused_the_log()
    mixed_cluster.wait_until_ready(name)


def test_disk_that_was_lost_before_the_change_is_replaceable(create_cluster, programs):
    cluster = create_cluster()
    cluster.command = (programs[0],)
    cluster.start("--replicas", 3, "--proxies", 1)
    cluster.connect_client().execute_command("KV.SET", "request", "key", "value")
    wait_until(lambda: all(cluster.get_node_status(name)["commit_position"] == 1
                           for name in cluster.list_node_names("replicas")))
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    cluster.command = (programs[1],)
    for name in "replica-0", "replica-1", "proxy-0":
        cluster.start_node(name)
    cluster.wait_until_ready("proxy-0")
    wait_until(lambda: all(cluster.get_node_status(name)["checkpoint_index"] > 0
                           for name in ("replica-0", "replica-1")))
    cluster.start_node("replica-2")
    cluster.wait_until_ready()
    assert cluster.get_node_status("replica-2")["commit_position"] == 1
