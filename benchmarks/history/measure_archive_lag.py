"""Prints how far a local cluster's archive lags under load, against a mock store on loopback.

Usage: measure_archive_lag.py REPLICA_COUNT COMMANDS_PER_SECOND SECONDS
"""

import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = str(REPOSITORY / "build/release/cidrel")
BASE_PORT = 17000


def read_metric(address: str, name: str) -> int:
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        return int(float(re.findall(rf"^cidrel_{name}\S* (\S+)", page.read().decode(), re.M)[0]))


def measure_lag(directory: Path, url: str, replica_count: str, rate: str, seconds: str) -> None:
    credentials_path = directory / "credentials"
    credentials_path.write_text("aws_access_key_id = test\naws_secret_access_key = test\n")
    directory /= "cluster"
    try:
        subprocess.run([BINARY, "cluster", "start", "--dir", directory, "--replicas", replica_count,
                        "--base-port", str(BASE_PORT), "--set", f"log.archive_s3_url={url}",
                        "--set", f"log.archive_s3_credentials_file={credentials_path}",
                        "--set", "log.retention_bytes=2000000000", "--proxies", "2",
                        "--set", "network.polling=off"],
                       check=True, stdout=subprocess.DEVNULL)
        config_path = directory / "cluster.toml"
        addresses = [replica["metrics_address"]
                     for replica in tomllib.loads(config_path.read_text())["replicas"]]
        with subprocess.Popen([BINARY, "bench", "--config", config_path, "--rate", rate,
                               "--duration", seconds, "--warmup", "0", "--check", "off",
                               "--connections", "200", "--pipeline", "32", "--wait", "sleep"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as load:
            for second in range(5, int(seconds) + 1, 5):
                time.sleep(5)
                position = read_metric(addresses[0], "replica_commit_position")
                lags = [read_metric(address, "history_unarchived_entries") for address in addresses]
                print(f"{second} s: position {position}, unarchived entries {lags}")
            load.kill()
    finally:
        subprocess.run([BINARY, "cluster", "stop", "--dir", directory], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as path, \
            subprocess.Popen([sys.executable, REPOSITORY / "tests/cluster/mock_s3.py"], text=True,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE) as store:
        assert store.stdout
        measure_lag(Path(path), store.stdout.readline().strip(), *sys.argv[1:])
