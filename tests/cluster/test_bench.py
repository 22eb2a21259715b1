"""`cidrel bench`, `cidrel check`, and the scripts around them."""

import contextlib
import json
import os
import shutil
import select
import signal
import socket
import socketserver
import subprocess
import threading
import time

import pytest

from harness import BINARY, REPOSITORY, reserve_port_range, run_cidrel, run_command, wait_until
from test_client_security import (create_certificate, create_intermediate_authority, format_user,
                                  hash_password, start_tls_cluster)

SMALL_LOAD = ("--rate", 1000, "--connections", 12, "--workers", 2, "--wait", "sleep",
              "--warmup", 0.2, "--client-timeout", 60, "--tolerate-lag")


def run_bench(directory, *arguments, duration=1):
    """Returns the JSON result."""
    path = directory / "result.json"
    run_cidrel("bench", *SMALL_LOAD, "--duration", duration, "--json", path, *arguments)
    return json.loads(path.read_text())


def run_profile(directory, profile, *arguments, **options):
    """Also asserts that the local cluster has been deleted."""
    with reserve_port_range() as base_port:
        result = run_bench(directory, "--profile", profile, "--proxies", 3, "--base-port",
                           base_port, "--data-dir", directory, *arguments, **options)
    assert [path.name for path in directory.iterdir()] == ["result.json"]
    return result


@pytest.mark.exclusive
def test_floor_receives_the_offered_rate(tmp_path):
    result = run_bench(tmp_path, "--target", "floor", duration=2)
    assert result["latency"]["commands"] == pytest.approx(2000, rel=0.15)
    assert result["latency"]["failed"] == 0
    assert sum(result["timeline"]["replies"]) >= result["latency"]["commands"]


def test_early_retries_are_checked_and_count_once(start_cluster, tmp_path):
    cluster = start_cluster("--replicas=3", "--proxies=2", "--enable-faults",
                            "--set=proxy.request_timeout_ms=120000")
    cluster.inject_fault("network", "proxy-0", "all", "--delay-us", 30_000)
    run_cidrel("bench", "--config", cluster.config_path, "--early-retry-ms=2", "--rate=200",
               "--connections=12", "--wait=sleep", "--warmup=0", "--duration=2", "--tolerate-lag",
               "--client-timeout=60", "--tolerate-unavailability", "--json", tmp_path / "run.json")
    result = json.loads((tmp_path / "run.json").read_text())
    command_count = result["latency"]["commands"]
    assert sum(result["timeline"]["replies"]) == command_count
    assert result["check"]["attempts"] - result["check"]["final_retries"] > 1.1 * command_count


@pytest.mark.parametrize("check_mode", ["after", "stream"])
def test_checks_a_cluster_with_earlier_entries(shared_cluster, tmp_path, check_mode):
    client = shared_cluster.connect_client()
    start_position, _ = client.execute_command("LOG.APPEND", f"before-{check_mode}", "text")
    result = run_bench(tmp_path, "--config", shared_cluster.config_path, "--check", check_mode,
                       "--request-get-share", 0.1, "--retry-share", 0.1, "--append-share", 0.1,
                       "--preload", 100, "--oldest-retry-share", 0.1)
    assert result["check"]["log_entries"] == client.execute_command("LOG.TAIL") - start_position
    assert result["check"]["unverified"] == 0
    assert result["check"]["final_retries"] > 0
    assert result["fast_commits"] + result["slow_commits"] > 0
    assert set(result["latency_by_class"]) == {"write", "read", "retry", "oldest_retry"}


def test_check_reads_the_log_only_through_its_own_proxy(shared_cluster, tmp_path):
    def count_read_entries():
        return [shared_cluster.get_metric(name, "proxy_log_entries_total")
                for name in shared_cluster.list_node_names("proxies")]

    expected_counts = count_read_entries()
    result = run_bench(tmp_path, "--config", shared_cluster.config_path,
                       "--check-address", f"127.0.0.1:{shared_cluster.get_client_port(2)}")
    expected_counts[2] += result["check"]["log_entries"]
    wait_until(lambda: count_read_entries() == expected_counts)


