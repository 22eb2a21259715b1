"""Runs the containers of packaging/kubernetes as local processes, with only their mounted files."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import urllib.request

import yaml

from harness import BINARY, REPOSITORY, run_cidrel, run_command, wait_until
from resp_client import RespClient
from test_client_security import create_certificate, create_client_context


class LocalPod:
    """Mount paths move under the cluster's directory, and addresses to its loopback ports."""

    def __init__(self, cluster, manifest_name, name):
        self.cluster, self.name = cluster, name
        self.root = cluster.directory / "data" / name
        text = (REPOSITORY / "packaging/kubernetes" / manifest_name).read_text()
        text = re.sub("/etc/cidrel|/var/lib/cidrel", rf"{self.root}\g<0>", text)
        text = re.sub(r"\b(7400|7700|8000|8310)\b",
                      lambda port: str(int(port[0]) - 7400 + cluster.base_port), text)
        workload = next(yaml.safe_load_all(text.replace("0.0.0.0", "127.0.0.1")))
        self.spec = workload["spec"]["template"]["spec"]
        self.container, = self.spec["containers"]
        self.mount_secrets()

    def mount_secrets(self):
        volume = self.spec["volumes"][0]["projected"]
        for item in (item for source in volume["sources"] for item in source["secret"]["items"]):
            link = self.root / "etc/cidrel" / item["path"]
            link.parent.mkdir(parents=True, exist_ok=True)
            target = self.root / item["key"]
            for path in link, target:
                path.unlink(missing_ok=True)
            shutil.copy(self.cluster.directory / item["path"], target)
            target.chmod(volume["defaultMode"])
            link.symlink_to(target)

    def expand_command(self, container, **environment):
        """Returns the arguments and the environment. `environment` holds ConfigMap values."""
        def expand_variables(text):
            return re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], text)

        fields = {"metadata.name": self.name, "status.podIP": "127.0.0.1"}
        for variable in container["env"]:
            if "value" in variable:
                environment[variable["name"]] = expand_variables(variable["value"])
            elif field := variable["valueFrom"].get("fieldRef"):
                environment[variable["name"]] = fields[field["fieldPath"]]
        arguments = container.get("command", ["cidrel"]) + container.get("args", [])
        environment["PATH"] = f"{BINARY.parent}:{os.environ['PATH']}"
        return list(map(expand_variables, arguments)), os.environ | environment

    def run_init_container(self, **variables):
        arguments, environment = self.expand_command(self.spec["initContainers"][0], **variables)
        run_command(*arguments, env=environment)

    def is_ready(self):
        probe = self.container["readinessProbe"]["httpGet"]
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        with contextlib.suppress(OSError), urllib.request.urlopen(
                f"http://127.0.0.1:{ports[probe['port']]}{probe['path']}"):
            return True
        return False

    @contextlib.contextmanager
    def run_container(self):
        arguments, environment = self.expand_command(self.container)
        log_path = self.cluster.directory / "logs" / f"{self.name}.log"
        log_path.parent.mkdir(exist_ok=True)
        with log_path.open("a") as log, \
                subprocess.Popen(arguments, env=environment, stderr=log) as process:
            try:
                wait_until(lambda: process.poll() is not None or self.is_ready())
                assert process.poll() is None, log_path.read_text()
                yield
            finally:
                process.terminate()
        assert process.returncode == 0


def test_pods_serve_rotate_keys_and_scale_down(create_cluster):
    cluster = create_cluster()
    tls_directory = cluster.directory / "tls"
    tls_directory.mkdir()
    create_certificate(tls_directory, "ca")
    create_certificate(tls_directory, "proxy", "ca")
    run_cidrel("init", "--dir", cluster.directory, "--base-port", cluster.base_port,
               "--replica", "127.0.0.1,a",
               "--set", "proxy.tls_certificate_file=tls/proxy.crt",
               "--set", "proxy.tls_key_file=tls/proxy.key")
    data_directory = cluster.directory / "data/replica-0/var/lib/cidrel/replica-0"
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        "/var/lib/cidrel/replica-0", str(data_directory)))
    replica = LocalPod(cluster, "replicas.yaml", "replica-0")
    proxy = LocalPod(cluster, "proxies.yaml", "cidrel-proxy-6d4cf56db6-x2x9k")

    replica.run_init_container()
    assert not data_directory.exists()
    data_directory.mkdir(parents=True)  # As after an interrupted format.
    for _ in range(2):
        replica.run_init_container(IS_FOUNDING="true")

    def run_key_step(*arguments):
        output = cluster.run_with_config("key", *arguments).stdout.strip()
        for pod in replica, proxy:
            pod.mount_secrets()
        report = cluster.run_with_config("reload").stdout
        assert f"{proxy.name}: reloaded" in report and f"{proxy.name}: not applied" not in report
        return output

    with replica.run_container():
        with proxy.run_container(), RespClient(
                cluster.get_client_port(), create_client_context(tls_directory)) as client:
            assert client.call_command("LOG.APPEND", "first", "x") == [1, b"ok"]
            old_key, = cluster.get_status()[proxy.name]["key_fingerprints"]
            new_key = run_key_step("add")
            run_key_step("activate", new_key)
            run_key_step("retire", old_key)
            assert cluster.get_status()[proxy.name]["key_fingerprints"] == [new_key]
            assert client.call_command("LOG.APPEND", "second", "x") == [2, b"ok"]
            assert [entry[0] for entry in client.call_command("LOG.READ", 1, 9)] == [1, 2]
        # Like the address of a deleted pod, this one neither answers nor refuses.
        with socket.create_server(("127.0.0.1", cluster.base_port + 300)):
            wait_until(lambda: list(cluster.get_status()) == ["replica-0"])
            cluster.run_with_config("reload")
