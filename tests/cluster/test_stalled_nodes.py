"""A command that acts on the nodes' answers does not take a stalled node for a dead one."""

import shutil
import signal
import subprocess
import time

import pytest

from harness import BINARY, wait_until

pytestmark = pytest.mark.release_only

# Beyond the 1.2 s that `cidrel status` waits.
STALL_SECONDS = 1.6


def run_during_stall(cluster, names, *arguments):
    """Returns the exit status and standard error of a subcommand, while `names` stall."""
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    with subprocess.Popen([BINARY, *arguments, "--config", cluster.config_path],
                          stderr=subprocess.PIPE, text=True) as process:
        time.sleep(STALL_SECONDS)
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)
        _, errors = process.communicate(timeout=120)
    return process.returncode, errors


def test_format_sees_the_founding_of_stalled_replicas(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    cluster.connect_client().execute_command("LOG.APPEND", "id", "payload")
    cluster.kill_nodes("replica-2")
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    names = ("replica-0", "replica-1")
    wait_until(lambda: all(cluster.get_node_status(name)["commit_position"] for name in names))
    exit_status, errors = run_during_stall(cluster, names, "format", "--name", "replica-2")
    assert exit_status == 1 and "has been founded" in errors


def test_key_activation_waits_for_a_stalled_proxy(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    new_key = cluster.run_with_config("key", "add").stdout.strip()
    cluster.run_with_config("reload")
    exit_status, errors = run_during_stall(cluster, ["proxy-0"], "key", "activate", new_key)
    assert exit_status == 0, errors
