"""Emulates a machine's reboot, which erases its shared memory."""

import re
from pathlib import Path


def power_off_replicas(cluster, *names, is_planned=False):
    """With `is_planned`, the replicas stop cleanly, one after the other."""
    mappings = "".join(Path(f"/proc/{cluster.get_pid(name)}/maps").read_text() for name in names)
    if is_planned:
        for name in names:
            cluster.stop_node(name)
    else:
        cluster.kill_nodes(*names)
    for path in set(re.findall(r"/dev/shm/cidrel-\S+", mappings)):
        Path(path).unlink(missing_ok=True)
