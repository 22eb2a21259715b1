"""`cidrel expire-holds` under wrong clocks, outages and refusals."""

import contextlib
import os
import select
import socket
import socketserver
import subprocess
import threading
import time
from pathlib import Path

import pytest
from harness import BINARY, run_command, wait_until
from test_client_security import format_user, hash_password

pytestmark = pytest.mark.release_only


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--replicas", 1, "--proxies", 1)


def open_hold(client, hold_id, tick=1):
    assert client.execute_command("LEDGER.TRANSACTION", hold_id, "CREDIT", "alice", 1,
                                  "HOLD", "alice", 1, "EXPIRESAT", tick)[1] == b"ok"


def is_open(client, hold_id):
    return client.execute_command("LEDGER.GETHOLD", hold_id)[1] == b"ok"


def format_address(port):
    return f"--address=127.0.0.1:{port}"


@contextlib.contextmanager
def start_expiry(*arguments, environment=None, wrapper=()):
    with subprocess.Popen([*wrapper, BINARY, "expire-holds", *map(str, arguments)], text=True,
                          env=environment,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def create_offset_environment(offset):
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
    return {**os.environ, "LD_PRELOAD": str(library_path), "FAKETIME": offset,
            "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def run_with_clock_offset(cluster, offset, *arguments):
    return run_command(BINARY, "expire-holds", "--once", format_address(cluster.get_client_port()),
                       *arguments, check=False, env=create_offset_environment(offset))


@contextlib.contextmanager
def start_relay(cluster, edit_data):
    """Yields the port of a relay to the proxy."""
    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", cluster.get_client_port())) as proxy:
                destinations = {proxy: self.request, self.request: proxy}
                while data := (source := select.select(destinations, [], [])[0][0]).recv(65536):
                    destinations[source].sendall(edit_data(data))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def relay_without_clock(cluster):
    """Hides the proxy's time, like a proxy of release 0.4.0."""
    return start_relay(cluster, lambda data: data.replace(b"server_time", b"hidden_time"))


def test_slow_login_does_not_advance_the_tick(cluster):
    def delay_login(data):
        time.sleep(3 if b"PING" in data else 0)
        return data

    client = cluster.connect_client()
    open_hold(client, "due")
    with start_relay(cluster, delay_login) as port, start_expiry(
            format_address(port), environment=create_offset_environment("+50")) as process:
        assert process.stdout.readline() == "released 1 holds in total\n"
    (_, command, _, time_us), = client.execute_command("LOG.READ", 2, 1, "WITHTIME")
    assert int(command[2]) <= time_us / 10**6 + 1


def test_refused_first_expiry_waits_for_a_proxy_that_is_down(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 2)
    open_hold(cluster.connect_client(), "due")
    cluster.stop_node("proxy-1")
    with start_relay(cluster, lambda data: data.replace(b"DUEHOLDS", b"UNKNOWN1")) as port, \
            start_expiry(format_address(port),
                         format_address(cluster.get_client_port(1))) as process:
        assert process.stderr.readline().startswith("warning: ")
        cluster.start_node("proxy-1")
        assert process.stdout.readline() == "released 1 holds in total\n"


def test_proxies_without_a_clock_do_not_vote(cluster):
    client = cluster.connect_client()
    open_hold(client, "due")
    open_hold(client, "fresh", int(time.time()) + 86400)
    with relay_without_clock(cluster) as first_port, relay_without_clock(cluster) as second_port:
        addresses = [format_address(first_port), format_address(second_port)]
        assert run_with_clock_offset(cluster, "+2d", *addresses).returncode == 3
        run_command(BINARY, "expire-holds", "--once", *addresses)
    assert is_open(client, "fresh") and not is_open(client, "due")


def test_clock_that_the_proxies_contradict_releases_nothing(cluster):
    client = cluster.connect_client()
    open_hold(client, "fresh", int(time.time()) + 86400)
    for offset, direction in ("+2d", "ahead of"), ("-2d", "behind"):
        result = run_with_clock_offset(cluster, offset)
        assert result.returncode == 3 and direction in result.stderr
    assert is_open(client, "fresh")


def test_slightly_fast_clock_yields_to_the_proxies(cluster):
    client = cluster.connect_client()
    open_hold(client, "due")
    assert run_with_clock_offset(cluster, "+50").returncode == 0
    (_, command, _), = client.execute_command("LOG.READ", 2, 1)
    assert int(command[2]) < time.time() + 25


def start_skewed_cluster(start_cluster, proxy_count, offset_s):
    """The clock of proxy-0 has the offset."""
    cluster = start_cluster("--replicas", 1, "--proxies", proxy_count, "--enable-faults")
    cluster.run_with_config("fault", "clock", "proxy-0", "--offset-us", offset_s * 10**6)
    client = cluster.connect_client()
    wait_until(lambda: abs(client.info()["server_time_usec"] / 10**6 - time.time()) > 1000)
    return cluster


def test_tied_vote_uses_the_earliest_clock(start_cluster):
    cluster = start_skewed_cluster(start_cluster, 2, -3000)
    client = cluster.connect_client(1)
    open_hold(client, "due")
    open_hold(client, "disputed", int(time.time()) - 1000)
    assert cluster.run_with_config("expire-holds", "--once", check=False).returncode == 3
    with start_expiry("--config", cluster.config_path) as process:
        assert process.stdout.readline() == "released 1 holds in total\n"
    assert is_open(client, "disputed")


def test_skewed_proxy_that_answers_alone_does_not_end_it(start_cluster):
    cluster = start_skewed_cluster(start_cluster, 3, 3000)
    for name in "proxy-1", "proxy-2":
        cluster.stop_node(name)
    open_hold(cluster.connect_client(), "due")
    with start_expiry("--config", cluster.config_path) as process:
        assert process.stdout.readline() == "released 1 holds in total\n"
        assert "behind that of" in process.stderr.readline()


def test_clock_that_a_minority_has_confirmed_is_compared_again(start_cluster):
    cluster = start_skewed_cluster(start_cluster, 3, 3000)
    for name in "proxy-1", "proxy-2":
        cluster.stop_node(name)
    open_hold(cluster.connect_client(), "due")
    with start_expiry("--config", cluster.config_path,
                      environment=create_offset_environment("+3000")) as process:
        assert process.stdout.readline() == "released 1 holds in total\n"
        cluster.start()
        assert process.wait(timeout=60) == 3


@pytest.mark.parametrize("has_address", [False, True])
def test_proxy_of_another_cluster_than_the_configured_one_is_refused(
        cluster, tmp_path, has_address):
    client = cluster.connect_client()
    open_hold(client, "due")
    config_path = tmp_path / "other.toml"
    config_path.write_text(
        cluster.config_path.read_text().replace(cluster.read_config()["cluster_id"], "other"))
    addresses = [format_address(cluster.get_client_port())] if has_address else []
    result = run_command(BINARY, "expire-holds", "--once", "--config", config_path, *addresses,
                         check=False)
    assert result.returncode == 1 and "belongs to cluster" in result.stderr
    assert is_open(client, "due")


def run_with_wildcard(cluster, config_path, wildcard, node_host):
    port = cluster.get_client_port()
    config_path.write_text(cluster.config_path.read_text().replace(
        f'"127.0.0.1:{port}"', f'"{wildcard}:{port}"').replace("127.0.0.1", node_host))
    return run_command(BINARY, "expire-holds", "--once", "--config", config_path, check=False)


@pytest.mark.parametrize("wildcard", ["0.0.0.0", "[::]", "[::0]"])
def test_local_proxy_does_not_answer_for_the_wildcard_of_another_host(cluster, tmp_path, wildcard):
    result = run_with_wildcard(cluster, tmp_path / "remote.toml", wildcard, "127.0.0.2")
    assert result.returncode == 1 and f"127.0.0.2:{cluster.get_client_port()}" in result.stderr


def test_ipv4_wildcard_of_an_ipv6_node_is_reached_on_its_own_host(cluster, tmp_path):
    result = run_with_wildcard(cluster, tmp_path / "ipv6.toml", "0.0.0.0", "[::1]")
    assert result.returncode == 0, result.stderr


def test_ipv4_wildcard_of_a_remote_ipv6_node_is_refused(cluster, tmp_path):
    client = cluster.connect_client()
    open_hold(client, "due")
    result = run_with_wildcard(cluster, tmp_path / "ipv6.toml", "0.0.0.0", "[2001:db8::1]")
    assert result.returncode == 1 and "pass --address" in result.stderr
    assert is_open(client, "due")


def test_start_during_an_outage_waits_for_the_proxy(cluster):
    open_hold(cluster.connect_client(), "due")
    cluster.stop_node("proxy-0")
    with start_expiry(format_address(cluster.get_client_port())) as process:
        assert process.stderr.readline().startswith("warning: ")
        cluster.start_node("proxy-0")
        assert process.stdout.readline() == "released 1 holds in total\n"


@pytest.mark.parametrize("reply", [b"-ERR max number of clients reached\r\n", b"-WRONGPASS x\r\n"])
def test_refusal_by_one_proxy_leads_to_the_next(cluster, reply):
    open_hold(cluster.connect_client(), "due")
    with socket.create_server(("127.0.0.1", 0)) as listener, start_expiry(
            format_address(listener.getsockname()[1]),
            format_address(cluster.get_client_port())) as process:
        listener.settimeout(60)
        with listener.accept()[0] as connection:
            connection.sendall(reply)
            assert process.stdout.readline() == "released 1 holds in total\n"


def test_connections_that_close_during_the_tls_handshake_are_retried(tmp_path):
    run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test",
                "-keyout", tmp_path / "key", "-out", tmp_path / "certificate")
    with socket.create_server(("127.0.0.1", 0)) as listener, start_expiry(
            format_address(listener.getsockname()[1]),
            "--tls-ca", tmp_path / "certificate") as process:
        listener.settimeout(60)
        for _ in range(5):
            listener.accept()[0].close()
        assert process.poll() is None


def test_refused_first_expiry_ends_it_and_names_no_hold(cluster, tmp_path):
    open_hold(cluster.connect_client(), "order-4711")
    with cluster.config_path.open("a") as file:
        file.write(format_user("default", hash_password("\ufeffsecret"), "read"))
    cluster.run_with_config("reload")
    assert is_open(cluster.connect_client(password="secret"), "order-4711")
    (tmp_path / "password").write_text("\ufeffsecret\r\n")
    result = run_command(BINARY, "expire-holds", format_address(cluster.get_client_port()),
                         "--password-file", tmp_path / "password", check=False)
    assert result.returncode == 1
    assert "NOPERM" in result.stderr and "4711" not in result.stderr


def set_expiry_user(cluster, password, role):
    config_text = cluster.config_path.read_text().partition("\n[[users]]")[0]
    cluster.config_path.write_text(
        config_text + format_user("default", hash_password("admin-secret"), "admin")
        + format_user("expirer", hash_password(password), role))
    cluster.run_with_config("reload")


@contextlib.contextmanager
def start_idle_expiry(cluster, password_path):
    """Yields the process, as the user `expirer`, once a round has found no due hold."""
    round_count = 0

    def count_rounds(data):
        nonlocal round_count
        round_count += data.count(b"999999999\r\n")  # The tick of each round's last read.
        return data

    with start_relay(cluster, count_rounds) as port, start_expiry(
            format_address(port), "--user", "expirer", "--password-file", password_path) as process:
        wait_until(lambda: round_count >= 2)
        yield process


def test_refused_first_expiry_ends_it_after_idle_rounds(cluster, tmp_path):
    set_expiry_user(cluster, "secret", "read")
    (tmp_path / "password").write_text("secret")
    with start_idle_expiry(cluster, tmp_path / "password") as process:
        open_hold(cluster.connect_client(password="admin-secret"), "due")
        assert process.wait(timeout=60) == 1
        assert "NOPERM" in process.stderr.read()


def test_unwritable_log_does_not_end_it(cluster):
    open_hold(cluster.connect_client(), "due")
    cluster.stop_node("proxy-0")
    port = cluster.get_client_port()
    with open("/dev/full", "w") as full_device, subprocess.Popen(
            [BINARY, "expire-holds", format_address(port)], text=True, stdout=subprocess.PIPE,
            stderr=full_device) as process:
        try:
            with socket.create_server(("127.0.0.1", port)) as listener:
                listener.settimeout(60)
                listener.accept()[0].close()
            cluster.start_node("proxy-0")
            assert process.stdout.readline() == "released 1 holds in total\n"
        finally:
            process.kill()


def test_low_rate_bounds_each_entry(cluster):
    client = cluster.connect_client()
    for index in range(5):
        open_hold(client, index)
    with start_expiry(format_address(cluster.get_client_port()), "--rate", 2):
        (_, _, reply), = wait_until(lambda: client.execute_command("LOG.READ", 6, 1))
    assert reply[2] == b"11"


def test_each_entry_closes_few_holds(cluster):
    client = cluster.connect_client()
    for index in range(20):
        open_hold(client, index)
    run_command(BINARY, "expire-holds", "--once", format_address(cluster.get_client_port()))
    assert [len(reply[2]) for _, _, reply in client.execute_command("LOG.READ", 21, 9)] == [8, 8, 4]


def test_holds_that_stay_due_delay_no_other_hold(cluster):
    def misname_holds(data):
        return data.replace(b"stuck", b"other") if b"LEDGER.EXPIRE" in data else data

    client = cluster.connect_client()
    for hold_id in "stuck-0", "stuck-1", "due":
        open_hold(client, hold_id)
    with start_relay(cluster, misname_holds) as port, start_expiry(
            format_address(port), "--once", "--rate", 2) as process:
        output, errors = process.communicate(timeout=60)
    assert output.endswith("released 1 holds in total\n")
    assert "does not release 2 holds" in errors


def test_changed_host_address_is_resolved_again(cluster, tmp_path):
    open_hold(cluster.connect_client(), "due")
    port = cluster.get_client_port()
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.2 proxy.test\n")
    wrapper = ("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
               hosts_path)
    if run_command(*wrapper, "true", check=False).returncode != 0:
        pytest.skip("a mount namespace needs CAP_SYS_ADMIN")
    with start_expiry(f"--address=proxy.test:{port}", wrapper=wrapper) as process:
        assert "127.0.0.2" in process.stderr.readline()
        with hosts_path.open("r+") as file:  # An empty file would cause a DNS query.
            file.write("127.0.0.1")
        wait_until(lambda: not is_open(cluster.connect_client(), "due"))


@pytest.mark.parametrize("rate", [1, 120_000])
def test_ticks_in_another_unit_stay_open_and_delay_no_other_hold(cluster, rate):
    client = cluster.connect_client()
    # The bounds, and one date in weeks, hours, YYYYMMDD, minutes and days.
    invalid_ticks = [1000, 10**9 - 1, 2976, 500_040, 20270117, 30_002_400, *range(20835, 20905)]
    for tick in 10**9, *invalid_ticks:
        open_hold(client, tick, tick)
    result = run_command(BINARY, "expire-holds", "--once", "--rate", rate,
                         format_address(cluster.get_client_port()), check=False)
    assert result.stdout.endswith("released 1 holds in total\n")
    assert result.returncode == 1
    assert f"at least {len(invalid_ticks)} holds stay open" in result.stderr
    assert all(is_open(client, tick) for tick in invalid_ticks)


def test_hold_is_released_once_its_tick_is_corrected(cluster):
    client = cluster.connect_client()
    open_hold(client, "days", 20835)
    with start_expiry(format_address(cluster.get_client_port())) as process:
        wait_until(lambda: select.select([process.stdout, process.stderr], [], [], 0)[0])
        assert is_open(client, "days")
        assert "not in Unix seconds" in process.stderr.readline()
        client.execute_command("LEDGER.ADJUSTHOLD", "correction", "days", 1, "EXPIRESAT", 999)
        assert process.stdout.readline() == "released 1 holds in total\n"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/expire_holds_releases_ticks_in_days.md")
def test_small_tick_in_another_unit_stays_open(cluster):
    client = cluster.connect_client()
    open_hold(client, "business-day", 7)
    run_command(BINARY, "expire-holds", "--once", format_address(cluster.get_client_port()),
                check=False)
    assert is_open(client, "business-day")
