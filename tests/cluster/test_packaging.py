"""Each way of installing Cidrel yields a program that runs payments, without root."""

import os
import re
import shutil
import tempfile
from pathlib import Path

import pytest

from harness import BINARY, REPOSITORY, Cluster, reserve_port_range, run_command, wait_until
from resp_client import RespClient, encode_command
from test_backup import copy_key
from traffic import RetryingTraffic

pytestmark = pytest.mark.release_only

NOBODY = 65534
IS_ROOT = os.geteuid() == 0
UNPRIVILEGED = ("setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups") \
    if IS_ROOT else ()


@pytest.fixture
def user_directory():
    """A directory outside the checkout that belongs to the unprivileged user."""
    with tempfile.TemporaryDirectory(prefix="cidrel-install-") as directory:
        if IS_ROOT:
            os.chown(directory, NOBODY, NOBODY)
        yield Path(directory)


def run_payments_without_root(binary, user_directory):
    with reserve_port_range() as base_port:
        cluster = Cluster(user_directory / "cluster", base_port, (*UNPRIVILEGED, binary))
        try:
            cluster.start(cwd=user_directory)
            leader = cluster.wait_for_leader()
            assert Path(f"/proc/{cluster.get_pid(leader)}").stat().st_uid != 0
            with RetryingTraffic(cluster) as traffic:
                traffic.wait_for_replies()
                cluster.kill_nodes(leader)
                traffic.wait_for_replies()
            traffic.check_replies()
        finally:
            cluster.stop()


def test_binary_needs_only_glibc():
    dynamic_section = run_command("readelf", "--dynamic", BINARY).stdout
    libraries = set(re.findall(r"\(NEEDED\).*\[(.*)\]", dynamic_section))
    assert "libc.so.6" in libraries
    assert [name for name in libraries if not re.match(r"libc\.|libm\.|ld-linux", name)] == []


def test_debian_package_runs_payments(user_directory, tmp_path):
    run_command("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", tmp_path,
                "-D", "CPACK_COMPONENTS_ALL=runtime")
    [package] = tmp_path.glob("cidrel_*.deb")
    root = user_directory / "root"
    run_command("dpkg", "--extract", package, root)
    assert "useradd" in run_command("dpkg", "--info", package, "postinst").stdout
    assert sorted(path.name for path in root.glob("usr/lib/systemd/system/*")) == \
        ["cidrel-proxy@.service", "cidrel-replica@.service"]
    assert (root / "usr/share/cidrel/monitoring/alerts.yml").exists()
    assert "rmem_max" in (root / "usr/lib/sysctl.d/30-cidrel.conf").read_text()
    if shutil.which("systemd-analyze"):
        shutil.copytree("/lib/systemd/system", root / "etc/systemd/system", symlinks=True,
                        ignore=shutil.ignore_patterns("cidrel-*"))
        assert run_command("systemd-analyze", "verify", f"--root={root}",
                           "cidrel-replica@replica-0.service",
                           "cidrel-proxy@proxy-0.service").stderr == ""
    run_payments_without_root(root / "usr/bin/cidrel", user_directory)
    shutil.rmtree(tmp_path)


@pytest.mark.slow
def test_git_clone_builds_and_runs_payments(user_directory):
    clone = user_directory / "clone"
    run_command("git", "clone", "--quiet", REPOSITORY.as_uri(), clone)
    if IS_ROOT:
        run_command("chown", "-R", f"{NOBODY}:{NOBODY}", clone)
    environment = {"PATH": "/usr/bin:/bin", "HOME": str(user_directory),
                   "CIDREL_JOBS": os.environ.get("CIDREL_JOBS", "")}
    run_command(*UNPRIVILEGED, clone / "scripts/build", env=environment, timeout=3600)
    run_command(*UNPRIVILEGED, "cmake", "--install", clone / "build/release",
                "--prefix", user_directory / "prefix", env=environment, cwd=clone)
    shutil.rmtree(clone)
    run_payments_without_root(user_directory / "prefix/bin/cidrel", user_directory)


