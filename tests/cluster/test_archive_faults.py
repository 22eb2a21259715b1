"""The archive in a store that is slow, fails, falls silent, or loses objects."""

import concurrent.futures
import itertools
import re
import shutil
import threading

import pytest
import redis
from harness import run_cidrel, wait_until
from mock_s3 import MockS3, make_error
from test_archive import (PAYLOAD_BYTES, RETENTION_BYTES, RETENTION_OPTIONS, append_entries,
                          check_log, create_payload)
from test_backup import copy_key, create_restore_target
from test_log_identity import accept_loss, read_request_ids, replace_disks, wait_for_position
from test_log_identity import append_entries as append_named_entries

DAY_US = 24 * 3600 * 10**6


@pytest.fixture
def store():
    with MockS3() as server:
        yield server


@pytest.fixture
def start_archiving_cluster(store, start_cluster, tmp_path):
    credentials_path = tmp_path / "credentials"
    credentials_path.write_text("aws_access_key_id = test\naws_secret_access_key = test\n")
    credentials_path.chmod(0o600)
    return lambda *arguments: start_cluster(
        *(arguments or RETENTION_OPTIONS), "--set", f"log.archive_s3_url={store.url}",
        "--set", f"log.archive_s3_credentials_file={credentials_path}")


def wait_for_trim(cluster, position):
    wait_until(lambda: all(cluster.get_metric(name, "history_first_position") > position
                           for name in cluster.list_node_names("replicas")), timeout=120)


def parse_range(key):
    if key.endswith((".fork", ".time")):
        return range(0, 1)
    last, first = re.search(r"(\d+)-(\d+)\.segment", key).groups()
    return range(int(first), int(last) + 1)


def find_keys(store, position):
    return [key for key in list(store.objects) if position in parse_range(key)]


def test_transient_errors_are_retried_and_a_restore_resumes(start_archiving_cluster, start_cluster,
                                                            store):
    counters = {}

    def fail_every_second_request(method, key):
        count = next(counters.setdefault((method, key), itertools.count()))
        return make_error(503, "SlowDown") if count % 2 == 0 else None

    store.intercept_request = fail_every_second_request
    source = start_archiving_cluster()
    append_entries(source, 1, 1500)
    wait_for_trim(source, 1000)
    source.stop()
    assert "positions 1 to" in run_cidrel("verify", "--archive-of", source.config_path).stdout

    target = create_restore_target(start_cluster)

    def restore_replica(name, position=1000):
        return target.run_with_config("restore", "--name", name, "--position", position,
                                      "--archive-of", source.config_path, check=False)

    expected_output = restore_replica("replica-0").stdout
    assert "through position 1000" in expected_output
    denied_keys = find_keys(store, 900)
    store.intercept_request = lambda _, key: key in denied_keys and make_error(403, "ExpiredToken")
    assert "ExpiredToken" in restore_replica("replica-1").stderr
    store.clear_faults()
    assert "another restore" in restore_replica("replica-1", 999).stderr
    store.downloads.clear()
    assert restore_replica("replica-1").stdout == expected_output.replace("replica-0", "replica-1")
    assert not {key for key, _ in store.downloads} & set(find_keys(store, 300))

    restore_replica("replica-2").check_returncode()
    target.start()
    target.stop_node("replica-2")
    check_log(target, 1, 1000)


@pytest.mark.release_only
def test_invalid_listing_with_status_200_is_retried(start_archiving_cluster, store):
    cluster = start_archiving_cluster()
    append_entries(cluster, 1, 600)
    wait_for_trim(cluster, 200)
    cluster.stop()
    responses = [(200, b"<ListBucketResult><Contents><Ke", {}), make_error(200, "InternalError")]
    store.intercept_request = lambda _, key: not key and responses and responses.pop()
    assert "positions 1 to" in run_cidrel("verify", "--archive-of", cluster.config_path).stdout
    assert not responses


