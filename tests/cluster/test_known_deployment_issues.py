"""Firewall rules and a cluster in private network namespaces, for other test modules."""

import shutil

import pytest

from harness import Cluster, run_command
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
