"""Retention and the archive, in a directory and in SeaweedFS, an S3-compatible server."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
import redis

from harness import run_command, wait_until

RETENTION_BYTES = 400_000
RETENTION_OPTIONS = ("--replicas", 3, "--proxies", 1,
                     "--set", f"log.retention_bytes={RETENTION_BYTES}")
PAYLOAD_BYTES = 2000
SECRET_KEY = "test-secret-key"


class S3Server:
    """SeaweedFS on loopback, without telemetry, on the ports that a cluster leaves to its test."""

    def __init__(self, directory, base_port):
        self.directory = directory
        names = ["master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
                 "filer.port.grpc", "s3.port", "s3.port.grpc", "s3.port.https"]
        self.ports = {name: base_port + 950 + index for index, name in enumerate(names)}
        self.certificate_path = directory / "certificate.pem"
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=s3",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", directory / "key.pem",
                    "-out", self.certificate_path)
        (directory / "identities.json").write_text(json.dumps({"identities": [{
            "name": "cidrel", "actions": ["Read", "Write", "List"],
            "credentials": [{"accessKey": "test-key-id", "secretKey": SECRET_KEY}]}]}))
        self.write_credentials(SECRET_KEY)
        with open(directory / "weed.log", "w") as log:
            self.process = subprocess.Popen(
                ["weed", "server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
                 "-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0",
                 "-master.volumeSizeLimitMB=256", "-volume.max=20", "-volume.minFreeSpace=0",
                 f"-dir={directory}", "-s3.config=identities.json", "-s3.key.file=key.pem",
                 "-s3.cert.file=certificate.pem", "-s3.localSocket=s3.sock",
                 "-filer.localSocket=filer.sock",
                 *(f"-{name}={port}" for name, port in self.ports.items())],
                cwd=directory, env={"PATH": os.environ["PATH"], "HOME": str(directory)},
                stdout=log, stderr=log)

    def create_bucket(self):
        def is_listening():
            assert self.process.poll() is None, (self.directory / "weed.log").read_text()
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.ports["s3.port"])) == 0

        wait_until(is_listening)
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.ports['filer.port']}/buckets/archive/", method="POST")
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()

    def write_credentials(self, secret_key):
        path = self.directory / "credentials.new"
        path.write_text(f"aws_access_key_id = test-key-id\naws_secret_access_key = {secret_key}\n")
        path.chmod(0o600)
        path.rename(self.directory / "credentials")

    def list_options(self, scheme, is_trusted=True):
        port = self.ports["s3.port.https" if scheme == "https" else "s3.port"]
        settings = [f"url={scheme}://127.0.0.1:{port}/archive/logs",
                    f"credentials_file={self.directory / 'credentials'}"]
        if is_trusted:
            settings.append(f"ca_file={self.certificate_path}")
        return [word for setting in settings for word in ("--set", f"log.archive_s3_{setting}")]


@pytest.fixture
def new_cluster(create_cluster):
    return create_cluster()


@pytest.fixture
def s3_server(new_cluster, tmp_path):
    if not shutil.which("weed"):
        pytest.skip("needs `weed` from SeaweedFS on the PATH")
    server = S3Server(tmp_path, new_cluster.base_port)
    try:
        server.create_bucket()
        yield server
    finally:
        server.process.kill()
        server.process.wait()


def create_payload(position):
    return random.Random(position).randbytes(PAYLOAD_BYTES)


def append_entries(cluster, first, last):
    pipeline = cluster.connect_client().pipeline(transaction=False)
    for position in range(first, last + 1):
        pipeline.execute_command("LOG.APPEND", f"id-{position}", create_payload(position))
    assert [reply[0] for reply in pipeline.execute()] == list(range(first, last + 1))


def check_log(cluster, first, last):
    client = cluster.connect_client()
    while first <= last:
        for entry in client.execute_command("LOG.READ", first, 300):
            assert entry == [first, [b"LOG.APPEND", f"id-{first}".encode(), create_payload(first)],
                             [first, b"ok"]]
            first += 1


def list_oldest_local_positions(cluster):
    """For each replica, the first position of its oldest segment."""
    return [min((int(path.stem.split("-")[1]) for path in
                 Path(cluster.get_data_directory(name), "history").glob("*.segment")), default=0)
            for name in cluster.list_node_names("replicas")]


def wait_for_trim(cluster, last):
    expected = last - 2 * RETENTION_BYTES // PAYLOAD_BYTES
    wait_until(lambda: min(list_oldest_local_positions(cluster)) > expected, timeout=120)


def wait_for_log_message(cluster, message):
    wait_until(lambda: message in cluster.read_log("replica-0"))


def test_trimmed_error_names_a_readable_position(start_cluster):
    cluster = start_cluster(*RETENTION_OPTIONS)
    append_entries(cluster, 1, 2000)
    wait_for_trim(cluster, 2000)
    with pytest.raises(redis.ResponseError, match="^TRIMMED") as error:
        cluster.connect_client().execute_command("LOG.READ", 1, 1)
    # Trimming may advance by another segment or two.
    oldest = max(int(word) for word in str(error.value).replace(",", " ").split() if word.isdigit())
    assert 1 < oldest <= 2000 - RETENTION_BYTES // (2 * PAYLOAD_BYTES)
    check_log(cluster, 2000 - RETENTION_BYTES // (2 * PAYLOAD_BYTES), 2000)


@pytest.mark.parametrize("store", ["directory", "http", "https"])
def test_kills_during_uploads_and_trims_lose_nothing(new_cluster, request, tmp_path, store):
    cluster = new_cluster
    options = ["--set", f"log.archive_dir={tmp_path / 'archive'}"] if store == "directory" \
        else request.getfixturevalue("s3_server").list_options(store)
    cluster.start(*RETENTION_OPTIONS, *options)
    for first in range(1, 6000, 1500):
        append_entries(cluster, first, first + 1499)
        # The first trim of a burst of 30 segments shows that uploads and trims are under way.
        deadline = time.monotonic() + 120
        while list_oldest_local_positions(cluster)[0] <= first:
            assert time.monotonic() < deadline
        cluster.kill_nodes(*cluster.list_node_names("replicas"))
        cluster.start()
    wait_for_trim(cluster, 6000)
    check_log(cluster, 1, 6000)


def test_outage_and_wrong_credentials_stop_only_trimming(new_cluster, s3_server):
    cluster = new_cluster
    s3_server.write_credentials("wrong-secret-key")
    cluster.start(*RETENTION_OPTIONS, *s3_server.list_options("http"))
    append_entries(cluster, 1, 1000)
    wait_for_log_message(cluster, "HTTP status 403")
    assert "wrong-secret-key" not in cluster.read_log("replica-0")

    s3_server.process.send_signal(signal.SIGSTOP)
    s3_server.write_credentials(SECRET_KEY)
    append_entries(cluster, 1001, 2000)
    check_log(cluster, 1, 2000)
    wait_until(lambda: min(list_oldest_local_positions(cluster)) > 0)
    assert max(list_oldest_local_positions(cluster)) == 1

    s3_server.process.send_signal(signal.SIGCONT)
    wait_for_trim(cluster, 2000)
    check_log(cluster, 1, 2000)


def test_untrusted_certificate_is_refused(new_cluster, s3_server):
    new_cluster.start(*RETENTION_OPTIONS, *s3_server.list_options("https", is_trusted=False))
    append_entries(new_cluster, 1, 1000)
    wait_for_log_message(new_cluster, "certificate verify failed")
    wait_until(lambda: min(list_oldest_local_positions(new_cluster)) > 0)
    assert max(list_oldest_local_positions(new_cluster)) == 1
