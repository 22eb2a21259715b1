"""The HTTP endpoints, the alert rules and the dashboard, against a real Prometheus."""

import contextlib
import http.client
import json
import re
import socket
import subprocess
import urllib.parse
from pathlib import Path

import pytest
import yaml

from harness import REPOSITORY, run_command, wait_until
from traffic import ACCOUNT, RetryingTraffic

ALERTS_PATH = REPOSITORY / "packaging/monitoring/alerts.yml"
DASHBOARD_PATH = REPOSITORY / "packaging/monitoring/dashboard.json"
ALERT_RULES = [rule for rule in yaml.safe_load(ALERTS_PATH.read_text())["groups"][0]["rules"]
               if "alert" in rule]


def fetch_page(address, path, method="GET"):
    """Returns (status code, body)."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def get_metrics_addresses(cluster):
    config = cluster.read_config()
    return {node["name"]: node["metrics_address"]
            for node in config["replicas"] + config["proxies"]}


def list_queries(cluster_id):
    """Returns the dashboard's queries, and each alert's without its threshold."""
    queries = [re.fullmatch(r"(?s)(.*)\s(==|<|>) [\d.]+\s*", rule["expr"])[1]
               for rule in ALERT_RULES]
    for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]:
        queries += [target["expr"].replace("$cluster_id", cluster_id)
                    .replace("$__rate_interval", "1m") for target in panel["targets"]]
    return queries


@contextlib.contextmanager
def run_prometheus(cluster, directory):
    """Yields a function that returns the values of a query."""
    address = f"127.0.0.1:{cluster.base_port + 950}"
    # The Prometheus Operator names a job after its monitor, or after its Service.
    jobs = [{"job_name": job_name, "static_configs": [
        {"targets": [node["metrics_address"] for node in cluster.read_config()[kind]]}]}
        for kind, job_name in (("replicas", "payments/replica"), ("proxies", "cidrel-proxy"))]
    (directory / "prometheus.yml").write_text(yaml.safe_dump({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERTS_PATH)],
        "scrape_configs": jobs}))

    def is_ready():
        with contextlib.suppress(OSError):
            return fetch_page(address, "/-/ready")[0] == 200

    def evaluate_query(query):
        status, body = fetch_page(address, "/api/v1/query?query=" + urllib.parse.quote(query))
        assert status == 200, body
        return [sample["value"][1] for sample in json.loads(body)["data"]["result"]]

    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
               f"--web.listen-address={address}", "--log.level=warn"]
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            wait_until(is_ready)
            yield evaluate_query
        finally:
            process.kill()


def test_alert_rules_pass_promtool_and_have_runbooks():
    run_command("promtool", "check", "rules", ALERTS_PATH)
    run_command("promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml"))
    headings = re.findall(r"^### (Cidrel\w+)$", (REPOSITORY / "docs/runbooks.md").read_text(), re.M)
    assert headings == [rule["alert"] for rule in ALERT_RULES]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/redundancy_alert_mixes_generations.md")
def test_redundancy_alert_omits_a_cut_off_voter_of_a_copied_cluster(tmp_path):
    series = [{"series": f'cidrel_{metric}{{cluster_id="c",node="{node}"}}', "values": f"{value}x5"}
              for node, view in [("original", 7), ("copy-0", 9), ("copy-1", 9)]
              for metric, value in [("replica_view", view), ("replica_generation", 0),
                                    ("replica_is_learner", 0), ("replica_is_normal", 1),
                                    ("configured_replicas", 3)]]
    expected_alert = {
        "exp_labels": {"cluster_id": "c", "severity": "critical"},
        "exp_annotations": {"summary": "c cannot tolerate the failure of another replica"}}
    check = {"eval_time": "3m", "alertname": "CidrelNoRedundancy", "exp_alerts": [expected_alert]}
    (tmp_path / "test.yml").write_text(yaml.safe_dump({
        "rule_files": [str(ALERTS_PATH)],
        "tests": [{"interval": "1m", "input_series": series, "alert_rule_test": [check]}]}))
    assert run_command("promtool", "test", "rules", tmp_path / "test.yml",
                       check=False).returncode == 0


def test_every_query_returns_data_and_a_lost_majority_alerts(cluster, tmp_path):
    with run_prometheus(cluster, tmp_path) as evaluate_query:
        missing_queries = set(list_queries(cluster.read_config()["cluster_id"]))

        def have_all_queries_returned_data():
            missing_queries.difference_update(
                [query for query in missing_queries if set(evaluate_query(query)) - {"NaN"}])
            return not missing_queries

        with RetryingTraffic(cluster, thread_count=1), contextlib.suppress(AssertionError):
            wait_until(have_all_queries_returned_data)
        assert missing_queries == set()

        assert evaluate_query('ALERTS{severity="critical",alertstate="firing"}') == []
        cluster.kill_nodes("replica-0", "replica-1", "replica-2")
        for name, count in (("NoQuorum", 1), ("NoRedundancy", 1), ("NodeDown", 3)):
            query = f'ALERTS{{alertname="Cidrel{name}"}}'
            wait_until(lambda: len(evaluate_query(query)) == count)


def test_metrics_are_well_formed_and_hold_no_client_data(shared_cluster):
    with RetryingTraffic(shared_cluster) as traffic:
        traffic.wait_for_replies()
    private_strings = [ACCOUNT, next(iter(traffic.replies))] + [
        path.read_text().strip() for path in shared_cluster.directory.glob("secrets/*")]
    metric_names = set()
    for name, address in get_metrics_addresses(shared_cluster).items():
        status, text = fetch_page(address, "/metrics")
        assert status == 200
        series = [line.rpartition(" ")[0] for line in text.splitlines() if line[0] != "#"]
        assert sorted(series) == sorted(set(series))
        # Exit status 3 stands for remarks on style, such as the unit in a name.
        result = run_command("promtool", "check", "metrics", input=text, check=False)
        assert result.returncode in (0, 3), result.stderr
        output = text + shared_cluster.read_log(name)
        assert [string for string in private_strings if string in output] == []
        metric_names.update(re.findall(r"^# TYPE cidrel_(\w+)", text, re.M))
    document = (REPOSITORY / "docs/monitoring.md").read_text().partition("## Metrics")[2]
    rows = re.findall(r"^\| (.*?) \|", document.partition("\n## ")[0], re.M)
    documented_names = set(re.findall(r"`(\w+)", " ".join(rows)))
    assert documented_names and documented_names - metric_names == set()


def test_endpoint_survives_stalled_and_malformed_requests(shared_cluster):
    address = get_metrics_addresses(shared_cluster)["replica-0"]
    with contextlib.ExitStack() as stack:
        for request in [b"GET /metr"] * 100 + [b"\xff\x00\r\n\r\n", b"GET /" + b"x" * 20000]:
            stack.enter_context(socket.create_connection(address.split(":"))).sendall(request)
        assert fetch_page(address, "/healthz?verbose") == (200, "ok\n")
    assert fetch_page(address, "/healthz", "HEAD") == (200, "")
    assert fetch_page(address, "/metrics", "POST")[0] == 405
    assert fetch_page(address, "/")[0] == 404


def test_readiness_follows_the_quorum(start_cluster):
    cluster = start_cluster("--replicas", 3, "--proxies", 1)
    address = get_metrics_addresses(cluster)["proxy-0"]
    wait_until(lambda: fetch_page(address, "/readyz") == (200, "ok\n"))
    cluster.kill_nodes("replica-0", "replica-1")
    wait_until(lambda: fetch_page(address, "/readyz")[0] == 503)
    assert "replica" in fetch_page(address, "/readyz")[1]
    assert fetch_page(address, "/healthz")[0] == 200
    cluster.start()
    wait_until(lambda: fetch_page(address, "/readyz")[0] == 200)
