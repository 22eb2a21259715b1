"""A backup, a restore, a reply or an example must not claim more than is known."""

import contextlib
import os
import re
import shutil
import sys
import time
from pathlib import Path

import pytest
import redis

from harness import REPOSITORY, run_cidrel, run_command, wait_until
from resp_client import RespClient
from test_archive import RETENTION_OPTIONS, append_entries, check_log, wait_for_trim
from test_backup import copy_key, restore_replicas
from test_client_examples import LANGUAGES, create_environment


def test_backup_includes_a_write_that_only_the_proxy_knows_committed(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 3, "--proxies", 1, "--enable-faults",
                            "--set", "ordering=deadline")
    names = cluster.list_node_names("replicas")
    for source in names:
        for destination in set(names) - {source}:
            cluster.inject_fault("network", source, destination, "--delay-us", 100_000)
    client = cluster.connect_client()
    for number in range(8):
        position, _ = client.execute_command("LOG.APPEND", f"id-{number}", "x")
        output = cluster.run_with_config("backup", "--to", tmp_path / str(number)).stdout
        assert f"through position {position}," in output


def test_archived_entries_are_not_reported_trimmed_during_an_outage(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(*RETENTION_OPTIONS, "--set", f"log.archive_dir={archive}",
                            "--set", "storage.checkpoint_interval_bytes=65536",
                            "--set", "protocol.log_memory_bytes=1048576",
                            "--set", "proxy.request_timeout_ms=3000")
    # One pipeline would have to complete 46 checkpoints within that timeout.
    for first in range(1, 1500, 100):
        append_entries(cluster, first, first + 99)
    wait_for_trim(cluster, 1500)
    archive.rename(tmp_path / "unmounted")
    cluster.kill_nodes("replica-0")
    shutil.rmtree(cluster.get_data_directory("replica-0"))
    cluster.start_node("replica-0")
    cluster.wait_until_ready()
    wait_until(lambda: list(archive.rglob("*.segment"))
               or cluster.get_metric("replica-0", "history_archive_failing"))
    with pytest.raises(redis.ResponseError, match="^TIMEOUT.*mount log.archive_dir"):
        cluster.connect_client().execute_command("LOG.READ", 1, 1)
    (tmp_path / "unmounted").rename(archive)
    check_log(cluster, 1, 1500)


@pytest.mark.parametrize("has_target_archive", [False, True])
def test_restore_keeps_archived_entries_from_before_the_backup(start_cluster, tmp_path,
                                                               has_target_archive):
    layout = ("--replicas", 3, "--proxies", 1, "--set", "storage.checkpoint_interval_bytes=65536")
    archive_option = ("--set", f"log.archive_dir={tmp_path / 'archive'}")
    source = start_cluster(*layout, *archive_option)
    append_entries(source, 1, 600)
    wait_until(lambda: re.search(r"positions 1 to [4-6]\d\d", run_cidrel(
        "verify", "--archive-of", source.config_path, check=False).stdout))
    backup = tmp_path / "backup"
    output = source.run_with_config("backup", "--to", backup, "--log-from", 300).stdout
    assert "from position 1," not in output
    source.stop()

    target = start_cluster(*layout, *(archive_option if has_target_archive else ()))
    target.stop()
    shutil.rmtree(target.directory / "data")
    copy_key(backup / "request-id.key", target)
    restore_replicas(target, "--from", backup, "--archive-of", source.config_path,
                     "--position", 600)
    shutil.rmtree(tmp_path / "archive" / source.read_config()["cluster_id"])
    target.start()
    check_log(target, 1, 600)
    assert (target.get_metric("replica-0", "history_first_position") > 1) == has_target_archive


@pytest.mark.release_only
def test_withtime_follows_a_step_of_the_wall_clock(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    offset_path = tmp_path / "offset"

    def set_clock_offset(seconds):
        (tmp_path / "new-offset").write_text(f"{seconds:+}\n")
        (tmp_path / "new-offset").rename(offset_path)

    set_clock_offset(-60)
    cluster.stop_node("proxy-0")
    library, = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    cluster.run_with_directory("start-node", "proxy-0", env={
        **os.environ, "LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": offset_path,
        "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
    cluster.wait_until_ready()
    client = cluster.connect_client()
    for offset_s in (-60, 0, -120):
        set_clock_offset(offset_s)
        time.sleep(0.1)
        start_time = time.time()
        position, _ = client.execute_command("LOG.APPEND", f"id{offset_s}", "x")
        time_us = client.execute_command("LOG.READ", position, 1, "WITHTIME")[0][3]
        assert start_time - 1 < time_us / 1e6 - offset_s < time.time() + 1


def test_refused_retry_of_an_applied_write_does_not_deny_it(start_cluster):
    cluster = start_cluster("--replicas", 1, "--proxies", 1,
                            "--set", "proxy.request_timeout_ms=2000",
                            "--set", f"proxy.max_queued_bytes={4 << 20}")
    command = ("LOG.APPEND", "applied", "x" * 65536)
    cluster.connect_client().execute_command(*command)
    cluster.kill_nodes("replica-0")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RespClient(cluster.get_client_port())) for _ in range(100)]
        for client in clients:
            client.send_command(*command)
        refusals = [reply for client in clients
                    if (reply := client.read_reply()).get_code() == "OVERLOADED"]
    assert refusals
    assert all("an earlier attempt may have taken effect" in str(reply) for reply in refusals)


def run_payment(cluster, language, *arguments):
    interpreter, extension = LANGUAGES[language]
    return run_command(interpreter, REPOSITORY / f"examples/{language}/payment.{extension}",
                       *arguments, env=create_environment(cluster), check=False)


@pytest.mark.parametrize("language", LANGUAGES)
@pytest.mark.parametrize("step", ["hold", "capture"])
def test_payment_example_reports_a_cancelled_step(shared_cluster, language, step):
    name = f"{language}-{step}"
    client = shared_cluster.connect_client()
    client.execute_command("LEDGER.CREDIT", name, name, 100)
    client.execute_command("REQUEST.CANCEL", f"{name}:{step}")
    result = run_payment(shared_cluster, language, name, name, "shop", 70)
    assert (result.returncode, result.stdout) == (1, "cancelled\n")
    assert client.execute_command("LEDGER.BALANCE", name)[2:] == [100, 0]


@pytest.mark.parametrize("language", LANGUAGES)
def test_payment_example_tells_an_error_from_a_decline(shared_cluster, language):
    shared_cluster.connect_client().execute_command("LEDGER.CREDIT", language, language, 100)
    assert run_payment(shared_cluster, language, language, language, "shop", 70).stdout == "ok\n"
    for amount, expected_error in (("70.00", "amount"), (71, "IDCONFLICT")):
        result = run_payment(shared_cluster, language, language, language, "shop", amount)
        assert result.returncode == 2 and result.stderr.startswith("the command was refused")
        assert expected_error in result.stderr and "an earlier run may have paid" in result.stderr


BALANCE_PROGRAMS = {
    "python": [sys.executable, "-B", "-c", """from cidrel_client import CidrelClient
print(CidrelClient().run_command("LEDGER.BALANCE", "large")[2])"""],
    "node": ["node", "-e", """const client = new (require('./cidrel_client').CidrelClient)();
client.runCommand('LEDGER.BALANCE', 'large').then((reply) => {
  console.log(String(reply[2]));
  return client.closeConnection();
});"""]}


@pytest.mark.parametrize("language", LANGUAGES)
def test_example_client_keeps_a_large_balance_exact(shared_cluster, language):
    shared_cluster.connect_client().execute_command("LEDGER.CREDIT", "large", "large", 2**63 - 1)
    result = run_command(*BALANCE_PROGRAMS[language], cwd=REPOSITORY / "examples" / language,
                         env=create_environment(shared_cluster))
    assert result.stdout == f"{2**63 - 1}\n"
