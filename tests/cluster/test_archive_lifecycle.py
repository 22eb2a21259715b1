"""A seeded mix of writes, trims, faults and operator actions on a cluster with an archive.

After each step, every position gives its acknowledged entry. The exceptions are TRIMMED for what
the operator has given up, and during an outage an error that names it.
"""

import random
import re
import shutil

import pytest
import redis
from harness import run_cidrel, wait_until
from test_backup import copy_key, restore_replicas

REPLICAS = ("replica-0", "replica-1", "replica-2")
PAYLOAD_BYTES = 2000
RETAINED_ENTRY_COUNT = 200
# More than the entries of one checkpoint, whose unfinished segment is archived only after 10 s.
UNARCHIVED_ENTRY_COUNT = 40
SETTINGS = (f"log.retention_bytes={RETAINED_ENTRY_COUNT * PAYLOAD_BYTES}",
            "storage.checkpoint_interval_bytes=65536", "protocol.log_memory_bytes=1048576",
            "wal.catch_up_bytes=0", "proxy.request_timeout_ms=3000")


def create_payload(request_id):
    return random.Random(request_id).randbytes(PAYLOAD_BYTES)


class Lifecycle:
    """`request_ids` is the acknowledged log, of which `abandoned_count` entries may be TRIMMED."""

    def __init__(self, start_cluster, directory, seed):
        self.start_cluster = start_cluster
        self.directory = directory
        self.random = random.Random(seed)
        self.path_count = 0
        self.write_count = 0
        self.request_ids = []
        self.abandoned_count = 0
        self.mount_point = self.create_path()
        self.mount_directory(self.create_directory())
        self.cluster = self.create_cluster()

    def create_path(self):
        self.path_count += 1
        return self.directory / f"path-{self.path_count}"

    def create_directory(self):
        path = self.create_path()
        path.mkdir()
        return path

    def create_cluster(self):
        settings = (*SETTINGS, f"log.archive_dir={self.mount_point}")
        return self.start_cluster("--replicas", 3, "--proxies", 1,
                                  *(word for setting in settings for word in ("--set", setting)))

    def mount_directory(self, directory):
        link = self.create_path()
        link.symlink_to(directory)
        link.replace(self.mount_point)

    def copy_archive(self):
        def try_copy():
            try:
                return shutil.copytree(self.mount_point, self.create_path())
            except shutil.Error:  # An upload has renamed its temporary file.
                return None

        return wait_until(try_copy)

    def configure_archive(self, setting):
        path = self.cluster.config_path
        path.write_text(re.sub("^(archive_dir|abandoned_archive) = .*", setting, path.read_text(),
                               flags=re.M))

    def append_entries(self, count):
        """Repeats a write after a TIMEOUT, which an election can cause."""
        request_ids = [f"id-{self.write_count + index}" for index in range(count)]
        self.write_count += count

        def try_append():
            pipeline = self.cluster.connect_client().pipeline(transaction=False)
            for request_id in request_ids:
                pipeline.execute_command("LOG.APPEND", request_id, create_payload(request_id))
            replies = pipeline.execute(raise_on_error=False)
            return not any(isinstance(reply, Exception) for reply in replies) and replies

        for reply, request_id in sorted(zip(wait_until(try_append), request_ids)):
            self.request_ids.append(request_id)
            assert reply[0] == len(self.request_ids)

    def wait_for_archive(self, names=REPLICAS):
        def is_archived(name):
            return (self.cluster.get_node_status(name)["commit_position"] == len(self.request_ids)
                    and self.cluster.get_metric(name, "history_unarchived_entries")
                    <= UNARCHIVED_ENTRY_COUNT)

        wait_until(lambda: all(map(is_archived, names)))

    def write_and_trim(self, names=REPLICAS, min_count=450):
        last_position = len(self.request_ids)
        self.append_entries(min_count + self.random.randrange(200))
        wait_until(lambda: all(self.cluster.get_metric(name, "history_first_position")
                               > last_position + 100 for name in names))

    def check_log(self):
        position = 1

        def read_page():
            try:
                return self.cluster.connect_client().execute_command("LOG.READ", position, 500)
            except redis.ResponseError as error:
                return None if str(error).startswith("TIMEOUT") else error

        while position <= len(self.request_ids):
            page = wait_until(read_page)
            if isinstance(page, Exception):
                oldest = re.match(r"TRIMMED the oldest stored position is (\d+)", str(page))
                assert oldest and position < int(oldest[1]) <= self.abandoned_count + 1, page
                position = int(oldest[1])
                continue
            for entry in page:
                request_id = self.request_ids[position - 1]
                assert (entry[0], entry[1][1].decode()) == (position, request_id)
                assert entry[1][2] == create_payload(request_id)
                position += 1

    def kill_all_replicas(self):
        self.append_entries(300)
        self.cluster.kill_nodes(*REPLICAS)
        self.cluster.start()

    def replace_disk(self):
        name = self.random.choice(REPLICAS)
        self.cluster.kill_nodes(name)
        shutil.rmtree(self.cluster.get_data_directory(name))
        self.cluster.start()

    def check_read_during_outage(self):
        try:
            page = self.cluster.connect_client().execute_command("LOG.READ",
                                                                 self.abandoned_count + 1, 1)
            assert page[0][1][1].decode() == self.request_ids[self.abandoned_count]
        except redis.ResponseError as error:
            assert re.search("^TIMEOUT|missing from the archive", str(error))

    def unmount_archive(self):
        archive = self.mount_point.resolve()
        self.mount_directory(self.create_directory())
        self.append_entries(300)
        self.check_read_during_outage()
        result = run_cidrel("verify", "--archive-of", self.cluster.config_path, check=False)
        assert result.returncode == 1, result.stdout
        self.mount_directory(archive)

    def mount_empty_archive(self):
        """The restart empties the replicas' caches."""
        archive, empty_archive = self.mount_point.resolve(), self.create_directory()
        (empty_archive / self.cluster.read_config()["cluster_id"]).mkdir()
        self.cluster.stop()
        self.mount_directory(empty_archive)
        self.cluster.start()
        self.check_read_during_outage()
        self.append_entries(300)
        self.mount_directory(archive)

    def mount_outdated_copy(self):
        self.wait_for_archive()
        copy = self.copy_archive()
        self.append_entries(RETAINED_ENTRY_COUNT // 2)
        self.wait_for_archive()
        self.mount_directory(copy)

    def move_archive(self):
        self.wait_for_archive()
        self.cluster.stop_node("replica-0")
        copy = self.copy_archive()
        self.write_and_trim(REPLICAS[1:], min_count=1500)
        self.mount_point = self.create_path()
        self.mount_directory(copy)
        self.configure_archive(f'archive_dir = "{self.mount_point}"')
        for name in REPLICAS:
            if name != "replica-0":
                self.cluster.stop_node(name)
            # A replica refuses the new archive until that has reached its position.
            wait_until(lambda: self.cluster.start(check=False).returncode == 0)
            self.wait_for_archive([name])

    def accept_loss(self, abandons_archive=False):
        self.wait_for_archive()
        self.cluster.stop()
        survivor = shutil.copytree(self.cluster.get_data_directory("replica-1"), self.create_path())
        kept_ids = list(self.request_ids)
        self.cluster.start()
        self.write_and_trim(min_count=900)
        self.cluster.stop()
        shutil.rmtree(self.cluster.directory / "data")
        shutil.copytree(survivor, self.cluster.get_data_directory("replica-1"))
        if abandons_archive:
            location = self.mount_point / self.cluster.read_config()["cluster_id"]
            self.configure_archive(f'abandoned_archive = "{location}"')
        for name in REPLICAS:
            self.cluster.start_node(name)
            self.cluster.get_node_status(name)
        wait_until(lambda: self.cluster.run_with_config("accept-loss", "--confirm-data-loss",
                                                        check=False).returncode == 0)
        self.request_ids = kept_ids
        self.cluster.start()

    def accept_loss_without_archive(self):
        self.accept_loss(abandons_archive=True)
        self.write_and_trim()
        self.cluster.stop()
        self.abandoned_count = len(self.request_ids) - RETAINED_ENTRY_COUNT // 2
        self.configure_archive(f'archive_dir = "{self.mount_point}"')
        self.cluster.start()

    def restore_into_new_cluster(self):
        self.wait_for_archive()
        backup = self.create_path()
        self.cluster.run_with_config("backup", "--to", backup)
        self.restore_cluster(backup)

    def restore_from_data_directory(self):
        """The newest writes are only in the write-ahead log."""
        self.append_entries(5)
        self.wait_for_archive()
        self.restore_cluster(self.cluster.get_data_directory("replica-0"))

    def restore_cluster(self, source_directory):
        source = self.cluster
        log_id = source.get_node_status("replica-0")["log_id"]
        source.stop()
        self.cluster = self.create_cluster()
        self.cluster.stop()
        shutil.rmtree(self.cluster.directory / "data")
        copy_key(source.directory / "secrets/request-id.key", self.cluster)
        restore_replicas(self.cluster, "--from", source_directory,
                         "--archive-of", source.config_path, "--log-id", log_id,
                         "--position", len(self.request_ids))
        self.cluster.start()


@pytest.mark.slow
@pytest.mark.release_only
@pytest.mark.parametrize("seed", range(3))
def test_no_step_loses_or_mixes_entries(start_cluster, tmp_path, seed):
    lifecycle = Lifecycle(start_cluster, tmp_path, seed)
    steps = [lifecycle.kill_all_replicas, lifecycle.replace_disk, lifecycle.unmount_archive,
             lifecycle.mount_outdated_copy, lifecycle.move_archive, lifecycle.accept_loss,
             lifecycle.accept_loss_without_archive, lifecycle.restore_into_new_cluster,
             lifecycle.mount_empty_archive, lifecycle.restore_from_data_directory]
    lifecycle.random.shuffle(steps)
    lifecycle.write_and_trim()
    for step in steps:
        print(f"{step.__name__} at position {len(lifecycle.request_ids)}")
        step()
        lifecycle.check_log()
        lifecycle.write_and_trim()
        lifecycle.check_log()
