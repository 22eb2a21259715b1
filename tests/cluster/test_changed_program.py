"""A write executes only under the program that logged it, or under a compatible one."""

import shutil

import pytest

from harness import BINARY, run_command, wait_until
from test_backup import copy_key
from test_packaging import build_example

pytestmark = pytest.mark.release_only

SET_COMMAND = ("KV.SET", "request-1", "color", "red")
CAS_COMMAND = ("KV.CAS", "request-2", "size", "small", "large")


@pytest.fixture(scope="module")
def original_program(tmp_path_factory):
    return build_example("key_value", tmp_path_factory.mktemp("original"))


@pytest.fixture(scope="module")
def changed_program(tmp_path_factory):
    """KV.SET has another effect with the same reply, and KV.CAS has another reply."""
    return build_example(
        "key_value", tmp_path_factory.mktemp("changed"),
        lambda text: text.replace("return kNotFound;", "return kStatusOk;").replace(
            "state.put(key, command.arguments[1].bytes);", 'state.put(key, "changed");'))


@pytest.fixture(scope="module")
def extended_program(tmp_path_factory):
    """Adds KV.FIRST in execution version 3."""
    declaration = '{99, "KV.FIRST", CommandKind::kWrite, "", {key}, 99, {}, false, 3}, {kDelete,'
    return build_example("key_value", tmp_path_factory.mktemp("extended"),
                         lambda text: text.replace("{kDelete,", declaration))


def get_fingerprint(program):
    return run_command(program, "--version").stdout.split("\nprogram ")[1].strip()


def declare_compatible_programs(cluster, *fingerprints):
    with cluster.config_path.open("a") as file:
        file.write(f'\n[state_machine]\ncompatible_programs = "{" ".join(fingerprints)}"\n')


def remove_execution_hashes(cluster):
    """Has the effect of a power loss before their first flush."""
    for path in cluster.get_data_directory("replica-0").glob("execution-hashes-*"):
        path.unlink()


def run_replica(program, cluster):
    return run_command(program, "replica", "--config", cluster.config_path, "--name", "replica-0",
                       check=False, timeout=60)


def test_changed_program_refuses_writes_without_execution_hashes(
        create_cluster, original_program, changed_program, tmp_path):
    cluster = create_cluster()
    cluster.command = (original_program,)
    cluster.start("--replicas", 1, "--proxies", 1)
    assert cluster.connect_client().execute_command(*SET_COMMAND) == [1, b"ok"]
    assert cluster.connect_client().execute_command(*CAS_COMMAND) == [2, b"not_found"]
    cluster.kill_nodes("replica-0", "proxy-0")
    remove_execution_hashes(cluster)
    expected_error = f"was logged by program {get_fingerprint(original_program)}"
    result = run_replica(changed_program, cluster)
    assert result.returncode == 1 and expected_error in result.stderr
    assert "state_machine.compatible_programs" in result.stderr

    target = create_cluster()
    target.command = (changed_program,)
    target.start("--replicas", 1, "--proxies", 1)
    target.stop()
    copy_key(cluster.directory / "secrets/request-id.key", target)
    arguments = ("restore", "--name", "replica-0", "--position", 1, "--from")

    def check_restore_is_refused(source):
        shutil.rmtree(target.directory / "data", ignore_errors=True)
        result = target.run_with_config(*arguments, source, check=False)
        assert result.returncode == 1 and expected_error in result.stderr

    check_restore_is_refused(cluster.get_data_directory("replica-0"))
    # A backup starts a checkpoint, after which the replica above would have had nothing to execute.
    cluster.start()
    cluster.run_with_config("backup", "--to", tmp_path / "backup")
    check_restore_is_refused(tmp_path / "backup")
    target.command = (original_program,)
    target.run_with_config(*arguments, tmp_path / "backup")
    target.start()
    assert target.connect_client().execute_command("KV.GET", "color") == [1, b"ok", b"red"]

    assert cluster.connect_client().execute_command(*CAS_COMMAND) == [2, b"not_found"]
    assert cluster.connect_client().execute_command("KV.GET", "color") == [2, b"ok", b"red"]


def test_rolling_upgrade_needs_the_declaration(create_cluster, original_program, tmp_path):
    rebuilt_program = tmp_path / "key_value"
    run_command("strip", "-o", rebuilt_program, original_program)
    assert get_fingerprint(rebuilt_program) == get_fingerprint(original_program)
    rebuilt_program.write_bytes(rebuilt_program.read_bytes().replace(b"Sets a key", b"Puts a key"))
    cluster = create_cluster()
    cluster.command = (original_program,)
    cluster.start("--replicas", 3, "--proxies", 1)
    assert cluster.connect_client().execute_command(*SET_COMMAND) == [1, b"ok"]

    cluster.command = (rebuilt_program,)
    cluster.stop_node("proxy-0")
    cluster.run_with_directory("start-node", "proxy-0")
    wait_until(lambda: "state_machine.compatible_programs"
               in cluster.get_node_status("proxy-0")["reason"])

    declare_compatible_programs(cluster, *map(get_fingerprint, (original_program, rebuilt_program)))
    for position, name in enumerate(("proxy-0", "replica-0", "replica-1", "replica-2"), start=2):
        cluster.kill_nodes(name)
        cluster.run_with_directory("start-node", name)
        wait_until(lambda: cluster.get_node_status(name)["ready"])
        assert cluster.connect_client().execute_command("KV.SET", name, "node", name) == \
            [position, b"ok"]
    assert cluster.connect_client().execute_command(*SET_COMMAND) == [1, b"ok"]


