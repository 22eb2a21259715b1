"""The runner on a small project, whose binaries are empty files."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from .schedule import create_batches

pytestmark = pytest.mark.release_only


@pytest.fixture
def run_runner(tmp_path):
    """A function that takes the text of a test file and the runner's arguments."""
    for preset in ("release", "asan"):
        (tmp_path / "build" / preset).mkdir(parents=True)
        (tmp_path / "build" / preset / "cidrel").touch()
    (tmp_path / "test_other.py").write_text("def test_other(): pass")

    def run_with_source(source, *arguments):
        (tmp_path / "test_sample.py").write_text(f"import os, pytest\n{source}")
        return subprocess.run(
            [sys.executable, "-m", "tests.runner", "--preset=release", *arguments], cwd=tmp_path,
            env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])},
            capture_output=True, text=True)

    return run_with_source


@pytest.mark.parametrize("source", [
    pytest.param("def test_sample(): assert False", id="assertion"),
    pytest.param("def test_sample(): os._exit(0)", id="exit"),
    pytest.param("def test_sample(): pytest.skip('unexpected')", id="skip"),
    pytest.param("pytest.skip('unexpected', allow_module_level=True)", id="module_skip"),
    pytest.param("def test_sample(request): request.addfinalizer(lambda: 1 / 0)", id="teardown"),
    pytest.param("@pytest.mark.xfail(strict=True)\ndef test_sample(): pass", id="xpass"),
    pytest.param("import missing_module", id="collection")])
def test_failure_is_reported_and_other_tests_run(run_runner, source):
    result = run_runner(source, "--allowed-skips=optional")
    assert result.returncode == 1
    assert result.stdout.endswith("\n1 passed, 1 failed, 0 skipped\n")


def test_missing_binary_is_a_failure(run_runner):
    result = run_runner("", "--preset=tsan")
    assert result.returncode == 1 and "build/tsan/cidrel does not exist" in result.stdout


def test_each_preset_gets_its_binary(run_runner, tmp_path):
    result = run_runner("def test_sample(): pytest.skip(os.environ['CIDREL_BINARY'])",
                        "--preset=asan")
    assert result.returncode == 0
    for preset in ("release", "asan"):
        assert f"SKIPPED 1: {tmp_path}/build/{preset}/cidrel" in result.stdout


def test_batches_are_bounded_and_longest_first():
    markers = {"a::1": [], "a::2": ["release_only"], "a::3": ["slow"], "a::4": ["exclusive"]}
    batches = create_batches({"release": markers, "asan": markers}, {"a::3": 100, "a::4": 1})
    assert [(batch.preset, batch.node_ids, batch.is_exclusive) for batch in batches] == [
        ("release", ["a::3"], False), ("release", ["a::1", "a::2"], False),
        ("asan", ["a::1"], False), ("release", ["a::4"], True), ("asan", ["a::4"], True)]
