"""Stores what a release wrote, and installs it under the binary being tested.

    CIDREL_BINARY=RELEASED_BINARY python3 tests/cluster/release_fixture.py RELEASE

The output, `release-RELEASE.tar.xz` beside this file, has one directory for each case, with
`data/`, the request ID key and `expected.json`: the settings, every write with the reply that the
release gave, and its last state hash. A killed cluster with `memory` durability also has `tails/`,
and the case `archived` has `archive/` and `backup/`.
"""

import contextlib
import ctypes
import functools
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import BINARY, Cluster, reserve_port_range, run_command, wait_until
from resp_client import RespClient

SMALL_LIMITS = ("--proxies=1", "--set=storage.checkpoint_interval_bytes=65536",
                "--set=proxy.request_timeout_ms=120000")
DISCARDED_ID_ROUND_COUNT = 150
FOUNDER_COUNT = 3


def list_writes(first_round, end_round):
    """Each round has every kind of write, a declined one, and a hold that stays open."""
    writes = []
    for number in range(first_round, end_round):
        payer, hold, released = f"payer-{number % 7}", f"hold-{number}", f"released-{number}"
        writes += [
            ["LEDGER.CREDIT", f"credit-{number}", payer, "1000", "MEMO", "m" * 200],
            ["LEDGER.DEBIT", f"debit-{number}", payer, "10"],
            ["LEDGER.DEBIT", f"declined-{number}", payer, "1000000000"],
            ["LEDGER.TRANSFER", f"transfer-{number}", payer, "merchant", "20"],
            ["LEDGER.HOLD", hold, payer, "100"],
            ["LEDGER.ADJUSTHOLD", f"adjust-{number}", hold, "120"],
            ["LEDGER.CAPTURE", f"capture-{number}", hold, "50", "TO", "merchant", "KEEP"],
            ["LEDGER.HOLD", released, payer, "5"],
            ["LEDGER.RELEASE", f"release-{number}", released],
            ["LEDGER.TRANSACTION", f"fee-{number}", "DEBIT", payer, "3", "CREDIT", "fees", "3"],
            ["REQUEST.CANCEL", f"cancelled-{number}"],
            ["LOG.APPEND", f"append-{number}", f"payload {number}"]]
    return writes


def list_version_2_writes(first_round, end_round):
    """The writes that need execution version 2. Each round leaves a hold that is not due."""
    writes = []
    for number in range(first_round, end_round):
        account, due_hold = f"card-{number % 5}", f"due-{number}"
        writes += [
            ["LEDGER.SETACCOUNT", f"account-{number}", account, "OVERDRAFT", "100000"],
            ["LEDGER.DEBIT", f"forced-{number}", account, "7", "FORCE"],
            ["LEDGER.HOLD", due_hold, account, "3", "EXPIRESAT", "100"],
            ["LEDGER.HOLD", f"open-{number}", account, "4", "EXPIRESAT", "9000"],
            ["LEDGER.EXPIRE", f"expire-{number}", "200", due_hold],
            ["LEDGER.TRANSACTION", f"count-{number}", "INCREMENT", "daily", "1", "1", "10"]]
    return writes


def decode_reply(reply):
    if isinstance(reply, list):
        return [decode_reply(element) for element in reply]
    return reply.decode() if isinstance(reply, bytes) else reply


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def get_memory_tail_path(cluster, index):
    """The name is a checksum of the replica's identity and the path of its write-ahead log."""
    words = (f"{cluster.read_config()['cluster_id']}-{index}",
             str(cluster.get_data_directory(f"replica-{index}").resolve() / "wal"))
    content = b"".join(encode_varint(len(word)) + word for word in map(str.encode, words))
    hash_function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_function.restype = ctypes.c_uint64
    return Path(f"/dev/shm/cidrel-wal-{hash_function(content, ctypes.c_size_t(len(content))):016x}")


