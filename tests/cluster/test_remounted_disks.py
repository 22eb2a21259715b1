"""A file system that was unmounted may have run elsewhere, and been rolled back."""

import errno
import os
import shutil

import pytest

from harness import Cluster, run_command, wait_until
from test_network_dependencies import BASE_PORT, run_in_namespaces
from test_relabeled_volumes import relabel_directory

pytestmark = pytest.mark.release_only

REPLICA = "replica-0"


def is_device_unused(device):
    try:
        os.close(os.open(device, os.O_RDONLY | os.O_EXCL))
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        return False
    return True


@pytest.mark.parametrize("file_system", ["ext4", "btrfs"])
def test_remount_makes_a_disk_unconfirmed_but_a_new_namespace_does_not(tmp_path, file_system):
    if not shutil.which(f"mkfs.{file_system}"):
        pytest.skip(f"needs mkfs.{file_system}")
    image_path = tmp_path / "disk.img"
    cluster = Cluster(tmp_path / "cluster", BASE_PORT)
    directory = cluster.get_data_directory(REPLICA)

    def restart_replica(*wrapper):
        run_command(*wrapper, *cluster.command, "cluster", "start-node", "--dir", cluster.directory,
                    REPLICA)
        wait_until(lambda: (status := cluster.get_node_status(REPLICA))["ready"]
                   or status["awaits_disk_confirmation"])
        return cluster.get_node_status(REPLICA)["disk_state"]

    def check_cluster(device):
        cluster.start("--replicas", 3, "--proxies", 1, "--set", "network.polling=off")
        cluster.kill_nodes(REPLICA)
        shutil.rmtree(directory)
        directory.mkdir()
        run_command("mount", device, directory)
        cluster.start_node(REPLICA)
        cluster.wait_until_ready()
        # A bare majority cannot confirm a disk by itself.
        cluster.kill_nodes("replica-2", REPLICA)
        assert restart_replica("unshare", "--mount", "sh", "-c",
                               'mount --bind "$0" "$0" && exec "$@"', directory) == "confirmed"
        cluster.kill_nodes(REPLICA)
        run_command("umount", directory)
        # The namespace of the killed process may still hold the file system.
        wait_until(lambda: is_device_unused(device))
        run_command("mount", device, directory)
        relabel_directory(directory)  # That must not make it a copy.
        assert restart_replica() == "unconfirmed"

    def attach_and_check():
        run_command("truncate", "--size=1G", image_path)
        run_command(f"mkfs.{file_system}", "-q", image_path)
        result = run_command("losetup", "--find", "--show", image_path, check=False)
        if result.returncode != 0:
            pytest.skip(f"needs a loop device: {result.stderr}")
        device = result.stdout.strip()
        try:
            check_cluster(device)
        finally:
            cluster.run_with_directory("stop", check=False)
            run_command("umount", "--lazy", directory, check=False)
            run_command("losetup", "--detach", device)

    run_in_namespaces(attach_and_check)
