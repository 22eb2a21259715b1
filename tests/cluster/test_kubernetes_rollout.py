"""A rollout of packaging/kubernetes under a real API server and StatefulSet controller.

No kubelet runs, so the test sets the pods' readiness. conda-forge has the programs, in the packages
kubernetes-server and etcd.
"""

import contextlib
import json
import shutil
import subprocess

import pytest

from harness import REPOSITORY, reserve_port_range, run_command, wait_until

PROGRAM_NAMES = ["etcd", "kube-apiserver", "kube-controller-manager", "kubectl"]
CONTROLLER_USER = "system:serviceaccount:kube-system:statefulset-controller"
pytestmark = [
    pytest.mark.release_only,
    pytest.mark.skipif(
        not all(map(shutil.which, PROGRAM_NAMES)),
        reason="needs kube-apiserver, kube-controller-manager, etcd and kubectl")]
POD_NAMES = [f"replica-{index}" for index in range(5)]


class ControlPlane:
    def __init__(self, config_path):
        self.config_path = config_path

    def run_kubectl(self, *arguments, **options):
        return run_command("kubectl", "--kubeconfig", self.config_path,
                           "--cache-dir", self.config_path.with_name("cache"), *arguments,
                           **options)

    def read_images(self):
        pods = json.loads(self.run_kubectl("get", "pods", "--output=json").stdout)["items"]
        return {pod["metadata"]["name"]: pod["spec"]["containers"][0]["image"] for pod in pods}

    def set_readiness(self, name, is_ready):
        status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready)}]}
        self.run_kubectl("patch", "pod", name, "--subresource=status", "--type=merge",
                         "--patch", json.dumps({"status": status}))

    def wait_for_ready_count(self, count):
        self.run_kubectl("wait", f"--for=jsonpath={{.status.readyReplicas}}={count}",
                         "statefulset/replica")

    def wait_for_refusal(self):
        """Returns early if the controller has replaced a pod instead."""
        wait_until(lambda: "the rollout waits" in self.run_kubectl("get", "events").stdout
                   or "new" in self.read_images().values())


@pytest.fixture
def control_plane(tmp_path):
    with reserve_port_range() as port, contextlib.ExitStack() as stack:
        def start_program(name, *arguments):
            log = stack.enter_context((tmp_path / f"{name}.log").open("w"))
            process = stack.enter_context(subprocess.Popen([name, *arguments], stderr=log))
            stack.callback(process.kill)

        def write_config(user):
            (tmp_path / user).write_text(json.dumps({
                "current-context": "test",
                "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
                "users": [{"name": "test", "user": {"token": user}}],
                "clusters": [{"name": "test", "cluster": {"server": f"https://127.0.0.1:{port}",
                                                          "insecure-skip-tls-verify": True}}]}))
            return tmp_path / user

        key_path, token_path = tmp_path / "account.key", tmp_path / "tokens.csv"
        run_command("openssl", "genrsa", "-out", key_path)
        token_path.write_text(f"admin,admin,1\ncontroller,{CONTROLLER_USER},2")
        etcd_url = f"http://127.0.0.1:{port + 1}"
        start_program("etcd", f"--data-dir={tmp_path / 'etcd'}", f"--listen-client-urls={etcd_url}",
                      f"--advertise-client-urls={etcd_url}",
                      f"--listen-peer-urls=http://127.0.0.1:{port + 2}")
        start_program("kube-apiserver", f"--etcd-servers={etcd_url}", f"--cert-dir={tmp_path}",
                      "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
                      "--endpoint-reconciler-type=none", f"--secure-port={port}",
                      f"--token-auth-file={token_path}", "--service-account-issuer=test",
                      f"--service-account-key-file={key_path}",
                      f"--service-account-signing-key-file={key_path}",
                      "--disable-admission-plugins=ServiceAccount")
        plane = ControlPlane(write_config("admin"))
        wait_until(lambda: plane.run_kubectl("get", "--raw=/readyz", check=False).returncode == 0)
        start_program("kube-controller-manager", f"--kubeconfig={write_config('controller')}",
                      "--controllers=statefulset", "--leader-elect=false", "--secure-port=0")
        yield plane


def test_rollout_waits_for_unready_pods_with_lower_ordinals(control_plane):
    control_plane.run_kubectl("apply", "--filename", REPOSITORY / "packaging/kubernetes")
    wait_until(lambda: list(control_plane.read_images()) == POD_NAMES)
    for name in POD_NAMES[2:]:
        control_plane.set_readiness(name, True)
    control_plane.wait_for_ready_count(3)
    # The API server loads a policy in the background.
    wait_until(lambda: "the rollout waits" in control_plane.run_kubectl(
        "delete", "pod", "replica-4", "--dry-run=server", "--token=controller", check=False).stderr)
    control_plane.run_kubectl("set", "image", "statefulset/replica", "replica=new")
    control_plane.wait_for_refusal()
    assert control_plane.read_images() == dict.fromkeys(POD_NAMES, "cidrel")

    for name in POD_NAMES[:2]:
        control_plane.set_readiness(name, True)
    for name in reversed(POD_NAMES):
        wait_until(lambda: control_plane.read_images().get(name) == "new")
        control_plane.set_readiness(name, True)
    control_plane.run_kubectl("rollout", "status", "statefulset/replica")

    control_plane.set_readiness("replica-0", False)
    control_plane.wait_for_ready_count(4)
    control_plane.run_kubectl("scale", "statefulset/replica", "--replicas=0")
    wait_until(lambda: not control_plane.read_images())
