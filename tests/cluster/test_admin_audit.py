"""What the audit log says about administrative calls, and how a removed member exits."""

import json
import re
import subprocess

import pytest

from harness import BINARY, REPOSITORY, wait_until
from test_membership import start_with_learners

pytestmark = pytest.mark.release_only


def list_audit_messages(cluster, name):
    lines = cluster.read_log(name).split("\n")[:-1]
    return [json.loads(line)["message"] for line in lines if '"audit_admin_call"' in line]


def test_removal_is_audited_with_the_members_and_ends_the_restarts(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.stop_node("replica-3")
    with subprocess.Popen([BINARY, "replica", "--config", cluster.config_path,
                           "--name", "replica-3"], stderr=subprocess.DEVNULL) as process:
        try:
            cluster.wait_until_ready()
            cluster.run_with_config("member", "remove", "replica-3")
            exit_status = process.wait(timeout=60)
        finally:
            process.kill()
    unit_text = (REPOSITORY / "packaging/systemd/cidrel-replica@.service").read_text()
    assert exit_status == 4 and "\nRestartPreventExitStatus=4\n" in unit_text
    messages = [message for index in range(3)
                for message in list_audit_messages(cluster, f"replica-{index}")]
    for generation, learners in (1, "replica-3"), (2, ""):
        pattern = (rf"propose_seal: ok; generation {generation} with the voters "
                   rf"\[replica-0, replica-1, replica-2], the learners \[{learners}]")
        assert any(re.match(pattern, message) for message in messages), messages


def test_backup_is_audited_on_every_possible_source(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    cluster.wait_until_ready()
    cluster.run_with_config("backup", "--to", tmp_path / "backup")
    for name in cluster.list_node_names("replicas"):
        wait_until(lambda: "backup: ok" in list_audit_messages(cluster, name), timeout=10)
