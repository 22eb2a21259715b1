"""No subcommand overwrites or deletes a file that it has not written."""

import os

from harness import run_cidrel


def test_bench_replaces_only_its_own_outputs(start_cluster, tmp_path):
    cluster = start_cluster("--replicas", 1, "--proxies", 1)

    def run_bench(*arguments, **options):
        return cluster.run_with_config(
            "bench", "--rate", 10, "--duration", 0.2, "--warmup", 0, "--connections", 1,
            "--wait", "sleep", "--tolerate-unavailability", *arguments, **options)

    key_path = cluster.directory / "secrets/request-id.key"
    key = key_path.read_bytes()
    options = ("--json", "--history", "--save-log")
    for option in options:
        assert f"{option} would overwrite" in run_bench(option, key_path, check=False).stderr
    assert key_path.read_bytes() == key
    path = tmp_path / "output"
    assert "both name" in run_bench("--json", path, "--history", path, check=False).stderr
    for _ in range(2):
        run_bench(*(f"{option}={path}{option}" for option in options))
    run_bench("--json", os.devnull)


def test_proxy_keys_replace_no_other_file(tmp_path):
    path = tmp_path / "tls.key"
    path.write_text("private")
    result = run_cidrel("init", "--dir", tmp_path, "--replica", "127.0.0.1,a",
                        "--set", f"secrets.proxy_key_ring_file={path}", check=False)
    assert "would overwrite" in result.stderr and path.read_text() == "private"

    run_cidrel("init", "--dir", tmp_path, "--replica", "127.0.0.1,a")
    path = tmp_path / "secrets/proxy.keys"
    path.write_text("private")
    result = run_cidrel("key", "derive", "--config", tmp_path / "cluster.toml", check=False)
    assert "would overwrite" in result.stderr and path.read_text() == "private"


def test_init_keeps_the_proxy_keys_of_another_cluster(tmp_path):
    run_cidrel("init", "--dir", tmp_path, "--replica", "127.0.0.1,a")
    keys = (tmp_path / "secrets/proxy.keys").read_text()
    (tmp_path / "cluster.toml").rename(tmp_path / "production.toml")
    assert run_cidrel("init", "--dir", tmp_path, "--replica", "127.0.0.1,a", check=False).returncode
    assert (tmp_path / "secrets/proxy.keys").read_text() == keys


def test_cluster_stop_deletes_no_other_file(tmp_path):
    (tmp_path / "run").mkdir()
    paths = [tmp_path / "run" / name for name in ("other.pid", "results.csv")]
    for path in paths:
        path.touch()
    result = run_cidrel("cluster", "stop", "--dir", tmp_path, check=False)
    assert result.returncode == 1 and "cluster.toml does not exist" in result.stderr
    (tmp_path / "cluster.toml").touch()
    run_cidrel("cluster", "stop", "--dir", tmp_path)
    assert all(path.exists() for path in paths)
