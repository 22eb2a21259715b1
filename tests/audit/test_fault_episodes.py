"""A short form of `python3 -m tests.audit local`, with each kind of fault at least once."""

import shutil
import signal
from pathlib import Path

import pytest

from .checker import Checker
from .cluster import Cluster
from .faults import FAULT_KINDS, FaultInjector
from .recorder import execute_with_retries, record_run


@pytest.mark.parametrize("seed, durability, ordering, dedup_retention", [
    (1, "disk", "auto", 0),
    (2, "memory", "deadline", 200),
    (3, "disk", "leader", 200),
])
def test_promises_hold_during_faults(new_cluster: Cluster, seed: int, durability: str,
                                     ordering: str, dedup_retention: int) -> None:
    new_cluster.create_cluster(
        "--enable-faults", "--durability", durability, "--set", f"ordering={ordering}",
        "--set", f"dedup.retention_commands={dedup_retention}",
        # With leader ordering, even this light load takes the path of the peak load.
        *(("--set", "protocol.forwarding_datagram_rate=0") if ordering == "leader" else ()),
        "--set", "storage.checkpoint_interval_bytes=262144")
    injector = FaultInjector(new_cluster, seed, list(FAULT_KINDS))

    def run_faults() -> None:
        while len(injector.fault_counts) < len(FAULT_KINDS):
            injector.run_episode()

    record = record_run(new_cluster.get_addresses(), run_faults, seed=seed, process_count=1,
                        dedup_retention=dedup_retention, allows_other_clients=False)
    assert len(record.entries) > 100
    assert Checker(record).find_violations()[:5] == []
    new_cluster.wait_until_converged()


def test_rollback_of_all_disks_is_reported(new_cluster: Cluster, tmp_path: Path) -> None:
    """No replica can detect this loss, so it shows that the recorder and checker do.

    The copy lacks `identity.origin`, which would lead the replica to its high-water mark.
    """
    new_cluster.create_cluster("--replicas", 1)
    addresses = new_cluster.get_addresses()
    data_directory = new_cluster.nodes["replica-0"]["data_dir"]
    new_cluster.signal_nodes(["replica-0"], signal.SIGKILL)
    shutil.copytree(data_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.origin"))
    new_cluster.start_cluster()

    def roll_back_disk() -> None:
        new_cluster.wait_until_committed(500)
        new_cluster.signal_nodes(list(new_cluster.nodes), signal.SIGKILL)
        shutil.rmtree(data_directory)
        (tmp_path / "copy").rename(data_directory)
        new_cluster.start_cluster()
        execute_with_retries(addresses, "LOG.TAIL")

    record = record_run(addresses, roll_back_disk, seed=1, process_count=1, dedup_retention=0,
                        allows_other_clients=False)
    assert "lost write" in {violation.kind for violation in Checker(record).find_violations()}
