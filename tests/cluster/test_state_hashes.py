"""Replicas compare their state hashes long before a checkpoint."""

import pytest

from harness import wait_until
from test_packaging import build_example

pytestmark = pytest.mark.release_only


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    """KV.SET stores the environment variable VALUE."""
    def read_value_from_environment(text):
        return "#include <cstdlib>\n" + text.replace("state.put(key, command.arguments[1].bytes);",
                                                     'state.put(key, std::getenv("VALUE"));')

    return build_example("key_value", tmp_path_factory.mktemp("program"),
                         read_value_from_environment)


def test_learner_with_another_state_hash_stops(create_cluster, program):
    cluster = create_cluster()
    cluster.command = ("env", "VALUE=majority", program)
    cluster.start("--replicas", 3, "--proxies", 1)
    cluster.command = ("env", "VALUE=minority", program)
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    assert cluster.connect_client().execute_command("KV.SET", "request", "key", "") == [1, b"ok"]
    wait_until(lambda: cluster.get_node_status("replica-3")["protocol_state"] == "diverged")
    assert "state hash" in cluster.get_node_status("replica-3")["reason"]
    cluster.wait_until_ready("replica-0", "replica-1", "replica-2", "proxy-0")


def test_leader_with_another_state_hash_stops(create_cluster, program):
    cluster = create_cluster()
    cluster.command = ("env", "VALUE=majority", program)
    cluster.start("--replicas", 3, "--proxies", 1)
    cluster.stop_node("replica-0")
    cluster.command = ("env", "VALUE=minority", program)
    cluster.start_node("replica-0")
    cluster.wait_until_ready()
    cluster.run_with_config("transfer-leader", "replica-0")
    client = cluster.connect_client()
    assert client.execute_command("KV.SET", "request", "key", "") == [1, b"ok"]

    wait_until(lambda: cluster.get_node_status("replica-0")["protocol_state"] == "diverged")
    assert "state hash" in cluster.get_node_status("replica-0")["reason"]
    cluster.wait_until_ready("replica-1", "replica-2", "proxy-0")
    assert client.execute_command("KV.GET", "key")[-1] == b"majority"
