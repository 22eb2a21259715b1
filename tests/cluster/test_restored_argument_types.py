"""An open bug: journal/bugs/restore_accepts_changed_arguments.md."""

import shutil

import pytest

from test_known_deployment_issues import KnownIssue

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(raises=KnownIssue, reason="a backup lacks the record of argument types")
def test_restore_keeps_the_record_of_argument_types(start_cluster, tmp_path):
    source, target = (start_cluster("--replicas", 1, "--proxies", 1) for _ in range(2))
    source.connect_client().execute_command("LEDGER.CREDIT", "id", "alice", 1)
    assert b"opcode_16" in (source.get_data_directory("replica-0") / "settings").read_bytes()
    source.run_with_config("backup", "--to", tmp_path / "backup")
    target.stop()
    shutil.rmtree(target.directory / "data")
    shutil.copy(tmp_path / "backup/request-id.key", target.directory / "secrets")
    target.run_with_config("restore", "--from", tmp_path / "backup", "--name", "replica-0")
    path = target.get_data_directory("replica-0") / "settings"
    if not path.exists() or b"opcode_16" not in path.read_bytes():
        raise KnownIssue("the first program to start can have any argument types")
