"""Open bugs of `cidrel member`."""

import subprocess

import pytest

from harness import BINARY, wait_until
from test_membership import start_with_learners

pytestmark = pytest.mark.release_only


class KnownIssue(Exception):
    """The expected failure. Any other exception fails the test."""


@pytest.mark.xfail(strict=True, raises=KnownIssue,
                   reason="only a member that does not answer the command counts as absent")
def test_allow_absent_accepts_a_partitioned_member(start_cluster):
    cluster = start_with_learners(start_cluster, 1)
    cluster.inject_fault("partition", "replica-3", "replica-0,replica-1,replica-2")
    wait_until(lambda: not cluster.get_node_status("replica-3")["ready"])
    arguments = [BINARY, "member", "set-voters", "replica-0,replica-1,replica-3", "--allow-absent",
                 "--config", cluster.config_path]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as command:
        for line in command.stderr:
            # The refusal follows 30 s after the first report of this wait.
            if "replica-3" in line:
                command.kill()
                raise KnownIssue(line)
    assert command.returncode == 0
