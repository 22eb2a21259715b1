"""Two histories never share a log_id, whatever the operator repeats or mixes up."""

import json
import re
import shutil
import signal

import pytest
import redis
from harness import run_command, wait_until
from test_backup import SMALL_CLUSTER, copy_key, create_restore_target, restore_replicas
from test_client_examples import create_environment, start_example
from test_client_examples import get_example_command  # noqa: F401

REPLICAS = ("replica-0", "replica-1", "replica-2")


def append_entries(cluster, prefix, count):
    """Returns the request IDs."""
    request_ids = [f"{prefix}-{number}" for number in range(count)]
    pipeline = cluster.connect_client().pipeline(transaction=False)
    for request_id in request_ids:
        pipeline.execute_command("LOG.APPEND", request_id, "x" * 200)
    pipeline.execute()
    return request_ids


def read_request_ids(cluster):
    client = cluster.connect_client()
    request_ids = []
    while entries := client.execute_command("LOG.READ", len(request_ids) + 1, 10000):
        request_ids += [command[1].decode() for _, command, _ in entries]
    return request_ids


def wait_for_position(cluster, position, *names):
    wait_until(lambda: all(cluster.get_node_status(name)["commit_position"] == position
                           for name in names))


def replace_disks(cluster, *names):
    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))
    for name in names:
        cluster.start_node(name)
        cluster.get_node_status(name)


def accept_loss(cluster):
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    log_id = cluster.get_node_status("replica-1").get("log_id")
    wait_until(lambda: cluster.get_node_status("proxy-0").get("log_id") == log_id)


def wait_for_verdict(cluster, name):
    """Returns the replica's status once it has stopped, or has joined the others."""
    def fetch_final_status():
        statuses = cluster.get_status()
        is_final = statuses[name].get("protocol_state") == "diverged" or all(
            statuses[other].get("ready") and statuses[other].get("log_id")
            == statuses[name].get("log_id") for other in REPLICAS)
        return statuses[name] if is_final else None

    return wait_until(fetch_final_status)


