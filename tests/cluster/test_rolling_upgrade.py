"""Upgrades without a stop, between `cidrel` and the binary of tests/next_release."""

import pytest
import redis

from harness import BINARY, wait_until
from release_fixture import extract_case, install_case
from traffic import RetryingTraffic

pytestmark = pytest.mark.release_only
NEXT_BINARY = BINARY.parent / "tests/next_release/cidrel_next"


def replace_binary(cluster, name, binary, *, is_killed):
    (cluster.kill_nodes if is_killed else cluster.stop_node)(name)
    cluster.command = (binary,)
    cluster.start_node(name)
    cluster.wait_until_ready()


def collect_field(cluster, field):
    return {status[field] for status in cluster.get_status().values()}


def has_logged(cluster, event):
    return any(event in cluster.read_log(name) for name in cluster.list_node_names("replicas"))


def test_roll_forward_back_and_forward_then_finalize(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 2, "--set", "network.polling=off")
    version, = collect_field(cluster, "cluster_version")
    assert collect_field(cluster, "max_cluster_version") == {version}
    *names, last_name = cluster.list_node_names()
    with RetryingTraffic(cluster) as traffic:
        for round_index, binary in enumerate((NEXT_BINARY, BINARY, NEXT_BINARY)):
            for index, name in enumerate(names, start=round_index):
                replace_binary(cluster, name, binary, is_killed=index % 2 == 0)
                traffic.wait_for_replies(50)
        with pytest.raises(redis.ResponseError, match="upgrade finalize"):
            cluster.connect_client().execute_command("NEXT.COUNT", "first")
        obstacle = f"{last_name} supports only cluster version {version}"
        assert obstacle in cluster.run_with_config("upgrade", "status").stdout
        assert obstacle in cluster.run_with_config("upgrade", "finalize", check=False).stderr

        replace_binary(cluster, last_name, NEXT_BINARY, is_killed=False)
        assert collect_field(cluster, "release") == {"next"}
        assert collect_field(cluster, "cluster_version") == {version}
        assert not has_logged(cluster, "next_message_received")
        assert not has_logged(cluster, "next_record_replayed")
        cluster.run_with_config("upgrade", "finalize")
        wait_until(lambda: collect_field(cluster, "cluster_version") == {version + 1})
        wait_until(lambda: has_logged(cluster, "next_message_received"))
        first_reply = cluster.connect_client().execute_command("NEXT.COUNT", "first")

        leader = cluster.wait_for_leader()
        cluster.kill_nodes(leader)
        cluster.command = (BINARY,)
        result = cluster.run_with_directory("start-node", leader, check=False)
        assert result.returncode == 1 and "start a newer one" in result.stderr
        cluster.command = (NEXT_BINARY,)
        cluster.start_node(leader)
        cluster.wait_until_ready()
        assert has_logged(cluster, "next_record_replayed")
        traffic.wait_for_replies()
    traffic.check_replies()
    client = cluster.connect_client()
    assert client.execute_command("NEXT.COUNT", "first") == first_reply
    assert client.execute_command("NEXT.COUNT", "second")[1:] == [b"ok", 2]


def test_cluster_of_release_0_3_0_gets_new_commands_by_finalize(create_cluster, tmp_path):
    case_directory, expected = extract_case("0.3.0", "killed-disk", tmp_path)
    cluster = create_cluster()
    install_case(cluster, case_directory, expected)
    # Another test's node may listen at the address of the recorded proxy.
    for path in cluster.directory.glob("data/*/settings-proxies"):
        path.unlink()
    cluster.start()
    client = cluster.connect_client()
    commands = [("LEDGER.SETACCOUNT", "new-1", "new", "OVERDRAFT", 5),
                ("LEDGER.DEBIT", "new-2", "new", 9, "FORCE"),
                ("LEDGER.TRANSACTION", "new-3", "INCREMENT", "counter", 1, 1, 1)]
    assert collect_field(cluster, "cluster_version") == {1}
    for command in commands:
        with pytest.raises(redis.ResponseError, match="run `cidrel upgrade finalize`"):
            client.execute_command(*command)

    assert "would raise it" in cluster.run_with_config("upgrade", "status").stdout
    for _ in range(2):
        cluster.run_with_config("upgrade", "finalize")
    cluster.kill_nodes(*cluster.list_node_names())
    cluster.start()
    assert collect_field(cluster, "generation") == {1}
    client = cluster.connect_client()
    for position, command in enumerate(commands, start=len(expected["writes"]) + 1):
        assert client.execute_command(*command)[:2] == [position, b"ok"]
