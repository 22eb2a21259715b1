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
    wait_for_position(cluster, 1010, *REPLICAS[1:])
    cluster.signal_node("replica-0", signal.SIGCONT)

    def get_majority_position():
        return min(cluster.get_node_status(name)["commit_position"] for name in REPLICAS[1:])

    wait_until(lambda: cluster.get_node_status("replica-0")["protocol_state"] == "diverged"
               or get_majority_position() < 1010)
    assert get_majority_position() == 1010
    status = cluster.get_node_status("replica-0")
    assert read_request_ids(cluster) == kept_ids
    assert "a majority serves log_id" in status["reason"] and status["commit_position"] == 30
    replace_disks(cluster, "replica-0")
    wait_for_position(cluster, 1010, *REPLICAS)


def restore_first_half(start_cluster, backup):
    """Returns a stopped cluster with 100 of the 200 writes in `backup`, and their request IDs."""
    source = start_cluster(*SMALL_CLUSTER)
    kept_ids = append_entries(source, "old", 200)[:100]
    wait_for_position(source, 200, *REPLICAS)
    source.run_with_config("backup", "--to", backup)
    source.stop()
    target = create_restore_target(start_cluster)
    copy_key(backup / "request-id.key", target)
    restore_replicas(target, "--from", backup, "--position", 100)
    return target, kept_ids


def restore_first_replica(target, *arguments):
    shutil.rmtree(target.get_data_directory("replica-0"))
    target.run_with_config("restore", "--name", "replica-0", *arguments)
    target.start_node("replica-0")


def test_replicas_restored_to_different_positions_never_mix(start_cluster, tmp_path):
    target, kept_ids = restore_first_half(start_cluster, tmp_path)
    restore_first_replica(target, "--from", tmp_path, "--position", 50)
    for name in ("replica-1", "replica-2", "proxy-0"):
        target.start_node(name)
    wait_until(lambda: "replica 0 was not restored from the same source"
               in target.get_node_status("replica-1")["reason"]
               or target.get_node_status("proxy-0")["ready"], timeout=30)
    assert not target.get_node_status("proxy-0")["ready"], \
        f"LOG.TAIL is {target.connect_client().execute_command('LOG.TAIL')}"

    target.kill_nodes("replica-0")
    restore_first_replica(target, "--from", tmp_path, "--position", 100)
    target.wait_until_ready()
    assert read_request_ids(target) == kept_ids


def test_replica_restored_beyond_its_peers_serves_no_foreign_prefix(start_cluster, tmp_path):
    target, kept_ids = restore_first_half(start_cluster, tmp_path)
    target.start("--set", "protocol.log_memory_bytes=1048576")
    kept_ids += append_entries(target, "new", 6000)  # More than the log in memory.
    target.stop_node("replica-0")
    restore_first_replica(target, "--from", tmp_path)
    status = wait_for_verdict(target, "replica-0")
    assert read_request_ids(target) == kept_ids
    assert not status["ready"] and "a majority serves log_id" in status["reason"]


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
    new_log_id = cluster.connect_client().info().get("log_id")

    request_ids = append_entries(cluster, "new", 5)
    cluster.kill_nodes("replica-2")
    shutil.rmtree(directory)
    (tmp_path / "earlier").rename(directory)
    cluster.start_node("replica-2")
    status = wait_for_verdict(cluster, "replica-2")
    assert read_request_ids(cluster) == request_ids
    assert not status["ready"] and "a majority serves log_id" in status["reason"]
    assert new_log_id != old_log_id


def prepare_rewind(cluster):
    """Commits 200 writes, and returns the request IDs of the 100 that replica-2 has."""
    request_ids = append_entries(cluster, "kept", 100)
    wait_for_position(cluster, 100, *REPLICAS)
    cluster.stop_node("replica-2")
    append_entries(cluster, "lost", 100)
    return request_ids


def rewind_and_append(cluster):
    """Returns the request IDs of the new positions 101 to 250."""
    replace_disks(cluster, "replica-0", "replica-1")
    cluster.start_node("replica-2")
    cluster.get_node_status("replica-2")
    accept_loss(cluster)
    cluster.wait_until_ready("proxy-0")  # Until then, it may refuse commands.
    return append_entries(cluster, "new", 150)


def test_blocked_read_skips_no_write_after_a_rewind(start_cluster):
    # After `request_timeout_ms` without a quorum, the read would get TIMEOUT before the rewind.
    cluster = start_cluster("--replicas", 3, "--proxies", 1,
                            "--set", "proxy.request_timeout_ms=120000")
    prepare_rewind(cluster)
    connection = redis.Connection(port=cluster.get_client_port(), host="127.0.0.1",
                                  socket_timeout=60)
    connection.send_command("LOG.READ", 201, 10, "BLOCK", 0)
    wait_until(lambda: cluster.get_metric("proxy-0", "proxy_blocked_readers") == 1)
    rewind_and_append(cluster)
    with pytest.raises(redis.ConnectionError):
        connection.read_response()


def test_consumers_notice_a_rewind(start_cluster, get_example_command, tmp_path):  # noqa: F811
    cluster = start_cluster("--replicas", 3)
    request_ids = prepare_rewind(cluster)
    output_path = tmp_path / "feed.jsonl"
    output_path.touch()
    command = [*get_example_command("feed_consumer"), output_path]

    with start_example(cluster, *command) as consumer:
        wait_until(lambda: output_path.read_text().count("\n") == 200)
        request_ids += rewind_and_append(cluster)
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


def check_directory_is_refused(cluster, name, message):
    for result in (cluster.run_cidrel("verify", cluster.get_data_directory(name), check=False),
                   cluster.run_with_config("replica", "--name", name, check=False, timeout=30)):
        assert result.returncode == 1 and re.search(message, result.stderr), result.stderr


def test_log_segments_of_another_log_are_refused(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    append_entries(cluster, "old", 100)
    cluster.stop()
    directory = cluster.get_data_directory("replica-0")
    directory.rename(tmp_path / "other")
    cluster.run_with_config("format", "--name", "replica-0")
    cluster.start()
    request_ids = append_entries(cluster, "new", 1)
    cluster.stop()
    segment = min(directory.glob("wal/segment-*"))
    original = segment.read_bytes()
    shutil.copy(tmp_path / "other/wal" / segment.name, segment)
    check_directory_is_refused(cluster, "replica-0", r"write-ahead log of log_id \S+ comes from")
    segment.write_bytes(original)
    cluster.start()
    assert read_request_ids(cluster) == request_ids


def test_checkpoint_with_abandoned_writes_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    append_entries(cluster, "kept", 1)
    wait_for_position(cluster, 1, *REPLICAS)
    cluster.stop_node("replica-2")
    append_entries(cluster, "lost", 1000)
    wait_until(lambda: cluster.get_metric("replica-0", "checkpoints_total"))
    cluster.stop_node("replica-0")
    cluster.get_data_directory("replica-0").rename(tmp_path / "other")
    replace_disks(cluster, "replica-1")
    cluster.start_node("replica-2")
    cluster.get_node_status("replica-2")
    accept_loss(cluster)
    append_entries(cluster, "new", 1)
    wait_for_position(cluster, 2, "replica-2")
    cluster.stop()
    directory = cluster.get_data_directory("replica-2")
    for name in ("checkpoint", "history"):
        shutil.rmtree(directory / name)
        (tmp_path / "other" / name).rename(directory / name)
    shutil.copy(directory / "checkpoint/manifest", directory / "manifest-copy")
    check_directory_is_refused(cluster, "replica-2", r"checkpoint of log_id \S+ comes from")
