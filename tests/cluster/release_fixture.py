"""Stores what a release wrote, and installs it under the binary being tested.

    CIDREL_BINARY=RELEASED_BINARY python3 tests/cluster/release_fixture.py OUTPUT.tar.xz

The file has one directory for each case, with `data/`, the request ID key and `expected.json`: the
settings, every write with the reply that the release gave, and its last state hash. A killed
cluster with `memory` durability also has `tails/`, and the case `archived` has `archive/` and
`backup/`.
"""

import contextlib
import ctypes
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, reserve_port_range, run_command, wait_until
from resp_client import RespClient

SMALL_LIMITS = ("--proxies=1", "--set=storage.checkpoint_interval_bytes=65536",
                "--set=proxy.request_timeout_ms=120000")
DISCARDED_ID_ROUND_COUNT = 150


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


def record_release(output_path):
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
        with record_case(Path(root, "discarded-ids")) as recording:
            record_discarded_ids(recording)
        # The log segments are mostly zeros. As holes, they cost no time to extract.
        for path in Path(root).rglob("*"):
            if path.is_file() and path.stat().st_size > 0:
                run_command("fallocate", "--dig-holes", path)
        run_command("tar", "--create", "--xz", "--sparse", "--sort=name", "--file", output_path,
                    "--directory", root, *sorted(path.name for path in Path(root).iterdir()))


def extract_case(release, case, directory):
    """Returns the directory of the case, and the content of its `expected.json`."""
    with tarfile.open(Path(__file__).with_name(f"release-{release}.tar.xz")) as archive:
        archive.extractall(directory, [member for member in archive
                                       if Path(member.name).parts[0] == case])
    return directory / case, json.loads((directory / case / "expected.json").read_text())


def prepare_cluster(cluster, case_directory, *options):
    """Leaves `cluster` configured with the key of the case, stopped, and without data."""
    cluster.start(*options)
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    shutil.copy(case_directory / "request-id.key", cluster.directory / "secrets")


def install_case(cluster, case_directory, expected):
    """Makes the new `cluster` the stopped cluster of the case."""
    archive = case_directory / "installed-archive"
    has_archive = (case_directory / "archive").exists()
    prepare_cluster(cluster, case_directory, *expected["options"],
                    *[f"--set=log.archive_dir={archive}"] * has_archive)
    if has_archive:
        shutil.rmtree(archive, ignore_errors=True)
        shutil.copytree(case_directory / "archive", archive)
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        cluster.read_config()["cluster_id"], expected["cluster_id"]))
    shutil.move(case_directory / "data", cluster.directory)
    for path in case_directory.glob("tails/*"):
        shutil.copy(path, get_memory_tail_path(cluster, int(path.name)))


if __name__ == "__main__":
    record_release(Path(sys.argv[1]).resolve())
