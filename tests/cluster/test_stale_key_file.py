"""`--skip-unreachable` must not skip a node that runs and refuses the operator's key."""

import pytest

from harness import wait_until

pytestmark = pytest.mark.release_only


def test_key_step_with_a_stale_file_is_refused(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)

    def run_step(*arguments):
        output = cluster.run_with_config("key", *arguments).stdout.strip()
        cluster.run_with_config("reload")
        return output

    def complete_step(*arguments):
        wait_until(lambda: cluster.run_with_config("key", *arguments, check=False).returncode == 0)
        cluster.run_with_config("reload")

    old_key = cluster.get_node_status("replica-0")["key_fingerprints"][0]
    key_path = cluster.directory / "secrets/cluster.keys"
    stale_keys = key_path.read_text()
    complete_step("activate", run_step("add"))
    complete_step("retire", old_key)

    key_path.write_text(stale_keys)
    unknown_key = cluster.run_with_config("key", "add").stdout.strip()
    keys = key_path.read_text()
    result = cluster.run_with_config("key", "activate", unknown_key, "--skip-unreachable",
                                     check=False)
    assert result.returncode == 1 and "is running, but does not accept" in result.stderr
    assert key_path.read_text() == keys