def test_three_readers_download_at_most_twice_what_they_read(start_archiving_cluster, store):
    # A replica that stalls for the leader timeout loses its readers to one with an empty cache.
    cluster = start_archiving_cluster("--replicas", 3, "--proxies", 1,
                                      "--set", "log.retention_bytes=16000000",
                                      "--set", "protocol.leader_timeout_ms=60000")
    for first in range(1, 28000, 2000):
        append_entries(cluster, first, first + 1999)
    wait_for_trim(cluster, 14000)
    # A trim downloads its objects too.
    wait_for_trim(cluster, max(parse_range(key)[-1] for key in find_keys(store, 14000)))
    store.latency_s = 0.03
    store.downloads.clear()

    def read_entries(first, page_size):
        client = cluster.connect_client()
        position = first
        while position < first + 1500:
            for entry in client.execute_command("LOG.READ", position, page_size):
                assert entry[1][2] == create_payload(position)
                position += 1
        return position - first

    with concurrent.futures.ThreadPoolExecutor() as pool:
        entry_count = sum(pool.map(read_entries, (1000, 5000, 10000), (50, 300, 1000)))
    downloaded_bytes = sum(size for key, size in store.downloads if parse_range(key)[0] <= 14000)
    print(f"downloaded {downloaded_bytes / (entry_count * PAYLOAD_BYTES):.2f} times the payloads")
    assert downloaded_bytes <= 2 * entry_count * PAYLOAD_BYTES


def test_silent_store_delays_only_readers_of_archived_positions(start_archiving_cluster, store):
    cluster = start_archiving_cluster(*RETENTION_OPTIONS, "--set", "proxy.request_timeout_ms=50000")
    append_entries(cluster, 1, 1500)
    wait_for_trim(cluster, 1000)
    is_answering = threading.Event()
    held_keys = []

    def hold_request(_, key):
        held_keys.append(key)
        is_answering.wait()

    store.intercept_request = hold_request
    positions = range(1, 1000, 25)
    connections = [redis.Connection("127.0.0.1", cluster.get_client_port(), socket_timeout=60)
                   for _ in positions]
    try:
        for connection, position in zip(connections, positions):
            connection.send_command("LOG.READ", position, 1)
        wait_until(lambda: len(held_keys) >= 4)
        # A read that waited behind the store would take at least the 10 s of one request's timeout.
        client = cluster.connect_client(socket_timeout=9)
        for position in range(1480, 1501):
            assert client.execute_command("LOG.READ", position, 1)[0][0] == position
    finally:
        is_answering.set()
    for connection, position in zip(connections, positions):
        assert connection.read_response()[0][1][2] == create_payload(position)


def test_lost_objects_are_named_and_justify_no_trim(start_archiving_cluster, store):
    cluster = start_archiving_cluster()
    append_entries(cluster, 1, 600)
    wait_for_trim(cluster, 200)
    client = cluster.connect_client()
    lost_objects = {}
    for keys in (find_keys(store, 1), store.objects):
        lost_objects |= {key: store.objects.pop(key) for key in list(keys)}
        with pytest.raises(redis.ResponseError, match="position 1 is missing from the archive"):
            client.execute_command("LOG.READ", 1, 1)
        assert cluster.run_cidrel("verify", "--archive-of", cluster.config_path,
                                  check=False).returncode == 1
    append_entries(cluster, 601, 1200)
    for name in cluster.list_node_names("replicas"):
        wait_until(lambda: "was archived, but is missing" in cluster.read_log(name))
        wait_until(lambda: cluster.get_metric(name, "history_bytes") > 3 * RETENTION_BYTES)
        assert cluster.get_metric(name, "history_first_position") < 600
    wait_until(lambda: cluster.get_metric("replica-0", "history_unarchived_entries") > 700)
    store.objects.update(lost_objects)
    check_log(cluster, 1, 1200)
    wait_for_trim(cluster, 800)


def test_trim_is_attempted_and_refused_while_uploads_continue(start_archiving_cluster, store):
    cluster = start_archiving_cluster(*RETENTION_OPTIONS, "--set", "log.always_compress=true")
    names = cluster.list_node_names("replicas")
    append_entries(cluster, 1, 600)
    wait_for_trim(cluster, 200)
    # A replica that has yet to compare the objects would upload them again.
    wait_until(lambda: all(cluster.get_node_status(name)["commit_position"] == 600 and
                           cluster.get_metric(name, "history_unarchived_entries") <= 100
                           for name in names))
    # The newest objects remain, so later entries are archived and a trim becomes due.
    for key in list(store.objects):
        if key.endswith(".segment") and parse_range(key).stop <= 500:
            del store.objects[key]
    append_entries(cluster, 601, 1200)
    for name in names:
        wait_until(lambda: re.search("history_trim_failed.*was archived, but is missing",
                                     cluster.read_log(name)))
        assert cluster.get_metric(name, "history_first_position") < 500
    check_log(cluster, 450, 1200)


