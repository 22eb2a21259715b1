"""Fixtures. Each cluster has its own directory and ports, so tests may run in parallel."""

import contextlib
import re
import secrets
import shutil

import pytest

pytest.register_assert_rewrite("harness")

from harness import IS_SANITIZED, Cluster, reserve_port_range  # noqa: E402

CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|is broken:|terminate called")


def pytest_runtest_setup(item):
    if IS_SANITIZED and item.get_closest_marker("release_only"):
        pytest.skip("needs the release binary")


@contextlib.contextmanager
def manage_cluster(directory):
    """At the end: stops the nodes, deletes their data, and fails if a log shows a crash."""
    with reserve_port_range() as base_port:
        cluster = Cluster(directory, base_port)
        try:
            yield cluster
        finally:
            if (directory / "run").exists():
                cluster.stop()
            shutil.rmtree(directory / "data", ignore_errors=True)
    logs = {path.stem: cluster.read_log(path.stem) for path in sorted(directory.glob("logs/*"))}
    for name, log in list(logs.items())[-20:]:
        print(f"--- {name}", *log.splitlines()[-15:], sep="\n")  # Shown if the test failed.
    for name, log in logs.items():
        if crash := CRASH_PATTERN.search(log):
            pytest.fail(f"{name} crashed:\n{log[max(crash.start() - 500, 0):][:8000]}")


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function that returns a Cluster that has not been started.

    Its path is unique across runs. Otherwise stored data of an earlier release, whose cluster ID is
    fixed, would count as rolled back in a second run on the same host.
    """
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(manage_cluster(
            tmp_path_factory.mktemp(f"cluster-{secrets.token_hex(4)}-")))


@pytest.fixture
def start_cluster(create_cluster):
    """A function that takes options of `cidrel cluster start`, and returns a running Cluster."""
    def start_new_cluster(*arguments):
        cluster = create_cluster()
        cluster.start(*arguments)
        return cluster

    return start_new_cluster


@pytest.fixture
def cluster(start_cluster):
    """5 replicas and 3 proxies with faults enabled, for one test."""
    return start_cluster("--enable-faults")


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """5 replicas and 3 proxies for the tests of one file, which must leave them running."""
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.start()
        yield cluster
