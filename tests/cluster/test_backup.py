"""`cidrel backup`, `restore` and `verify` on real processes."""

import concurrent.futures
import itertools
import re
import shutil
import threading

from harness import run_cidrel, wait_until

SMALL_CLUSTER = ("--replicas", 3, "--proxies", 1,
                 "--set", "storage.checkpoint_interval_bytes=65536")
MEMO = b"m" * 200
ACCEPT_UNCONFIRMED = "--accept-unconfirmed-writes"


def credit_account(client, number):
    return client.execute_command("LEDGER.CREDIT", f"credit-{number}", "a", 1, "MEMO", MEMO)


def create_restore_target(start_cluster):
    """Returns a stopped cluster without data directories."""
    target = start_cluster(*SMALL_CLUSTER)
    target.stop()
    shutil.rmtree(target.directory / "data")
    return target


def restore_replicas(target, *arguments, **options):
    names = [word for name in target.list_node_names("replicas") for word in ("--name", name)]
    return target.run_with_config("restore", *names, *arguments, **options)


def restore_unconfirmed(target, *arguments):
    """Checks that the restore succeeds only with --accept-unconfirmed-writes."""
    result = restore_replicas(target, *arguments, check=False)
    assert result.returncode == 1 and ACCEPT_UNCONFIRMED in result.stderr.splitlines()[-1]
    return restore_replicas(target, *arguments, ACCEPT_UNCONFIRMED)


def find_source_end(target, *arguments):
    output = restore_replicas(target, *arguments, check=False).stderr
    match = re.search(r"the source ends at position (\d+)", output)
    assert match, output
    return int(match[1])


def copy_key(source_path, target):
    shutil.copy(source_path, target.directory / "secrets/request-id.key")


def test_backup_under_load_restores_state_ids_and_log(start_cluster, tmp_path):
    source = start_cluster(*SMALL_CLUSTER)
    client = source.connect_client()
    for number in range(1, 601):
        credit_account(client, number)
    hold_reply = client.execute_command("LEDGER.HOLD", "hold", "a", 100)
    first_entries = client.execute_command("LOG.READ", 1, 10, "WITHTIME")

    is_stopped = threading.Event()

    def send_credits():
        for number in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count(601)):
            credit_account(client, number)

    backup = tmp_path / "backup"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        load = pool.submit(send_credits)
        try:
            output = source.run_with_config("backup", "--to", backup).stdout
        finally:
            is_stopped.set()
        load.result()
    position = int(re.search(r"through position (\d+)", output)[1])
    assert position >= 601
    assert "intact backup" in run_cidrel("verify", backup).stdout
    assert "is not empty" in source.run_with_config("backup", "--to", backup, check=False).stderr

    target = create_restore_target(start_cluster)
    assert "request ID key" in restore_replicas(target, "--from", backup, check=False).stderr
    copy_key(backup / "request-id.key", target)
    restore_replicas(target, "--from", backup)
    target.start()
    restored = target.connect_client()
    assert restored.execute_command("LEDGER.BALANCE", "a") == [position, b"ok", position - 1, 100]
    assert restored.execute_command("LEDGER.HOLD", "hold", "a", 100) == hold_reply
    assert credit_account(restored, 1) == [1, b"ok", 1, 0]
    assert restored.execute_command("LOG.READ", 1, 10, "WITHTIME") == first_entries
    assert restored.execute_command("LEDGER.RELEASE", "release", "hold")[0] == position + 1
    assert restored.info()["cluster_id"] != client.info()["cluster_id"]

    # An empty replica must fetch the restored state, which is in no log entry.
    follower = target.list_followers()[0]
    target.kill_nodes(follower)
    shutil.rmtree(target.get_data_directory(follower))
    target.start_node(follower)
    target.wait_until_ready()
    wait_until(lambda: len({target.get_node_status(name)["state_hash"]
                            for name in target.list_node_names("replicas")}) == 1)


def test_backup_before_the_first_checkpoint(start_cluster, tmp_path):
    source = start_cluster("--replicas", 3, "--proxies", 1)
    credit_account(source.connect_client(), 1)
    wait_until(lambda: all(source.get_node_status(name)["commit_position"] == 1
                           for name in source.list_node_names("replicas")))
    output = source.run_with_config("backup", "--to", tmp_path / "backup").stdout
    assert "through position 1" in output


def test_restore_from_the_archive_up_to_a_position(start_cluster, tmp_path):
    source = start_cluster(*SMALL_CLUSTER, "--set", f"log.archive_dir={tmp_path / 'archive'}")
    client = source.connect_client()
    for number in range(1, 1001):
        credit_account(client, number)

    def get_archived_position():
        output = run_cidrel("verify", "--archive-of", source.config_path, check=False).stdout
        match = re.search(r"positions 1 to (\d+)", output)
        return int(match[1]) if match else 0

    wait_until(lambda: get_archived_position() >= 150)
    target = create_restore_target(start_cluster)
    restore_replicas(target, "--archive-of", source.config_path, "--position", 150)
    target.start()
    restored = target.connect_client()
    assert restored.execute_command("LEDGER.BALANCE", "a") == [150, b"ok", 150, 0]
    assert restored.execute_command("REQUEST.GET", "credit-150") == [150, b"ok", 150, 0]
    assert restored.execute_command("REQUEST.GET", "credit-151") is None


def test_verify_checks_a_stopped_replica(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    client = cluster.connect_client()
    for number in range(1000):
        credit_account(client, number)
    directory = cluster.get_data_directory("replica-1")
    wait_until((directory / "checkpoint/manifest").exists)
    assert run_cidrel("verify", directory, check=False).returncode == 1

    cluster.stop()
    assert "intact data directory" in run_cidrel("verify", directory).stdout
    for path in directory.glob("checkpoint/state-*"):
        content = bytearray(path.read_bytes())
        content[15] ^= 1
        path.write_bytes(content)
    result = run_cidrel("verify", directory, check=False)
    assert result.returncode == 1 and "checkpoint/state-" in result.stderr

    cluster.start()
    cluster.wait_until_ready()
    wait_until(lambda: cluster.get_node_status("replica-1")["commit_position"] == 1000)