def test_expired_and_frozen_objects_give_a_final_error(start_archiving_cluster, store):
    cluster = start_archiving_cluster(*RETENTION_OPTIONS, "--set", "log.archive_expires=true",
                                      "--enable-faults")
    # The entries get the proxy's time, and must be old enough for a lifecycle rule.
    cluster.inject_fault("clock", "proxy-0", f"--offset-us={-DAY_US}")
    append_entries(cluster, 1, 1500)
    wait_for_trim(cluster, 1000)
    client = cluster.connect_client()
    frozen_keys = find_keys(store, 300)
    store.intercept_request = \
        lambda _, key: key in frozen_keys and make_error(403, "InvalidObjectState")
    for key in find_keys(store, 1) + find_keys(store, 600):
        del store.objects[key]
    # redis-py removes the code ERR.
    for position, message in ((1, "^TRIMMED"), (300, "^no replica can read.*InvalidObjectState"),
                              (600, "^TRIMMED")):
        with pytest.raises(redis.ResponseError, match=message):
            client.execute_command("LOG.READ", position, 1)
    assert client.execute_command("LOG.READ", 900, 1)[0][0] == 900

    store.intercept_request = lambda method, _: method == "PUT" and make_error(403, "AccessDenied")
    store.objects.clear()
    with pytest.raises(redis.ResponseError, match="^TRIMMED"):
        client.execute_command("LOG.READ", 450, 1)


def test_recent_and_empty_objects_are_losses_despite_expiry(start_archiving_cluster, store):
    cluster = start_archiving_cluster(*RETENTION_OPTIONS, "--set", "log.archive_expires=true")
    append_entries(cluster, 1, 1500)
    wait_for_trim(cluster, 1000)
    empty_keys = find_keys(store, 300)
    store.intercept_request = lambda _, key: key in empty_keys and make_error(416, "InvalidRange")
    for key in find_keys(store, 1) + find_keys(store, 600):
        del store.objects[key]
    for position, message in ((1, "is missing from the archive"), (300, "InvalidRange"),
                              (600, "is missing from the archive")):
        with pytest.raises(redis.ResponseError, match=f"^no replica can read.*{message}"):
            cluster.connect_client().execute_command("LOG.READ", position, 1)


def test_lost_object_is_no_expiry_before_the_age_that_the_store_reports(start_archiving_cluster,
                                                                        store):
    def set_expiry_date(date):
        store.headers = {"last-modified": "Wed, 01 Jan 2025 10:30:00 GMT",
                         "x-amz-expiration": f'expiry-date="{date} 00:00:00 GMT", rule-id="log"'}

    def read_error():
        with pytest.raises(redis.ResponseError) as error:
            cluster.connect_client().execute_command("LOG.READ", 1, 1)
        return str(error.value)

    set_expiry_date("Mon, 13 Jan 2025")  # The rule has 11 days.
    cluster = start_archiving_cluster(*RETENTION_OPTIONS, "--set", "log.archive_expires=true")
    append_entries(cluster, 1, 1500)
    wait_for_trim(cluster, 1000)
    # The time marks become 10 days old.
    for key in [key for key in list(store.objects) if key.endswith(".time")]:
        older_key = re.sub(r"(?<=times/)\d+", lambda time: f"{int(time[0]) - 864000:012}", key)
        store.objects[older_key] = store.objects.pop(key)
    for key in find_keys(store, 1):
        del store.objects[key]
    assert "is missing from the archive" in read_error()
    set_expiry_date("Sun, 12 Jan 2025")
    wait_until(lambda: read_error().startswith("TRIMMED"))


def test_replicas_start_and_commit_without_the_credentials_file(start_archiving_cluster, tmp_path):
    cluster = start_archiving_cluster()
    append_entries(cluster, 1, 600)
    wait_for_trim(cluster, 100)
    cluster.stop()
    (tmp_path / "credentials").rename(tmp_path / "credentials.absent")
    for name in cluster.list_node_names("replicas") + cluster.list_node_names("proxies"):
        cluster.start_node(name)
    for name in cluster.list_node_names("proxies"):
        wait_until(lambda: cluster.get_node_status(name)["ready"])
    append_entries(cluster, 601, 1500)
    wait_until(lambda: re.search("history_archive_failed.*log.archive_s3_credentials_file",
                                 cluster.read_log("replica-0")))
    with pytest.raises(redis.ResponseError, match="^TIMEOUT"):
        cluster.connect_client().execute_command("LOG.READ", 1, 1)
    result = run_cidrel("config", "check", "--config", cluster.config_path, "--name", "replica-0",
                        check=False)
    assert result.returncode == 1 and "log.archive_s3_credentials_file" in result.stderr

    (tmp_path / "credentials.absent").rename(tmp_path / "credentials")
    wait_for_trim(cluster, 1000)
    check_log(cluster, 1, 1500)


