"""Restores from the directory of a follower that has missed an acknowledged write."""

import pytest
from harness import wait_until
from test_backup import find_source_end, restore_unconfirmed
from test_restore_sources import create_target, read_log, send_credits

pytestmark = pytest.mark.release_only


def start_source(start_cluster):
    """Returns a cluster, and a follower that receives only the batches of proxy-1."""
    # After its leader timeout, the follower would get no further batch into its log.
    source = start_cluster("--proxies", 2, "--enable-faults", "--set", "ordering=deadline",
                           "--set", "protocol.leader_timeout_ms=60000")
    send_credits(source, 1, 10)
    follower = source.list_followers()[0]
    wait_until(lambda: source.get_node_status(follower)["commit_position"] == 10)
    others = [f"replica-{index}" for index in range(5) if f"replica-{index}" != follower]
    source.inject_fault("partition", follower, ",".join([*others, "proxy-0"]))
    return source, follower


def restore_follower(start_cluster, source, follower):
    """Returns the logs of the source, and of a restore through the follower's last position."""
    entries = read_log(source)
    source.stop()
    target = create_target(start_cluster, source)
    arguments = ("--from", source.get_data_directory(follower))
    restore_unconfirmed(target, *arguments, "--position", find_source_end(target, *arguments))
    target.start()
    return entries, read_log(target)


def test_restore_ends_before_a_write_that_the_follower_has_missed(start_cluster):
    source, follower = start_source(start_cluster)
    source.connect_client(0).execute_command("LEDGER.CREDIT", "missed", "new", 5)
    client = source.connect_client(1)
    # The proxy's next batches know that position 11 has committed.
    assert client.execute_command("LOG.READ", 11, 1, "BLOCK", 0)
    for number in range(20):
        client.execute_command("LEDGER.DEBIT", f"debit-{number}", "new", 1)
    entries, restored_entries = restore_follower(start_cluster, source, follower)
    assert len(restored_entries) >= 10 and restored_entries == entries[:len(restored_entries)]
