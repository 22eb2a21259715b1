"""`cidrel declare-archive`, and the entries that need it."""

import re
import shutil

import pytest
import redis

from harness import run_cidrel, wait_until
from test_archive import RETENTION_OPTIONS, append_entries, check_log
from test_archive_faults import parse_range, wait_for_trim
from test_backup import MEMO, credit_account, restore_replicas
from test_release_0_2_0_data import install_release
from test_release_data import check_credits, create_empty_cluster, extract_release
from test_salvage import flip_bit

pytestmark = pytest.mark.release_only


def read_final_answer(cluster, position):
    """Returns the entries, or the text of an error other than TIMEOUT."""
    def read_entry():
        try:
            return cluster.connect_client().execute_command("LOG.READ", position, 1)
        except redis.ResponseError as error:
            return None if str(error).startswith("TIMEOUT") else str(error)

    return wait_until(read_entry)


def run_suggested_command(cluster, message):
    words = re.search("`cidrel (declare-archive [^`]*)`", message)[1].split()
    return run_cidrel(*(cluster.config_path if word == "FILE" else word for word in words)).stdout


def verify_archive(cluster):
    return run_cidrel("verify", "--archive-of", cluster.config_path, check=False)


def test_declared_gap_is_trimmed_for_clients_and_tools(start_cluster, tmp_path):
    cluster = start_cluster(*RETENTION_OPTIONS, f"--set=log.archive_dir={tmp_path / 'archive'}")
    append_entries(cluster, 1, 1500)
    wait_for_trim(cluster, 1000)
    ranges = {path: parse_range(path.name) for path in tmp_path.glob("archive/**/*.segment")}
    for path in [path for path, positions in ranges.items() if 500 in positions]:
        path.unlink()
        del ranges[path]
    first = max(positions.stop for positions in ranges.values() if positions.start < 500)
    end = min(positions.start for positions in ranges.values() if positions.start > 500)

    assert f"--absent {first}-{end - 1}`" in verify_archive(cluster).stderr
    for arguments, message in (
            ((), "either --own or --absent"),
            (("--absent", "7"), "expected the positions FIRST-LAST"),
            (("--absent", "0-7"), "expected the positions FIRST-LAST"),
            (("--absent", f"{first}-{end}"), f"includes position {end}"),
            (("--absent", "2000-3000"), "must end before the newest archived entry"),
            (("--own", "1-7"), "no unaudited fork")):
        result = run_cidrel("declare-archive", "--config", cluster.config_path, *arguments,
                            check=False)
        assert result.returncode == 1 and message in result.stderr
    assert f"{first} to {end - 1}" in run_suggested_command(cluster,
                                                            read_final_answer(cluster, first))
    wait_until(lambda: f"declare_archive: ok; declared the positions {first} to {end - 1} "
               in cluster.read_log("replica-0"))
    keyless_config_path = shutil.copy(cluster.config_path, tmp_path / "keyless.toml")
    assert "no audit event" in run_cidrel("declare-archive", "--config", keyless_config_path,
                                          "--absent", f"{first}-{end - 1}").stderr
    assert read_final_answer(cluster, 500).startswith(
        f"TRIMMED the oldest stored position is {end},")
    assert read_final_answer(cluster, first - 1)[0][0] == first - 1
    wait_until(lambda: f"positions 1 to {first - 1}, positions {end} to " in
               verify_archive(cluster).stdout)

    cluster.run_with_config("backup", "--to", tmp_path / "backup", "--log-from", 1400)
    target = create_empty_cluster(start_cluster, tmp_path)
    result = restore_replicas(target, "--from", tmp_path / "backup", "--position", 1500,
                              "--archive-of", cluster.config_path)
    assert f"the restored log begins at position {end}" in result.stderr
    target.start()
    check_log(target, end, 1500)


def find_log_id(tmp_path):
    log_directory, = tmp_path.glob("archive/*/log-*")
    return log_directory.name.removeprefix("log-")


def install_own_parent(tmp_path):
    """Replaces log 0 of wrong-fork-0.2.0.tar.xz by objects with the cluster's own writes."""
    extract_release(tmp_path / "0.1.0")
    directory, = tmp_path.glob("archive/*/0*")
    shutil.rmtree(directory)
    directory.mkdir()
    for path in tmp_path.glob("0.1.0/archive/**/*.segment"):
        if parse_range(path.name).start <= 600:
            shutil.copy(path, directory)
    return directory


def test_archive_of_a_lost_cluster_is_restored_once_declared(start_cluster, tmp_path):
    cluster = install_release(start_cluster, tmp_path, "wrong-fork-0.2.0.tar.xz", replica_count=1)
    install_own_parent(tmp_path)
    target = create_empty_cluster(start_cluster, tmp_path)
    arguments = ("--archive-of", cluster.config_path, "--position", 1550,
                 "--log-id", find_log_id(tmp_path))
    result = restore_replicas(target, *arguments, check=False)
    assert result.returncode == 1 and "--own 1-600`" in result.stderr
    run_suggested_command(cluster, result.stderr)
    restore_replicas(target, *arguments)
    target.start()
    check_credits(target, 1550)


@pytest.mark.parametrize("is_own_parent", [False, True])
def test_unproven_entries_repair_a_run_only_with_its_digest(start_cluster, tmp_path, is_own_parent):
    """The damaged run has the records of the positions 301 to 600, which an audit would need."""
    cluster = install_release(start_cluster, tmp_path, "wrong-fork-0.2.0.tar.xz", replica_count=1)
    if is_own_parent:
        min(install_own_parent(tmp_path).iterdir()).unlink()  # This rules out a replay.
        cluster.run_with_config("declare-archive", "--log-id", find_log_id(tmp_path),
                                "--absent", "1-300")
    else:
        flip_bit(*tmp_path.glob("archive/*/0*/*.segment"), 100)
    run_path, = cluster.get_data_directory("replica-0").glob("checkpoint/dedup-*-7")
    flip_bit(run_path, 100)
    if is_own_parent:
        cluster.start()
        assert credit_account(cluster.connect_client(), 400) == [400, b"ok", 400, 0]
        wait_until(lambda: isinstance(read_final_answer(cluster, 400), list))
        assert read_final_answer(cluster, 400)[0][1][1:] == [b"credit-400", b"a", b"1", b"MEMO",
                                                             MEMO]
    else:
        cluster.start_node("replica-0")
        wait_until(lambda: "some request IDs of the positions 301 to 600 are lost" in
                   cluster.read_log("replica-0"))
    assert ("checkpoint_rebuilt" in cluster.read_log("replica-0")) == is_own_parent
