"""Data directories, backups and archives of 0.3.0 and later releases; see release_fixture.py."""


import pytest

from harness import run_cidrel, wait_until
from release_fixture import decode_reply, extract_case, install_case, prepare_cluster
from resp_client import RespClient
from test_backup import restore_replicas

pytestmark = pytest.mark.release_only
RELEASES = ("0.3.0", "0.4.0")


def wait_for_state_hash(cluster, position):
    names = cluster.list_node_names("replicas")
    for name in names:
        wait_until(lambda: cluster.get_node_status(name)["commit_position"] == position)
    state_hash, = {cluster.get_node_status(name)["state_hash"] for name in names}
    return state_hash


def check_log(cluster, expected, last_position):
    entries = []
    with RespClient(cluster.get_client_port()) as client:
        while len(entries) < last_position:
            page = client.call_command("LOG.READ", len(entries) + 1, last_position - len(entries))
            assert isinstance(page, list) and page, page
            entries += decode_reply(page)
    assert entries == [[reply[0], write, reply] for write, reply
                       in zip(expected["writes"], expected["replies"][:last_position])]


def check_retries(cluster, expected, last_position):
    discarded_ids = set(expected["discarded_ids"])
    writes, replies = zip(*[(write, reply) for write, reply
                            in zip(expected["writes"], expected["replies"][:last_position])
                            if write[1] not in discarded_ids])
    with RespClient(cluster.get_client_port()) as client:
        assert decode_reply(client.call_pipeline(writes)) == list(replies)
        assert not any(client.call_pipeline([("REQUEST.GET", name) for name in discarded_ids]))


@pytest.mark.parametrize(("release", "case"), [
    *[(release, case) for release in RELEASES for case in
      ("stopped-disk", "killed-disk", "stopped-memory", "killed-memory", "archived")],
    ("0.3.0", "discarded-ids"),
    *[("0.4.0", case) for case in
      ("changed-voters", "replaced-disk", "gap-voter", "all-disks-replaced")]])
def test_data_directories_open_whole(create_cluster, tmp_path, release, case):
    case_directory, expected = extract_case(release, case, tmp_path)
    cluster = create_cluster()
    install_case(cluster, case_directory, expected)
    names = cluster.list_node_names("replicas")
    position = len(expected["writes"])
    for name in names:
        assert "intact" in run_cidrel("verify", cluster.get_data_directory(name)).stdout

    cluster.start()
    assert wait_for_state_hash(cluster, position) == expected["state_hash"]
    check_retries(cluster, expected, position)
    assert cluster.connect_client().execute_command("LOG.APPEND", "new", "")[0] == position + 1
    for name in names:
        assert "damaged" not in cluster.read_log(name)

    cluster.kill_nodes(*names)
    cluster.start()
    wait_for_state_hash(cluster, position + 1)
    check_retries(cluster, expected, position)
    if case != "discarded-ids":  # Its log is trimmed, without an archive.
        check_log(cluster, expected, position)


@pytest.mark.parametrize("sources", [("backup",), ("archive",), ("backup", "archive")],
                         ids="+".join)
@pytest.mark.parametrize("release", RELEASES)
def test_backup_and_archive_restore_whole(create_cluster, tmp_path, release, sources):
    case_directory, expected = extract_case(release, "archived", tmp_path)
    source, target = create_cluster(), create_cluster()
    install_case(source, case_directory, expected)
    assert "intact" in run_cidrel("verify", case_directory / "backup").stdout
    assert "intact" in run_cidrel("verify", "--archive-of", source.config_path).stdout

    options = {"backup": f"--from={case_directory / 'backup'}",
               "archive": f"--archive-of={source.config_path}"}
    position = expected["backup_position"] + 100 * (len(sources) - 1)
    prepare_cluster(target, case_directory, "--replicas=1", "--proxies=1")
    restore_replicas(target, *map(options.get, sources), "--position", position)
    target.start()
    state_hash = wait_for_state_hash(target, position)
    assert (state_hash == expected["backup_state_hash"]) == (len(sources) == 1)
    check_retries(target, expected, position)
    check_log(target, expected, position)
