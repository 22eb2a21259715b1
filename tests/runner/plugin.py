"""The pytest plugin through which the runner lists tests, selects them and reads their results."""

import json
from pathlib import Path

import pytest


def pytest_addoption(parser):
    parser.addoption("--selection-file", type=Path, help="a JSON list of the node IDs to run")
    parser.addoption("--report-file", type=Path, help="receives each test's markers and result")


def pytest_configure(config):
    config.pluginmanager.register(Reporter())


def pytest_collection_modifyitems(config, items):
    if path := config.getoption("selection_file"):
        node_ids = set(json.loads(path.read_text()))
        items[:] = [item for item in items if item.nodeid in node_ids]


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    """The tests of a skipped module would have no results."""
    report = (yield).get_result()
    if report.skipped:
        report.outcome = "failed"
        report.longrepr = "expected `pytestmark = pytest.mark.skipif(...)`, got a module-level skip"


class Reporter:
    def __init__(self):
        self.results = {}

    def pytest_collection_finish(self, session):
        for item in session.items:
            self.results[item.nodeid] = {"markers": [mark.name for mark in item.iter_markers()],
                                         "outcome": "not run", "reason": "", "seconds": 0}

    def pytest_runtest_logreport(self, report):
        result = self.results[report.nodeid]
        result["seconds"] += report.duration
        if report.failed:
            result.update(outcome="failed", reason=f"in {report.when}")
        elif report.skipped and hasattr(report, "wasxfail"):
            result.update(outcome="xfailed")
        elif report.skipped:
            result.update(outcome="skipped", reason=report.longrepr[2].removeprefix("Skipped: "))
        elif report.when == "call":
            result.update(outcome="passed")

    @pytest.hookimpl(trylast=True)
    def pytest_sessionfinish(self, session):
        session.config.getoption("report_file").write_text(json.dumps(self.results))
