"""Open bugs of upgrades. journal/bugs/ describes each."""

import secrets
import shutil

import pytest

from harness import Cluster, run_command, wait_until
from test_network_dependencies import BASE_PORT, run_in_namespaces

pytestmark = pytest.mark.release_only
needs_nftables = pytest.mark.skipif(not shutil.which("nft"), reason="needs nftables")


class KnownIssue(Exception):
    """Raised only by a test's last check, so that a failure of its setup is not expected."""


def set_firewall_rules(*rules):
    """Replaces the input rules of the test's network namespace."""
    run_command("nft", "flush ruleset; table inet test { chain input { "
                "type filter hook input priority 0; " + "".join(f"{rule}; " for rule in rules) +
                "}; }")


def run_with_private_cluster(directory, function):
    """Calls `function` with a Cluster that has not been started, in new namespaces."""
    def call_and_stop():
        cluster = Cluster(directory, BASE_PORT)
        try:
            function(cluster)
        finally:
            set_firewall_rules()
            cluster.run_with_directory("stop", check=False)

    run_in_namespaces(call_and_stop)


@pytest.mark.xfail(strict=True, raises=KnownIssue,
                   reason="0.1.0 stored no key fingerprint before a checkpoint")
def test_original_key_is_accepted_after_a_checkpoint_under_a_wrong_key(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", "storage.checkpoint_interval_bytes=65536")
    cluster.connect_client().execute_command("LOG.APPEND", "first", "payload")
    cluster.stop()
    # A directory of 0.1.0 has no such file.
    directory = cluster.get_data_directory("replica-0")
    (directory / "settings").unlink()
    key_path = cluster.directory / "secrets/request-id.key"
    original_key = key_path.read_text()
    key_path.write_text(secrets.token_hex(16))
    cluster.start()
    for number in range(4):
        cluster.connect_client().execute_command("LOG.APPEND", number, bytes(60_000))
    wait_until((directory / "checkpoint/manifest").exists)
    cluster.stop()

    key_path.write_text(original_key)
    if cluster.start(check=False).returncode != 0:
        wait_until(lambda: "request ID key" in cluster.read_log("replica-0"))
        raise KnownIssue("the replica refuses the original request ID key")
