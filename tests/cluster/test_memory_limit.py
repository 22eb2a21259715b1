"""A replica stays within its memory limit, whatever its caches and buffers could hold."""

import re
from pathlib import Path

import pytest

LIMIT_BYTES = 512 << 20
PAYLOAD = bytes(65536)


def read_peak_resident_bytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) << 10


@pytest.mark.release_only
def test_absent_follower_causes_neither_excess_memory_nor_refusals(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1,
                            "--set", f"storage.memory_limit_bytes={LIMIT_BYTES}",
                            "--set", "proxy.request_timeout_ms=60000")
    follower = cluster.list_followers()[0]
    cluster.kill_nodes(follower)
    pipeline = cluster.connect_client().pipeline(transaction=False)
    for number in range(LIMIT_BYTES // len(PAYLOAD)):
        pipeline.execute_command("LOG.APPEND", f"entry-{number}", PAYLOAD)
        if len(pipeline) == 64:
            assert pipeline.execute()[-1] == [number + 1, b"ok"]
    cluster.start_node(follower)
    cluster.wait_until_ready()
    for name in cluster.list_node_names("replicas"):
        assert read_peak_resident_bytes(cluster.get_pid(name)) < LIMIT_BYTES, name
        assert "space_exhausted" not in cluster.read_log(name)
