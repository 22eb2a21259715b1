"""Replicas on their I/O threads. ThreadSanitizer sees those here."""

from test_bench import run_profile


def test_io_threads_carry_checked_load_through_a_failover(tmp_path):
    result = run_profile(tmp_path, "failover", "--replicas", 3, "--set", "network.send_offload=on",
                         "--set", "network.polling=off", duration=2)
    assert result["latency"]["failed"] == 0
    assert result["check"]["log_entries"] > 0
    leader = result["nodes"][result["leader"]["name"]]
    assert leader["metrics"]['network_sends_total{thread="sender"}'] > 0