def build_example(example_name, tmp_path, edit_source=lambda text: text):
    prefix, source, build = (tmp_path / name for name in ("prefix", "source", "build"))
    run_command("cmake", "--install", BINARY.parent, "--prefix", prefix)
    shutil.copytree(REPOSITORY / "examples" / example_name, source)
    for path in source.glob("*.cc"):
        path.write_text(edit_source(path.read_text()))
    run_command("cmake", "-S", source, "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", build)
    shutil.rmtree(prefix)
    return build / example_name


def test_application_extends_the_installed_ledger(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.command = (build_example("sweep", tmp_path),)
    cluster.start("--replicas", 1, "--proxies", 1)
    send_command = cluster.connect_client().execute_command
    assert send_command("LEDGER.CREDIT", "r1", "shop", 100) == [1, b"ok", 100, 0]
    assert send_command("LEDGER.HOLD", "r2", "shop", 30) == [2, b"ok", 100, 30]
    assert send_command("PAYOUT.SWEEP", "r3", "shop", "bank") == [3, b"ok", 30, 30]
    assert send_command("LEDGER.BALANCE", "bank") == [3, b"ok", 70, 0]


def test_key_value_example_runs_against_the_installed_library(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.command = (build_example("key_value", tmp_path),)
    cluster.start("--replicas", 3, "--proxies", 2)
    send_first, send_second = (cluster.connect_client(index).execute_command for index in (0, 1))
    assert send_first("KV.CAS", "request-1", "color", "red", "blue") == [1, b"not_found"]
    assert send_first("KV.SET", "request-2", "color", "red") == [2, b"ok"]
    assert send_first("KV.CAS", "request-3", "color", "red", "blue") == [3, b"ok"]
    cluster.kill_nodes(cluster.wait_for_leader())
    assert send_second("KV.CAS", "request-3", "color", "red", "blue") == [3, b"ok"]
    assert send_second("KV.CAS", "request-4", "color", "red", "green") == [4, b"mismatch"]
    assert send_second("KV.SET", "request-5", "size", "x" * 4096) == [5, b"ok"]

    cluster.stop_node("proxy-1")
    run_command(BINARY, "cluster", "start-node", "--dir", cluster.directory, "proxy-1")
    with RespClient(cluster.get_client_port(1)) as ledger_client:
        ledger_client.send_bytes(encode_command("LEDGER.CREDIT", "credit-1", "color", 1))
        wait_until(lambda: "has state machine key-value/1, but proxy-1 has ledger/"
                   in cluster.get_node_status("proxy-1")["reason"])

    cluster.stop()
    result = run_command(BINARY, "replica", "--config", cluster.config_path, "--name", "replica-0",
                         check=False, timeout=20)
    assert result.returncode == 1 and "belongs to the state machine" in result.stderr

    cluster.start()
    send_command = cluster.connect_client().execute_command
    assert send_command("KV.GET", "color") == [5, b"ok", b"blue"]
    assert send_command("KV.GET", "size") == [5, b"ok", b"x" * 4096]
    assert send_command("KV.DELETE", "request-6", "color") == [6, b"ok"]
    assert send_command("KV.GET", "color") == [6, b"not_found"]


@pytest.mark.slow
def test_program_with_changed_logic_cannot_replay_acknowledged_writes(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.command = (build_example("key_value", tmp_path / "original"),)
    changed_program = build_example(
        "key_value", tmp_path / "changed",
        lambda text: text.replace("return kNotFound;", "return kStatusOk;"))
    command = ("KV.CAS", "request-1", "color", "red", "blue")
    cluster.start("--replicas", 1, "--proxies", 1)
    assert cluster.connect_client().execute_command(*command) == [1, b"not_found"]
    cluster.stop()
    result = run_command(changed_program, "replica", "--config", cluster.config_path,
                         "--name", "replica-0", check=False, timeout=60)
    assert result.returncode == 1 and "start the program that wrote the log" in result.stderr

    target = create_cluster()
    target.command = (changed_program,)
    target.start("--replicas", 1, "--proxies", 1)
    target.stop()
    shutil.rmtree(target.directory / "data")
    copy_key(cluster.directory / "secrets/request-id.key", target)
    result = target.run_with_config("restore", "--name", "replica-0", "--position", 1, "--from",
                                    cluster.get_data_directory("replica-0"), check=False)
    assert result.returncode == 1 and "gets other replies" in result.stderr

    cluster.start()
    assert cluster.connect_client().execute_command(*command) == [1, b"not_found"]