def test_check_reads_pages_past_a_paused_and_a_killed_proxy(cluster):
    """The check after the load requests its 4 pages at once, through all 3 proxies."""
    fault = f"kill -STOP {cluster.get_pid('proxy-0')}; kill -KILL {cluster.get_pid('proxy-2')}"
    addresses = [f"--address=127.0.0.1:{cluster.get_client_port(index)}" for index in (1, 2, 0)]
    output = run_cidrel("bench", *addresses, "--rate", 1000, "--connections", 12, "--workers", 1,
                        "--wait", "sleep", "--warmup", 0, "--duration", 1, "--preload", 35_000,
                        "--check", "after", "--client-timeout", 3, "--tolerate-unavailability",
                        "--fault-command", fault).stdout
    cluster.signal_node("proxy-0", signal.SIGCONT)
    tail = cluster.connect_client(1).execute_command("LOG.TAIL")
    assert tail > 35_000
    assert f" against {tail} log entries " in output


def test_check_accepts_a_recording_and_rejects_an_altered_log(shared_cluster, tmp_path):
    history, log = tmp_path / "history", tmp_path / "log"
    address = f"127.0.0.1:{shared_cluster.get_client_port()}"
    run_bench(tmp_path, "--address", address, "--history", history, "--save-log", log)
    for source in (("--log", log), ("--config", shared_cluster.config_path)):
        assert " 0 violations" in run_cidrel("check", "--history", history, *source).stdout

    shared_cluster.connect_client().execute_command("LOG.APPEND", "after-recording", "text")
    live_check = ("check", "--history", history, "--address", address)
    assert "after-recording" in run_cidrel(*live_check, check=False).stderr
    run_cidrel(*live_check, "--allow-other-clients")

    entries = log.read_bytes()
    log.write_bytes(entries[:entries.rindex(b"*3\r\n:")])
    result = run_cidrel("check", "--history", history, "--log", log, check=False)
    assert result.returncode == 1
    assert "lost write: LEDGER." in result.stderr


def test_fails_on_an_entry_that_it_did_not_send(shared_cluster):
    append = f"redis-cli -p {shared_cluster.get_client_port()} LOG.APPEND"
    arguments = ("bench", *SMALL_LOAD, "--duration", 2, "--config", shared_cluster.config_path)
    result = run_cidrel(*arguments, "--fault-command", f"{append} foreign-1 text", check=False)
    assert result.returncode == 1
    assert 'unsent command: the log has ["LOG.APPEND", "foreign-1"' in result.stderr
    run_cidrel(*arguments, "--fault-command", f"{append} foreign-2 text", "--allow-other-clients")


def test_reports_the_violations_of_a_run_that_ends_with_an_error(shared_cluster):
    fault = f"redis-cli -p {shared_cluster.get_client_port()} LOG.APPEND foreign-3 text; exit 1"
    result = run_cidrel("bench", *SMALL_LOAD, "--duration", 4, "--check", "stream", "--config",
                        shared_cluster.config_path, "--fault-command", fault, check=False)
    assert result.returncode == 1
    _, report = result.stderr.split("the check is incomplete: ")
    assert " log entries have 1 violations" in report
    assert 'unsent command: the log has ["LOG.APPEND", "foreign-3"' in report


def test_retries_through_other_proxies_until_interrupted(cluster, tmp_path):
    path = tmp_path / "result.json"
    arguments = (BINARY, "bench", *SMALL_LOAD, "--duration", 600, "--config", cluster.config_path,
                 "--tolerate-unavailability", "--json", path)
    client = cluster.connect_client()

    def wait_for_writes():
        target = client.execute_command("LOG.TAIL") + 300
        wait_until(lambda: client.execute_command("LOG.TAIL") > target)

    with subprocess.Popen([str(argument) for argument in arguments]) as process:
        try:
            wait_for_writes()
            cluster.signal_node("proxy-1", signal.SIGSTOP)  # Commands are then in flight.
            wait_for_writes()
            cluster.kill_nodes("proxy-1")
            wait_for_writes()
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == 0
    errors = json.loads(path.read_text())["errors"]
    assert errors["connection lost"] > 0
    assert "abandoned" not in errors


# A proxy refuses commands after 1 s without a quorum, so this also limits a failover's duration.
@pytest.mark.parametrize("profile", [
    *(pytest.param(name, marks=pytest.mark.exclusive)
      for name in ("failover", "failover-pause", "failover-cut")),
    "handover", "handover-transfer"])
