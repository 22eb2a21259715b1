"""The path of docs/deployment.md: init, doctor, format, and nodes from the written files."""

import re
import socket
import tomllib

import pytest
import redis

from harness import run_cidrel


def list_placements(option, hosts, zones):
    return [f"--{option}={host},{zone}" for host, zone in zip(hosts, zones)]


def initialize_cluster(cluster, host, zones="abc", **options):
    return run_cidrel("init", "--dir", cluster.directory, "--data-root", "data",
                      "--base-port", cluster.base_port, f"--proxy={host},a",
                      *list_placements("replica", [host] * len(zones), zones), **options)


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
        return True
    except OSError:
        return False


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost", "::1"])
def test_initialized_and_formatted_cluster_serves(create_cluster, host):
    if host == "::1" and not has_ipv6_loopback():
        pytest.skip("this machine has no IPv6 loopback address")
    cluster = create_cluster()
    initialize_cluster(cluster, host)
    cluster.run_with_config("config", "check")
    for name in cluster.list_node_names("replicas"):
        cluster.run_with_config("format", "--name", name)
    cluster.start()
    client = redis.Redis(host, cluster.get_client_port())
    assert client.execute_command("LEDGER.CREDIT", "first", "alice", 5) == [1, b"ok", 5, 0]


@pytest.mark.parametrize("zones, has_warning", [("abcab", False), ("aabab", True)])
def test_init_warns_if_one_zone_holds_a_majority(tmp_path, zones, has_warning):
    hosts = [f"127.0.0.{index}" for index in range(1, 6)]
    result = run_cidrel("init", "--dir", tmp_path, "--proxy=localhost,a",
                        *list_placements("replica", hosts, zones))
    assert ("zone a holds a majority" in result.stderr) == has_warning
    replicas = tomllib.loads((tmp_path / "cluster.toml").read_text())["replicas"]
    assert [node["address"] for node in replicas] == [f"{host}:8300" for host in hosts]
    assert [path.stat().st_mode & 0o777 for path in tmp_path.glob("secrets/*")] == [0o600] * 3


def test_init_refuses_bad_hosts_and_an_existing_file(create_cluster):
    cluster = create_cluster()
    assert "no port" in initialize_cluster(cluster, "localhost:7400", check=False).stderr
    initialize_cluster(cluster, "localhost")
    text = cluster.config_path.read_text()
    assert "exists already" in initialize_cluster(cluster, "localhost", check=False).stderr
    assert cluster.config_path.read_text() == text


def test_node_refuses_a_bad_key_by_line_and_a_readable_secret(create_cluster):
    cluster = create_cluster()
    initialize_cluster(cluster, "localhost")
    (cluster.directory / "secrets/cluster.keys").chmod(0o644)
    result = cluster.run_with_config("replica", "--name", "replica-0", check=False)
    assert result.returncode == 1 and "chmod 600" in result.stderr

    cluster.config_path.write_text(cluster.config_path.read_text().replace("durability", "mode"))
    result = cluster.run_with_config("proxy", "--name", "proxy-0", check=False)
    assert result.returncode == 1 and "cluster.toml:2: unknown key mode" in result.stderr


@pytest.mark.parametrize("name, setting, expected_error", [
    ("proxy-0", 'users = [{name = "a", password_hash = "x"}]', "cidrel hash-password"),
    ("proxy-0", 'proxy = {tls_certificate_file = "a", tls_key_file = "b"}', "tls_certificate_file"),
    ("replica-0", 'log.archive_s3_url = "bucket"', "log.archive_s3_url must have the form"),
])
def test_config_check_validates_the_settings_of_a_named_node(create_cluster, name, setting,
                                                             expected_error):
    cluster = create_cluster()
    initialize_cluster(cluster, "localhost")
    cluster.run_with_config("config", "check", "--name", name)
    cluster.config_path.write_text(f"{setting}\n{cluster.config_path.read_text()}")
    assert "not checked" in cluster.run_with_config("config", "check").stdout
    result = cluster.run_with_config("config", "check", "--name", name, check=False)
    assert result.returncode == 1 and expected_error in result.stderr


def test_config_check_names_both_addresses_of_a_port_conflict(tmp_path):
    run_cidrel("init", "--dir", tmp_path, "--replica=127.0.0.1,a", "--proxy=localhost,a")
    path = tmp_path / "cluster.toml"
    path.write_text(path.read_text().replace("localhost:7400", "0.0.0.0:8310"))
    result = run_cidrel("config", "check", "--config", path, check=False)
    assert result.returncode == 1
    assert ("metrics_address 127.0.0.1:8310 of replica-0 and "
            "client_address 0.0.0.0:8310 of proxy-0") in result.stderr


@pytest.mark.parametrize("arguments", [["stauts"], ["cluster", "strat"], ["status", "--confg"]])
def test_usage_error_names_the_misspelled_argument(arguments):
    result = run_cidrel(*arguments, check=False)
    assert result.returncode == 2 and f"'{arguments[-1]}'" in result.stderr


def test_doctor_measures_the_host_and_leaves_no_file(create_cluster):
    cluster = create_cluster()
    initialize_cluster(cluster, "127.0.0.1")
    files = sorted(cluster.directory.rglob("*"))
    report = cluster.run_with_config("doctor", "--name", "replica-0").stdout
    assert re.search(r"flush +p50 \d+ us", report)
    assert len(re.findall(r"replica-\d +round trip \d+ us, MTU", report)) == 3
    assert re.search(r"warn +archive +none", report) and "clouds erase a local SSD" in report
    assert re.search(r"Expect a median commit latency of \d+ to \d+ us\.", report)
    assert sorted(cluster.directory.rglob("*")) == files
    assert "a tmpfs loses everything" in run_cidrel("doctor", "--dir", "/dev/shm").stdout