class Recording:
    """Runs one case, and stores it in `directory`."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        self.expected = {"writes": [], "replies": [], "discarded_ids": []}

    def start(self, *options, local_options=()):
        """`local_options` name paths, so they are not stored."""
        self.expected["options"] = [*SMALL_LIMITS, *options]
        self.cluster.start(*self.expected["options"], *local_options)

    def commit_writes(self, writes):
        with RespClient(self.cluster.get_client_port()) as client:
            for start in range(0, len(writes), 12):
                self.expected["replies"] += decode_reply(client.call_pipeline(writes[start:][:12]))
        self.expected["writes"] += writes

    def wait_for_state_hash(self):
        position = len(self.expected["writes"])
        names = self.cluster.list_node_names("replicas")
        for name in names:
            wait_until(lambda: self.cluster.get_node_status(name)["commit_position"] == position)
        state_hash, = {self.cluster.get_node_status(name)["state_hash"] for name in names}
        return state_hash

    def store_cluster(self, is_killed=False):
        """A kill follows the last reply at once, so only a later start can report the hash."""
        cluster = self.cluster
        names = cluster.list_node_names("replicas")
        if is_killed:
            cluster.kill_nodes(*names)
        cluster.stop()
        shutil.copytree(cluster.directory / "data", self.directory / "data")
        shutil.copy(cluster.directory / "secrets/request-id.key", self.directory)
        if is_killed and "--durability=memory" in self.expected["options"]:
            (self.directory / "tails").mkdir()
            for index in range(len(names)):
                shutil.copy(get_memory_tail_path(cluster, index), self.directory / f"tails/{index}")
        cluster.start()
        self.expected.update(added_replica_count=len(names) - FOUNDER_COUNT)
        self.expected.update(cluster_id=cluster.read_config()["cluster_id"],
                             state_hash=self.wait_for_state_hash())
        (self.directory / "expected.json").write_text(json.dumps(self.expected))


@contextlib.contextmanager
def record_case(directory):
    directory.mkdir()
    with tempfile.TemporaryDirectory() as cluster_directory, reserve_port_range() as base_port:
        cluster = Cluster(cluster_directory, base_port)
        try:
            yield Recording(cluster, directory)
        finally:
            cluster.stop()


def record_archive_and_backup(recording):
    cluster = recording.cluster
    with tempfile.TemporaryDirectory() as archive:
        recording.start("--replicas=3", "--set=log.retention_bytes=12000",
                        local_options=[f"--set=log.archive_dir={archive}"])
        recording.commit_writes(list_writes(0, 70))
        recording.expected.update(backup_position=len(recording.expected["writes"]),
                                  backup_state_hash=recording.wait_for_state_hash())
        cluster.run_with_config("backup", "--to", recording.directory / "backup")
        recording.commit_writes(list_writes(70, 300))
        for name in cluster.list_node_names("replicas"):
            wait_until(lambda: cluster.get_metric(name, "history_first_position") > 1200)
        cluster.stop()
        shutil.copytree(archive, recording.directory / "archive")
        recording.store_cluster()


def record_discarded_ids(recording):
    """Damages every replica's index of request IDs, and accepts their loss as 0.3.0 allowed."""
    cluster = recording.cluster
    recording.start("--replicas=3", "--set=log.retention_bytes=1")
    names = cluster.list_node_names("replicas")
    recording.commit_writes(list_writes(0, DISCARDED_ID_ROUND_COUNT))
    recording.wait_for_state_hash()
    for name in names:
        wait_until(lambda: cluster.get_metric(name, "history_first_position") > 1
                   and cluster.get_metric(name, "checkpoints_pending") == 0)
    cluster.stop()
    for path in cluster.directory.glob("data/*/checkpoint/dedup-*"):
        content = bytearray(path.read_bytes())
        content[20] ^= 1
        path.write_bytes(content)
    for name in cluster.list_node_names():
        cluster.start_node(name)
    for name in names:
        wait_until(lambda: cluster.get_node_status(name).get("checkpoint_lacks") == "request_ids")
    cluster.run_with_config("accept-loss", "--confirm-data-loss")
    cluster.wait_until_ready()
    recording.commit_writes(list_writes(DISCARDED_ID_ROUND_COUNT, DISCARDED_ID_ROUND_COUNT + 5))
    ids = [write[1] for write in recording.expected["writes"]]
    with RespClient(cluster.get_client_port()) as client:
        replies = client.call_pipeline([("REQUEST.GET", request_id) for request_id in ids])
    recording.expected["discarded_ids"] = [
        request_id for request_id, reply in zip(ids, replies) if reply is None]
    assert recording.expected["discarded_ids"]
    recording.store_cluster()


def record_changed_voters(recording):
    """Ends with the voters 0, 1 and 3, and with the founder 2 as a learner."""
    cluster = recording.cluster
    recording.start("--replicas=3")
    recording.commit_writes(list_writes(0, 40) + list_version_2_writes(0, 10))
    cluster.run_with_directory("add-replica")
    cluster.wait_until_ready()
    cluster.run_with_config("member", "set-voters", "replica-0,replica-1,replica-3")
    recording.commit_writes(list_writes(40, 60) + list_version_2_writes(10, 20))
    recording.wait_for_state_hash()
    recording.store_cluster()


def record_replaced_disks(recording, names):
    """A replaced disk of 0.4.0 lacks the file `membership`, which has the cluster's versions."""
    cluster = recording.cluster
    recording.start("--replicas=3")
    recording.commit_writes(list_writes(0, 40) + list_version_2_writes(0, 10))
    for name in names:
        cluster.kill_nodes(name)
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)
        cluster.wait_until_ready()
        wait_until(lambda: cluster.get_node_status(name)["state"] == "normal")
    recording.commit_writes(list_writes(40, 60) + list_version_2_writes(10, 20))
    recording.wait_for_state_hash()
    recording.store_cluster()


