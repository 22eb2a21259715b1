"""A listed proxy whose datagrams reach the replicas from another address."""

import socket
import threading

import pytest

pytestmark = pytest.mark.release_only


def relay_datagrams(relay, replica_address, proxy_address, stop_event):
    while not stop_event.is_set():
        try:
            data, source = relay.recvfrom(65536)
        except TimeoutError:
            continue
        relay.sendto(data, proxy_address if source == replica_address else replica_address)


def test_translated_proxy_is_listed_once(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    cluster.stop_node("proxy-0")
    config_text = cluster.config_path.read_text()
    addresses = [cluster.read_config()[kind][0]["address"] for kind in ("replicas", "proxies")]
    relay_port = cluster.base_port + 950
    stop_event = threading.Event()
    with socket.socket(type=socket.SOCK_DGRAM) as relay:
        relay.bind(("127.0.0.1", relay_port))
        relay.settimeout(0.1)
        thread = threading.Thread(target=relay_datagrams, args=(
            relay, *(("127.0.0.1", int(address.split(":")[1])) for address in addresses),
            stop_event))
        thread.start()
        try:
            cluster.config_path.write_text(
                config_text.replace(addresses[0], f"127.0.0.1:{relay_port}"))
            cluster.start_node("proxy-0")
            cluster.config_path.write_text(config_text)
            assert cluster.connect_client().execute_command("LOG.APPEND", "id", "") == [1, b"ok"]
            cluster.wait_until_ready()
            assert cluster.run_with_config("status").stdout.count("proxy-0") == 1
        finally:
            stop_event.set()
            thread.join()
