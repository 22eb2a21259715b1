"""The stage breakdown, the quorum floor, and the profiles that differ in how they send load."""

import subprocess

import pytest

from harness import BINARY, reserve_port_range, run_cidrel
from test_bench import SMALL_LOAD, run_bench, run_profile


@pytest.mark.exclusive
def test_dedicated_profile_times_one_proxy_in_each_zone(tmp_path):
    with reserve_port_range() as base_port:
        result = run_bench(tmp_path, "--profile", "dedicated", "--proxies", 5, "--replicas", 3,
                           "--zone-rtt-us", 20000, "--base-port", base_port, "--data-dir", tmp_path)
    for zone in "abc":
        assert result["latency_by_zone"][zone]["commands"] == pytest.approx(200, rel=0.4)
    assert result["background_latency"]["commands"] == pytest.approx(400, rel=0.3)
    stages = result["median_stages_us"]
    assert min(stages.values()) >= 0
    assert stages["replication"] + stages["from_replica"] >= 20000


def test_batch_rate_profile_commits_without_proxies(shared_cluster, tmp_path):
    result = run_bench(tmp_path, "--profile", "batch-rate", "--config", shared_cluster.config_path)
    assert result["check"]["log_entries"] > 500
    assert result["fast_commits"] + result["slow_commits"] == 0
    leader = result["nodes"][result["leader"]["name"]]
    assert leader["metrics"]["replica_batches_total"] >= result["latency"]["commands"]


def test_zone_return_profile_needs_the_restarted_follower(tmp_path):
    """With 3 replicas and the leader dead, the final check commits only if the follower is back."""
    result = run_profile(tmp_path, "zone-return", "--replicas", 3, "--tolerate-unavailability",
                         duration=4)
    assert result["fault_seconds"] >= 4 * 33 / 40
    assert result["check"]["final_retries"] > 0


@pytest.mark.release_only
def test_fault_that_a_slow_action_delays_is_still_injected(tmp_path):
    result = run_profile(tmp_path, "light", "--replicas", 3, "--fault-command", "sleep 4",
                         "--at", "75%:kill-leader", "--tolerate-unavailability", duration=2)
    assert result["fault_seconds"] >= 1 + 4


@pytest.mark.release_only
def test_schedule_changes_the_rate_and_strands_the_leader(tmp_path):
    result = run_profile(tmp_path, "light", "--replicas", 3, "--binary-payloads",
                         "--at", "1:strand-leader", "--at", "50%:rate=2000", "--at", "3:heal",
                         "--tolerate-unavailability", duration=4)
    assert [step["offered_rate"] for step in result["steps"]] == [1000, 1000, 1000, 2000, 2000]
    assert result["view_changes"] >= 1
    assert result["check"]["final_retries"] > 0


@pytest.mark.exclusive
def test_quorum_floor_starts_local_servers(tmp_path):
    result = run_bench(tmp_path, "--target", "quorum-floor", "--replicas", 3,
                       "--data-dir", tmp_path)
    assert result["latency"]["commands"] == pytest.approx(1000, rel=0.2)
    assert [path.name for path in tmp_path.iterdir()] == ["result.json"]


def test_quorum_floor_needs_a_majority(tmp_path):
    command = (BINARY, "quorum-floor", "--durability", "memory", "--wait", "sleep")
    servers = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(4)]
    try:
        addresses = [f"--address={server.stdout.readline().split()[-1]}" for server in servers]
        result = run_bench(tmp_path, "--target", "quorum-floor", *addresses[:3],
                           "--fault-command", f"kill {servers[0].pid}")
        assert result["latency"]["failed"] == 0

        result = run_cidrel("bench", *SMALL_LOAD[:10], "--client-timeout", 1, "--duration", 1,
                            "--target", "quorum-floor", *addresses[1:], "--fault-command",
                            f"kill {servers[1].pid} {servers[2].pid}", check=False)
        assert "commands were refused or unanswered" in result.stderr
    finally:
        for server in servers:
            server.kill()
            server.communicate()