def record_gap_voter(recording):
    """Only the leader and a follower that is still fetching its gap hold the last write."""
    cluster = recording.cluster
    recording.start("--replicas=3", "--enable-faults", "--set=protocol.log_memory_bytes=65536")
    recording.commit_writes(list_writes(0, 20))
    recording.wait_for_state_hash()
    leader, (gap_voter, other_follower) = cluster.wait_for_leader(), cluster.list_followers()
    cluster.stop_node(gap_voter)
    recording.commit_writes([["LOG.APPEND", f"gap-{number}", "g" * 60000] for number in range(200)])
    cluster.stop_node(other_follower)
    cluster.inject_fault("network", leader, gap_voter, "--delay-us", 150000)
    node = subprocess.Popen([BINARY, "replica", "--config", cluster.config_path, "--name",
                             gap_voter], stderr=subprocess.PIPE, text=True)
    try:
        recording.commit_writes([["LEDGER.DEBIT", "after-gap", "payer-0", "1"]])
    finally:
        node.kill()
    assert "gap_vote_started" in node.communicate()[1]
    cluster.inject_fault("heal")
    recording.expected.update(gap_voter=gap_voter)
    recording.store_cluster()


def get_fixture_path(release):
    return Path(__file__).resolve().with_name(f"release-{release}.tar.xz")


def record_release(release):
    with tempfile.TemporaryDirectory() as root:
        for durability in ("disk", "memory"):
            for ending in ("stopped", "killed"):
                with record_case(Path(root, f"{ending}-{durability}")) as recording:
                    recording.start("--replicas=3", f"--durability={durability}")
                    recording.commit_writes(list_writes(0, 100))
                    recording.cluster.kill_nodes(recording.cluster.wait_for_leader())
                    recording.commit_writes(list_writes(100, 120))
                    recording.cluster.start()
                    recording.cluster.wait_until_ready()
                    recording.commit_writes(list_writes(120, 130))
                    recording.store_cluster(is_killed=ending == "killed")
        with record_case(Path(root, "archived")) as recording:
            record_archive_and_backup(recording)
        later_cases = {"discarded-ids": record_discarded_ids} if release == "0.3.0" else {
            "changed-voters": record_changed_voters,
            "replaced-disk": functools.partial(record_replaced_disks, names=["replica-1"]),
            "all-disks-replaced": functools.partial(
                record_replaced_disks, names=["replica-0", "replica-1", "replica-2"]),
            "gap-voter": record_gap_voter}
        for case, record_cluster in later_cases.items():
            with record_case(Path(root, case)) as recording:
                record_cluster(recording)
        # The log segments are mostly zeros. As holes, they cost no time to extract.
        for path in Path(root).rglob("*"):
            if path.is_file() and path.stat().st_size > 0:
                run_command("fallocate", "--dig-holes", path)
        run_command("tar", "--create", "--xz", "--sparse", "--sort=name",
                    "--file", get_fixture_path(release), "--directory", root,
                    *sorted(path.name for path in Path(root).iterdir()))


def extract_case(release, case, directory):
    """Returns the directory of the case, and the content of its `expected.json`."""
    with tarfile.open(get_fixture_path(release)) as archive:
        archive.extractall(directory, [member for member in archive
                                       if Path(member.name).parts[0] == case])
    return directory / case, json.loads((directory / case / "expected.json").read_text())


def prepare_cluster(cluster, case_directory, *options, added_replica_count=0):
    """Leaves `cluster` configured with the key of the case, stopped, and without data."""
    cluster.start(*options)
    for _ in range(added_replica_count):
        cluster.run_with_directory("add-replica")
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    shutil.copy(case_directory / "request-id.key", cluster.directory / "secrets")


def install_case(cluster, case_directory, expected):
    """Makes the new `cluster` the stopped cluster of the case."""
    archive = case_directory / "installed-archive"
    has_archive = (case_directory / "archive").exists()
    prepare_cluster(cluster, case_directory, *expected["options"],
                    *[f"--set=log.archive_dir={archive}"] * has_archive,
                    added_replica_count=expected.get("added_replica_count", 0))
    if has_archive:
        shutil.rmtree(archive, ignore_errors=True)
        shutil.copytree(case_directory / "archive", archive)
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        cluster.read_config()["cluster_id"], expected["cluster_id"]))
    shutil.move(case_directory / "data", cluster.directory)
    for path in case_directory.glob("tails/*"):
        shutil.copy(path, get_memory_tail_path(cluster, int(path.name)))


if __name__ == "__main__":
    record_release(sys.argv[1])