def test_earlier_program_restores_a_checkpoint_only_from_before_finalize(
        create_cluster, original_program, extended_program, tmp_path):
    cluster, target = create_cluster(), create_cluster()
    for founded in cluster, target:
        founded.command = (original_program,)
        founded.start("--replicas", 1, "--proxies", 1,
                      "--set=storage.checkpoint_interval_bytes=65536")
        founded.stop()
    copy_key(cluster.directory / "secrets/request-id.key", target)
    declare_compatible_programs(cluster,
                                *map(get_fingerprint, (original_program, extended_program)))
    cluster.command = (extended_program,)
    cluster.start()

    def restore_new_checkpoint(name):
        client = cluster.connect_client()
        checkpoint_index = cluster.get_node_status("replica-0")["last_index"]

        def has_new_checkpoint():
            client.execute_command("LOG.APPEND", client.execute_command("LOG.TAIL"), "x" * 60000)
            return cluster.get_node_status("replica-0")["checkpoint_index"] > checkpoint_index

        wait_until(has_new_checkpoint)
        cluster.run_with_config("backup", "--to", tmp_path / name)
        shutil.rmtree(target.directory / "data")
        return target.run_with_config("restore", "--name", "replica-0", "--from", tmp_path / name,
                                      "--position", client.execute_command("LOG.TAIL"), check=False)

    assert restore_new_checkpoint("before").returncode == 0
    cluster.run_with_config("upgrade", "finalize")
    result = restore_new_checkpoint("after")
    assert result.returncode == 1 and "checkpoint has execution version 3" in result.stderr


def test_finalize_refuses_builds_whose_new_commands_differ(create_cluster, original_program,
                                                           extended_program, tmp_path):
    first_program = extended_program
    second_program = shutil.copy(first_program, tmp_path / "second")
    second_program.write_bytes(first_program.read_bytes().replace(b"KV.FIRST", b"KV.OTHER"))
    cluster = create_cluster()
    cluster.command = (original_program,)
    cluster.start("--replicas", 1, "--proxies", 1)
    fingerprints = list(map(get_fingerprint, (original_program, first_program, second_program)))
    declare_compatible_programs(cluster, *fingerprints)

    def restart_node(name, program):
        cluster.stop_node(name)
        cluster.command = (program,)
        cluster.start_node(name)
        cluster.wait_until_ready()

    restart_node("replica-0", first_program)
    restart_node("proxy-0", second_program)
    result = cluster.run_with_config("upgrade", "finalize", check=False)
    assert result.returncode == 1 and "command fingerprint 3" in result.stderr

    restart_node("proxy-0", first_program)
    cluster.run_with_config("upgrade", "finalize")
    wait_until(lambda: cluster.get_node_status("proxy-0")["execution_version"] == 3)
    assert cluster.connect_client().execute_command("KV.FIRST", "request", "key")[0] == 1
    cluster.kill_nodes("replica-0", "proxy-0")
    remove_execution_hashes(cluster)
    cluster.config_path.write_text(cluster.config_path.read_text().replace(fingerprints[1], ""))
    assert f"was logged by program {fingerprints[1]}" in run_replica(second_program, cluster).stderr


def test_sweep_example_opens_an_existing_ledger(start_cluster, tmp_path):
    sweep_program = build_example("sweep", tmp_path)
    cluster = start_cluster("--replicas", 1, "--proxies", 1)
    credit = ("LEDGER.CREDIT", "request-1", "shop", 100)
    assert cluster.connect_client().execute_command(*credit) == [1, b"ok", 100, 0]
    cluster.stop()

    cluster.command = (sweep_program,)
    cluster.start()
    # The replay of the credit causes this checkpoint. The sweep must stay in the log after it.
    wait_until(lambda: cluster.get_node_status("replica-0")["checkpoint_index"] > 0)
    send_command = cluster.connect_client().execute_command
    assert send_command(*credit) == [1, b"ok", 100, 0]
    assert send_command("PAYOUT.SWEEP", "request-2", "shop", "bank") == [2, b"ok", 0, 0]
    assert send_command("LEDGER.BALANCE", "bank") == [2, b"ok", 100, 0]
    cluster.stop()
    result = run_replica(BINARY, cluster)
    assert result.returncode == 1 and "start the program that wrote the log" in result.stderr
