"""Unmodified Redis tools and libraries drive a cluster."""

import pytest
import redis
from harness import run_command
from resp_client import create_id, encode_command


def run_redis_cli(cluster, *arguments, **options):
    return run_command("redis-cli", "-p", cluster.get_client_port(), *arguments, **options).stdout


@pytest.mark.parametrize("flags", [(), ("-3",)], ids=["resp2", "resp3"])
def test_redis_cli(shared_cluster, flags):
    account = create_id()
    output = run_redis_cli(shared_cluster, *flags, "LEDGER.CREDIT", create_id(), account, 250)
    position = run_redis_cli(shared_cluster, *flags, "LOG.TAIL").strip()
    assert output.split() == [position, "ok", "250", "0"]
    assert run_redis_cli(shared_cluster, *flags, input=f"ledger.balance {account}\n") == output
    assert run_redis_cli(shared_cluster, *flags, "LEDGER.DEBIT", "i", "a", "1.5").startswith("ERR")


def test_redis_cli_builds_its_help_from_command_docs(shared_cluster):
    output = run_redis_cli(shared_cluster, "help", "LEDGER.CAPTURE")
    assert "id hold_id amount [TO account] [KEEP] [MEMO " in output


def test_redis_cli_pipe_mode(shared_cluster):
    commands = b"".join(encode_command("LOG.APPEND", create_id(), "x") for _ in range(5000))
    output = run_redis_cli(shared_cluster, "--pipe", input=commands.decode())
    assert "errors: 0, replies: 5000" in output


@pytest.mark.parametrize("pipeline_depth", [1, 32])
def test_redis_benchmark(shared_cluster, pipeline_depth):
    client, account = shared_cluster.connect_client(1), create_id()
    tail = client.execute_command("LOG.TAIL")
    run_command("redis-benchmark", "-p", shared_cluster.get_client_port(), "-n", 6400, "-c", 20,
                "-P", pipeline_depth, "-r", 2_000_000_000, "-q",
                "LEDGER.CREDIT", f"{account}:__rand_int__:__rand_int__", account, 1)
    position, _, balance, _ = client.execute_command("LEDGER.BALANCE", account)
    assert balance == position - tail >= 6400


def test_redis_benchmark_ping(shared_cluster):
    output = run_command("redis-benchmark", "-p", shared_cluster.get_client_port(), "-n", 1000,
                         "-t", "ping", "--csv").stdout
    assert "PING_INLINE" in output and "PING_MBULK" in output


def test_redis_py(shared_cluster):
    client = shared_cluster.connect_client(client_name="checkout", health_check_interval=1)
    assert client.ping() and client.client_getname() == "checkout"
    assert str(client.info()["node_name"]) == "proxy-0"
    assert client.command()["log.append"]["arity"] == 3
    request_id = create_id()
    assert client.execute_command("LOG.APPEND", request_id, "x")[1] == b"ok"
    with pytest.raises(redis.ResponseError, match="^IDCONFLICT"):
        client.execute_command("LOG.APPEND", request_id, "y")


def test_redis_py_transaction_fails_without_an_effect(shared_cluster):
    client, request_id = shared_cluster.connect_client(), create_id()
    pipeline = client.pipeline()
    pipeline.execute_command("LEDGER.CREDIT", request_id, create_id(), 5)
    with pytest.raises(redis.ResponseError, match="transaction=False"):
        pipeline.execute()
    assert client.execute_command("REQUEST.GET", request_id) is None


def test_redis_py_pipeline_that_exceeds_the_socket_buffers(shared_cluster):
    """redis-py sends everything before it reads, so the proxy must buffer the replies."""
    pipeline = shared_cluster.connect_client().pipeline(transaction=False)
    payload = b"x" * 1000
    for _ in range(30_000):
        pipeline.execute_command("ECHO", payload)
    assert pipeline.execute() == [payload] * 30_000