def test_kill_in_the_middle_of_parallel_uploads_loses_nothing(start_archiving_cluster, store):
    is_killed = threading.Event()

    def hold_one_upload(method, key):
        if method == "PUT" and 200 in parse_range(key):
            is_killed.wait()
            return make_error(400, "IncompleteBody")
        return None

    store.intercept_request = lambda *_: make_error(403, "AccessDenied")
    cluster = start_archiving_cluster()
    names = cluster.list_node_names("replicas")
    append_entries(cluster, 1, 1500)
    store.intercept_request = hold_one_upload
    try:
        wait_until(lambda: any(parse_range(key)[0] > 200 for key in list(store.objects)))
        assert all(cluster.get_metric(name, "history_first_position") <= 200 for name in names)
        cluster.kill_nodes(*names)
    finally:
        is_killed.set()
    assert not find_keys(store, 200)
    store.clear_faults()
    cluster.start()
    append_entries(cluster, 1501, 1600)
    wait_for_trim(cluster, 1000)
    check_log(cluster, 1, 1600)
    assert "positions 1 to" in run_cidrel("verify", "--archive-of", cluster.config_path).stdout


def test_accepted_loss_replaces_the_archived_entries(start_archiving_cluster, start_cluster, store):
    cluster = start_archiving_cluster("--replicas", 3, "--proxies", 1,
                                      "--set", "log.segment_bytes=65536")
    request_ids = append_named_entries(cluster, "kept", 100)
    wait_for_position(cluster, 100, "replica-2")
    cluster.stop_node("replica-2")
    append_named_entries(cluster, "lost", 3000)
    backup = cluster.directory / "backup"
    cluster.run_with_config("backup", "--to", backup)
    wait_until(lambda: find_keys(store, 2500))
    replace_disks(cluster, "replica-0", "replica-1")
    cluster.start_node("replica-2")
    cluster.get_node_status("replica-2")
    accept_loss(cluster)
    request_ids += append_named_entries(cluster, "new", 1400)
    wait_for_position(cluster, 1500, "replica-0")
    wait_until(lambda: cluster.get_metric("replica-0", "history_unarchived_entries") <= 500)

    archive = ("--archive-of", cluster.config_path,
               "--log-id", cluster.get_node_status("replica-0")["log_id"])
    output = run_cidrel("verify", *archive).stdout
    assert 1000 <= int(re.search(r"positions 1 to (\d+)", output)[1]) <= 1500
    target = create_restore_target(start_cluster)
    copy_key(backup / "request-id.key", target)
    arguments = ("restore", *archive, "--position", 1000,
                 *(f"--name=replica-{index}" for index in range(3)))
    assert "different logs" in target.run_with_config(*arguments, "--from", backup,
                                                      check=False).stderr
    target.run_with_config(*arguments)
    target.start()
    assert read_request_ids(target) == request_ids[:1000]


def test_second_founding_archives_apart_from_the_first(start_archiving_cluster, start_cluster):
    cluster = start_archiving_cluster()
    append_named_entries(cluster, "drill", 2000)
    wait_until(lambda: cluster.get_metric("replica-0", "history_uploaded_bytes_total") > 0)
    log_ids = [cluster.get_node_status("replica-0")["log_id"]]
    cluster.stop()
    cluster.reformat_replicas()
    cluster.start()
    append_entries(cluster, 1, 1500)
    wait_for_trim(cluster, 1000)
    check_log(cluster, 1, 1500)
    log_ids.append(cluster.get_node_status("replica-0")["log_id"])

    target = create_restore_target(start_cluster)
    arguments = ("restore", "--archive-of", cluster.config_path, "--position", 300,
                 *(f"--name=replica-{index}" for index in range(3)))
    error = target.run_with_config(*arguments, check=False).stderr
    assert "several logs" in error and all(log_id in error for log_id in log_ids)
    target.run_with_config(*arguments, "--log-id", log_ids[1])
    target.start()
    check_log(target, 1, 300)


def test_replaced_disk_does_not_trim_without_the_archive_of_its_peers(start_archiving_cluster):
    cluster = start_archiving_cluster()
    cluster.config_path.write_text(
        re.sub("^archive_s3_.*", "", cluster.config_path.read_text(), flags=re.M))
    cluster.kill_nodes("replica-2")
    shutil.rmtree(cluster.get_data_directory("replica-2"))
    cluster.run_with_directory("start-node", "replica-2", check=False)
    wait_until(lambda: "would trim without an archive" in cluster.read_log("replica-2"))
