"""Files that an operator has copied from another cluster, log or backup."""

import shutil

from harness import run_cidrel, wait_until
from test_archive import append_entries, check_log
from test_backup import SMALL_CLUSTER


def get_verify_error(directory):
    return run_cidrel("verify", directory, check=False).stderr


def test_history_of_another_cluster_is_neither_verified_nor_served(start_cluster, tmp_path):
    other = start_cluster("--replicas", 1, "--proxies", 1)
    other.connect_client().execute_command("LOG.APPEND", "foreign", "x")
    other.run_with_config("backup", "--to", tmp_path / "other")
    segment, = (tmp_path / "other/history").glob("*.segment")
    cluster = start_cluster(*SMALL_CLUSTER)
    append_entries(cluster, 1, 200)
    cluster.run_with_config("backup", "--to", tmp_path / "own")
    directories = [cluster.get_data_directory(f"replica-{index}") for index in (1, 2)]
    wait_until(lambda: all((path / "checkpoint/manifest").exists() for path in directories))
    cluster.stop()

    for directory in (tmp_path / "own", *directories):
        shutil.copy(segment, directory / "history")
        assert "belongs to cluster" in get_verify_error(directory)
    cluster.start()
    check_log(cluster, 1, 200)
    cluster.wait_until_ready()
    cluster.stop_node("replica-1")
    assert get_verify_error(directories[0]) == ""

    shutil.copytree(segment.parent, directories[0] / "history", dirs_exist_ok=True)
    result = cluster.run_with_config("replica", "--name", "replica-1", check=False, timeout=30)
    assert "history belongs to cluster" in result.stderr
    shutil.rmtree(directories[0] / "history")
    cluster.start_node("replica-1")
    cluster.wait_until_ready()


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_history_of_another_log_is_refused_and_kept(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    history = cluster.get_data_directory("replica-0") / "history"
    append_entries(cluster, 1, 200)
    wait_until(lambda: all(cluster.get_metric(name, "checkpoints_total")
                           for name in cluster.list_node_names("replicas")))
    cluster.run_with_config("backup", "--to", tmp_path / "backup")
    cluster.stop()
    shutil.copytree(history, tmp_path / "history")
    shutil.rmtree(cluster.directory / "data")
    for name in cluster.list_node_names("replicas"):
        cluster.run_with_config("format", "--name", name)
    cluster.start()
    append_entries(cluster, 1, 200)
    wait_until(lambda: cluster.get_metric("replica-0", "checkpoints_total"))
    cluster.stop_node("replica-0")

    for source in (tmp_path / "history", tmp_path / "backup/history"):
        shutil.rmtree(history)
        shutil.copytree(source, history)
        assert "history belongs to another log" in get_verify_error(history.parent)
        result = cluster.run_with_config("replica", "--name", "replica-0", check=False, timeout=30)
        assert result.returncode != 0 and "history belongs to another log" in result.stderr
        assert read_files(history) == read_files(source)

    shutil.rmtree(history)
    cluster.start_node("replica-0")
    cluster.wait_until_ready()
    check_log(cluster, 1, 200)


def test_mixed_or_misplaced_backup_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run_with_config("backup", "--to", tmp_path / "old")
    append_entries(cluster, 1, 200)
    wait_until(lambda: all(cluster.get_metric(name, "checkpoints_total")
                           for name in cluster.list_node_names("replicas")))
    cluster.run_with_config("backup", "--to", tmp_path / "new")
    shutil.copy(tmp_path / "old/backup", tmp_path / "new")
    assert "mixes two backups" in get_verify_error(tmp_path / "new")

    inside = cluster.get_data_directory("replica-0") / "checkpoint/backup"
    result = cluster.run_with_config("backup", "--to", inside, check=False)
    assert "inside the data directory" in result.stderr and not inside.exists()