def test_failover_profile_replaces_the_leader(tmp_path, profile):
    result = run_profile(tmp_path, profile, duration=4)
    assert result["view_changes"] >= 1
    assert result["latency"]["failed"] == 0
    assert result["check"]["log_entries"] > 0


def test_leader_fault_waits_for_a_leader(cluster):
    arguments = (BINARY, "bench", *SMALL_LOAD, "--duration", 2, "--config", cluster.config_path,
                 "--tolerate-unavailability", "--fault", "kill-leader")
    client = cluster.connect_client()
    replicas = cluster.list_node_names("replicas")
    with subprocess.Popen(map(str, arguments), stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: client.execute_command("LOG.TAIL"))
        for name in replicas:
            cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(2)  # Past the fault's time and the timeout of the first status call.
        for name in replicas:
            cluster.signal_node(name, signal.SIGCONT)
        _, output = process.communicate()
    assert process.returncode == 0 and "injecting kill-leader" in output, output


def test_counts_one_view_change_that_skips_view_numbers(start_cluster, tmp_path):
    cluster = start_cluster("--set", "protocol.leader_timeout_ms=10000",
                            "--set", "protocol.disk_stall_timeout_ms=10000",
                            "--set", "protocol.slow_leader_timeout_ms=0")
    successor = (int(cluster.wait_for_leader().removeprefix("replica-")) + 3) % 5
    result = run_bench(
        tmp_path, "--config", cluster.config_path, "--fault-command",
        f"{BINARY} transfer-leader --config {cluster.config_path} --to replica-{successor}",
        duration=3)
    assert result["view_changes"] == 1


def test_log_read_profile_parses_the_log(tmp_path):
    assert run_profile(tmp_path, "log-read")["log_read_rate"] > 0


def test_zones_profile_delays_every_zone(tmp_path):
    result = run_profile(tmp_path, "zones", "--zone-rtt-us", 20000)
    assert set(result["latency_by_zone"]) == {"a", "b", "c"}
    assert all(zone["p50_us"] > 19000 for zone in result["latency_by_zone"].values())
    assert result["cross_zone_bytes_per_second"] > 100 * result["commit_rate"]
    assert 0 < result["leader"]["execution_cores"] < 1


def test_zone_down_profile_kills_two_followers(tmp_path):
    result = run_profile(tmp_path, "zone-down")
    assert sum(node["status"] is None for node in result["nodes"].values()) >= 2
    assert result["fast_commits"] == 0


def test_slow_followers_delay_every_message_that_they_send(tmp_path):
    result = run_profile(tmp_path, "peak", "--fault", "slow-followers", "--replicas", 3)
    delayed_counts = [
        result["nodes"][f"replica-{index}"]["metrics"]["network_injected_lateness_seconds"]["count"]
        for index in range(3)]
    assert delayed_counts.count(0) == 1


def test_uses_tls_and_a_password(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    with cluster.config_path.open("a") as config:
        config.write(format_user("load", hash_password("secret"), "write"))
    cluster.run_with_config("reload")
    password_path = tmp_path / "password"
    password_path.write_bytes(b"secret\r\n")
    credentials = ("--tls-ca", tmp_path / "ca.crt", "--user", "load",
                   "--password-file", password_path)
    by_name = ("--address", f"localhost:{cluster.get_client_port()}")
    assert run_bench(tmp_path, *by_name, *credentials)["check"]["log_entries"] > 0

    # The certificate names localhost, and the configuration 127.0.0.1.
    result = run_cidrel("bench", "--config", cluster.config_path, *credentials, check=False)
    assert "certificate verify failed" in result.stderr
    password_path.write_text("wrong\n")
    assert "WRONGPASS" in run_cidrel("bench", *by_name, *credentials, check=False).stderr


def test_trusts_an_intermediate_authority_without_its_root(start_cluster, tmp_path):
    cluster = start_tls_cluster(start_cluster, tmp_path)
    for name in ("issuer", "sibling"):
        create_intermediate_authority(tmp_path, name, "ca")
    create_certificate(tmp_path, "server", "issuer")
    cluster.run_with_config("reload")
    arguments = ("--address", f"localhost:{cluster.get_client_port()}", "--tls-ca")
    assert run_bench(tmp_path, *arguments, tmp_path / "issuer.crt")["check"]["log_entries"] > 0
    result = run_cidrel("bench", *arguments, tmp_path / "sibling.crt", check=False)
    assert "certificate verify failed" in result.stderr


@contextlib.contextmanager
def run_delaying_relay(target_port, delay_seconds):
    """Yields a port whose TCP connections reach `target_port` after `delay_seconds`."""
    def relay_connection(client, *_):
        time.sleep(delay_seconds)
        with contextlib.suppress(OSError), \
                socket.create_connection(("127.0.0.1", target_port)) as target:
            while True:
                source = select.select([client, target], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                (target if source is client else client).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), relay_connection) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