def test_repeated_accept_loss_keeps_both_histories(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    kept_ids = append_entries(cluster, "kept", 10)
    wait_for_position(cluster, 10, *REPLICAS)
    cluster.stop_node("replica-2")
    replace_disks(cluster, "replica-1")
    accept_loss(cluster)
    append_entries(cluster, "first", 20)
    for _ in range(4):  # The first history gets the higher view.
        cluster.run_with_config("transfer-leader")
        cluster.wait_until_ready("replica-0", "replica-1")
    wait_for_position(cluster, 30, "replica-0")

    cluster.signal_node("replica-0", signal.SIGSTOP)
    replace_disks(cluster, "replica-1")
    cluster.start_node("replica-2")
    cluster.get_node_status("replica-2")
    cluster.kill_nodes("proxy-0")
    cluster.start_node("proxy-0")
    accept_loss(cluster)
    kept_ids += append_entries(cluster, "second", 1000)
    cluster.signal_node("replica-0", signal.SIGCONT)

    status = wait_for_verdict(cluster, "replica-0")
    assert read_request_ids(cluster) == kept_ids
    assert "a majority serves log_id" in status["reason"] and status["commit_position"] == 30
    replace_disks(cluster, "replica-0")
    wait_for_position(cluster, 1010, *REPLICAS)


def test_replicas_restored_to_different_positions_never_mix(start_cluster, tmp_path):
    source = start_cluster(*SMALL_CLUSTER)
    kept_ids = append_entries(source, "old", 200)[:100]
    wait_for_position(source, 200, *REPLICAS)
    backup = tmp_path / "backup"
    source.run_with_config("backup", "--to", backup)
    source.stop()
    target = create_restore_target(start_cluster)
    copy_key(backup / "request-id.key", target)

    def restore_first_replica(*arguments):
        shutil.rmtree(target.get_data_directory("replica-0"))
        target.run_with_config("restore", "--name", "replica-0", "--from", backup, *arguments)
        target.start_node("replica-0")

    restore_replicas(target, "--from", backup, "--position", 100)
    restore_first_replica("--position", 50)
    for name in ("replica-1", "replica-2", "proxy-0"):
        target.start_node(name)
    wait_until(lambda: "replica 0 was not restored from the same source"
               in target.get_node_status("replica-1")["reason"], timeout=30)
    assert not target.get_node_status("proxy-0")["ready"]

    target.kill_nodes("replica-0")
    restore_first_replica("--position", 100)
    target.wait_until_ready()
    kept_ids += append_entries(target, "new", 1000)
    target.stop_node("replica-0")
    restore_first_replica()
    assert "a majority serves log_id" in wait_for_verdict(target, "replica-0")["reason"]
    assert read_request_ids(target) == kept_ids


def test_founding_again_yields_another_log_id_and_refuses_an_earlier_disk(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    append_entries(cluster, "old", 10)
    cluster.run_with_config("transfer-leader")
    old_log_id = cluster.connect_client().info().get("log_id")
    cluster.stop()
    directory = cluster.get_data_directory("replica-2")
    directory.rename(tmp_path / "earlier")
    shutil.rmtree(cluster.directory / "data")
    for name in REPLICAS:
        cluster.run_with_config("format", "--name", name)
    cluster.start()
    assert cluster.connect_client().info().get("log_id") != old_log_id

    request_ids = append_entries(cluster, "new", 5)
    cluster.kill_nodes("replica-2")
    shutil.rmtree(directory)
    (tmp_path / "earlier").rename(directory)
    cluster.start_node("replica-2")
    assert "a majority serves log_id" in wait_for_verdict(cluster, "replica-2")["reason"]
    assert read_request_ids(cluster) == request_ids


def test_consumers_notice_a_rewind(start_cluster, get_example_command, tmp_path):  # noqa: F811
    cluster = start_cluster("--replicas", 3)
    request_ids = append_entries(cluster, "kept", 100)
    wait_for_position(cluster, 100, *REPLICAS)
    cluster.stop_node("replica-2")
    append_entries(cluster, "lost", 100)
    output_path = tmp_path / "feed.jsonl"
    output_path.touch()
    command = [*get_example_command("feed_consumer"), output_path]
    connection = redis.Connection(port=cluster.get_client_port(), host="127.0.0.1",
                                  socket_timeout=60)
    connection.send_command("LOG.READ", 201, 10, "BLOCK", 0)

    with start_example(cluster, *command) as consumer:
        wait_until(lambda: output_path.read_text().count("\n") == 200)
        replace_disks(cluster, "replica-0", "replica-1")
        cluster.start_node("replica-2")
        cluster.get_node_status("replica-2")
        accept_loss(cluster)
        request_ids += append_entries(cluster, "new", 150)
        with pytest.raises(redis.ConnectionError):
            connection.read_response()
        assert consumer.wait(timeout=60) == 1
    lines = output_path.read_text().splitlines(keepends=True)
    assert len(lines) == 200
    log_id = cluster.get_node_status("proxy-0")["log_id"]
    assert log_id in run_command(*command, env=create_environment(cluster), check=False).stderr

    output_path.write_text("".join(lines[:100]))
    with start_example(cluster, *command, log_id):
        wait_until(lambda: output_path.read_text().count("\n") == 250)
    assert [json.loads(line)["command"][1]
            for line in output_path.read_text().splitlines()] == request_ids


# The first case precedes the replica's first checkpoint.
@pytest.mark.parametrize("own_count, has_copy", [(10, False), (1000, False), (1000, True)])
def test_checkpoint_of_another_log_never_replaces_the_state(start_cluster, tmp_path, own_count,
                                                            has_copy):
    cluster = start_cluster(*SMALL_CLUSTER)
    for number in range(300):
        append_entries(cluster, f"old-{number}", 5)
    cluster.run_with_config("backup", "--to", tmp_path / "backup")
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    for name in REPLICAS:
        cluster.run_with_config("format", "--name", name)
    cluster.start()
    request_ids = append_entries(cluster, "new", own_count)
    cluster.stop_node("replica-0")
    directory = cluster.get_data_directory("replica-0") / "checkpoint"
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "backup/checkpoint", directory)
    if has_copy:
        shutil.copy(directory / "manifest", directory.parent / "manifest-copy")
    log_size = len(cluster.read_log("replica-0"))
    cluster.run_with_directory("start-node", "replica-0", check=False)

    outcome = wait_until(lambda: re.search(
        'another data directory|"event":"(recovering|following|view_change)"',
        cluster.read_log("replica-0")[log_size:]))
    assert outcome[1] in (None, "recovering")
    for number in range(400):
        request_ids += append_entries(cluster, f"later-{number}", 1)
    if outcome[1]:
        assert wait_for_verdict(cluster, "replica-0")["protocol_state"] == "diverged"
    assert read_request_ids(cluster) == request_ids
