"""A node's descriptor table has its size before the node serves."""

import re
import resource
from pathlib import Path


def test_descriptor_table_needs_no_growth(shared_cluster):
    """Each growth would stall the event loop for tens of milliseconds."""
    expected_size = min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 2**18)
    for name in ("proxy-0", "replica-0"):
        status = Path(f"/proc/{shared_cluster.get_pid(name)}/status").read_text()
        assert int(re.search(r"FDSize:\s*(\d+)", status)[1]) >= expected_size