@pytest.mark.release_only
def test_reports_the_resources_of_a_node_that_answers_slowly(start_cluster, tmp_path):
    """The delay exceeds the 500 ms of the benchmark's other administrative calls."""
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    address = cluster.read_config()["proxies"][0]["address"]
    config_path = cluster.directory / "relayed.toml"
    with run_delaying_relay(int(address.rpartition(":")[2]), 0.6) as port:
        config_path.write_text(
            cluster.config_path.read_text().replace(f'"{address}"', f'"127.0.0.1:{port}"'))
        result = run_bench(tmp_path, "--config", config_path)
    assert result["nodes"]["proxy-0"]["status"] and result["nodes"]["proxy-0"]["metrics"]
    assert result["processes"]["proxy-0"]["resident_bytes"]


def test_names_an_unreachable_proxy():
    with reserve_port_range() as port:
        result = run_cidrel("bench", "--address", f"127.0.0.1:{port}", check=False)
    assert result.returncode == 1
    assert f"127.0.0.1:{port}" in result.stderr and "Connection refused" in result.stderr


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs Debian's etcd-server")
def test_measures_etcd(tmp_path):
    path = tmp_path / "result.json"
    with reserve_port_range() as port:
        run_command(REPOSITORY / "scripts/bench-etcd", "--rate", 200, "--duration", 1, "--warmup",
                    0, "--wait", "sleep", "--tolerate-unavailability", "--json", path,
                    env=os.environ | {"CIDREL_BINARY": str(BINARY), "CIDREL_ETCD_PORT": str(port),
                                      "CIDREL_ETCD_DIRECTORY": str(tmp_path)})
    assert sum(json.loads(path.read_text())["timeline"]["replies"]) > 100


def test_plots_results(shared_cluster, tmp_path):
    run_bench(tmp_path, "--config", shared_cluster.config_path)
    for plot, title in (("latency", "p99 latency"), ("timeline", "longest gap"),
                        ("resources", "replica-4")):
        image = tmp_path / f"{plot}.svg"
        run_command(REPOSITORY / "scripts/plot-benchmarks", plot, image, tmp_path / "result.json")
        assert title in image.read_text()


def test_check_refuses_another_cluster_on_the_same_ports(start_cluster):
    sizes = ("--replicas", 1, "--proxies", 1)
    cluster = start_cluster(*sizes)
    directory = cluster.directory
    replacement = (f"{BINARY} cluster stop --dir {directory} && rm -r {directory} && "
                   f"{BINARY} cluster start --dir {directory} --base-port {cluster.base_port} "
                   + " ".join(map(str, sizes)))
    result = run_cidrel("bench", *SMALL_LOAD, "--duration", 1, "--config", cluster.config_path,
                        "--tolerate-unavailability", "--fault-command", replacement, check=False)
    assert result.returncode != 0
    assert "but the run began on cluster" in result.stderr
    assert "lost write" not in result.stdout + result.stderr


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/bench_writes_to_another_cluster.md")
def test_proxy_of_another_cluster_than_the_configured_one_gets_no_load(start_cluster):
    own, other = (start_cluster("--replicas", 1, "--proxies", 1) for _ in range(2))
    result = run_cidrel("bench", "--config", own.config_path, "--duration", 1, "--rate", 20,
                        "--connections", 1, "--workers", 1, "--wait", "sleep",
                        f"--address=127.0.0.1:{other.get_client_port()}", check=False)
    assert other.connect_client().execute_command("LOG.TAIL") == 0
    assert "belongs to cluster" in result.stderr
