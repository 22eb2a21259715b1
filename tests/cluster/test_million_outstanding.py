"""View changes with 1 million outstanding commands of 200 bytes.

The tests assert no timing. To print the durations of the view change and the rollback, run:
    python3 -m pytest -m slow -s tests/cluster/test_million_outstanding.py

Every command is checked in the log, and retried. Most retries read the disk on each replica, which
takes minutes, so CIDREL_RETRY_STRIDE=N retries only every N-th burst.
"""

import concurrent.futures
import contextlib
import datetime
import functools
import json
import os
import re
import resource
import time

import pytest

from harness import wait_until
from resp_client import RespClient, create_id, encode_command

pytestmark = [pytest.mark.slow, pytest.mark.release_only, pytest.mark.exclusive]

COMMAND_COUNT = 1_000_000
# A connection has commands in one uncommitted batch only, so each burst has its own connection.
BURST_SIZE = 250
BURSTS_PER_STEP = 20
LOAD_PROXY_COUNT = 3
LEADER_TIMEOUT_SECONDS = 30
MAX_WINDOW_BYTES = 1 << 30
CREDIT_REPLY = re.compile(rb"\*4\r\n:(\d+)\r\n\$2\r\nok\r\n:1\r\n:0\r\n")
LOG_ENTRY = re.compile(rb":(\d+)\r\n\*6\r\n\$13\r\nLEDGER.CREDIT\r\n\$36\r\n(\d+)\r\n")
CREDIT_REPLY_END = b"$2\r\nok\r\n:1\r\n:0\r\n"
RETRY_STRIDE = int(os.environ.get("CIDREL_RETRY_STRIDE", 1))
LEADER = "replica-0"
FOLLOWERS = [f"replica-{index}" for index in range(1, 5)]
REPLICAS = [LEADER, *FOLLOWERS]
PROXIES = [f"proxy-{index}" for index in range(LOAD_PROXY_COUNT + 1)]


def encode_burst(burst_index):
    """Credits 1 to a new account with each command."""
    template = encode_command("LEDGER.CREDIT", "N" * 36, "account-" + "N" * 12, 1, "MEMO",
                              "m" * 125)
    template = template.replace(b"N" * 36, b"%036d").replace(b"N" * 12, b"%012d")
    first_index = burst_index * BURST_SIZE
    return b"".join(template % (index, index)
                    for index in range(first_index, first_index + BURST_SIZE))


def read_chunk(client):
    chunk = client.reader.read1(1 << 20)
    assert chunk, "the stream ended"
    return chunk


def read_burst_replies(client):
    replies = b""
    while replies.count(b"\n") < 6 * BURST_SIZE:
        replies += read_chunk(client)
    return replies


def read_logged_ids(client, entry_count):
    """Returns the numeric request ID of each burst command in the log, by its position."""
    ids = {}
    position = 1
    while position <= entry_count:
        client.send_command("LOG.READ", position, 1000)
        page_size = int(client.reader.readline()[1:])
        assert page_size > 0
        page = b""
        while page.count(CREDIT_REPLY_END) < page_size:
            page += read_chunk(client)
        ids.update(LOG_ENTRY.findall(page))
        position += page_size
    return {int(position): int(request_id) for position, request_id in ids.items()}


class Scenario:
    """Five replicas whose limits admit the load. The last proxy carries only the probe."""

    def __init__(self, cluster, exit_stack, ordering, *options):
        self.cluster = cluster
        self.exit_stack = exit_stack
        # Two steps have pending checks, one for each replica and each proxy of the load.
        self.executor = exit_stack.enter_context(
            concurrent.futures.ThreadPoolExecutor(2 * (len(REPLICAS) + LOAD_PROXY_COUNT)))
        self.has_quorum = True
        self.blocked_proxy_indexes = set()
        self.proxy_indexes = []  # Of each burst.
        self.clients = []
        self.replies = []
        # I/O threads can reorder batches. A proxy takes that for a loss, and then awaits a commit.
        settings = {
            "ordering": ordering, "protocol.fixed_hold_us": 1_000_000,
            "network.send_offload": "off" if ordering == "leader" else "auto",
            "protocol.leader_timeout_ms": LEADER_TIMEOUT_SECONDS * 1000,
            "protocol.max_uncommitted_bytes": 1 << 30,
            "protocol.max_in_flight_bytes": MAX_WINDOW_BYTES,
            "proxy.max_queued_bytes": 2 << 30, "proxy.request_timeout_ms": 600_000}
        cluster.start("--enable-faults", "--proxies", len(PROXIES), *options,
                      *(f"--set={key}={value}" for key, value in settings.items()))
        # The probe must not wait for the long hold.
        config = cluster.config_path.read_text()
        cluster.stop_node(PROXIES[-1])
        cluster.config_path.write_text(re.sub(r"fixed_hold_us = \d+", "fixed_hold_us = 0", config))
        cluster.start_node(PROXIES[-1])
        cluster.config_path.write_text(config)
        cluster.wait_until_ready()
        # A disk stall during the start can make the first leader resign.
        cluster.run_with_config("transfer-leader", LEADER)
        cluster.wait_until_ready()
        assert cluster.wait_for_leader() == LEADER
        for index in range(len(PROXIES)):
            assert self.connect_client(index).call_command("LOG.TAIL") == 0
        self.setup_log_sizes = {name: len(cluster.read_log(name)) for name in REPLICAS}

    def connect_client(self, proxy_index):
        client = RespClient(self.cluster.get_client_port(proxy_index))
        client.socket.settimeout(300)
        return self.exit_stack.enter_context(client)

    def list_event_times(self, node, event):
        """Omits the events of the setup."""
        log = self.cluster.read_log(node)
        start_offset = log.rfind("\n", 0, self.setup_log_sizes[node]) + 1
        records = [json.loads(line) for line in log[start_offset:].splitlines()]
        return [datetime.datetime.fromisoformat(record["time"]).timestamp()
                for record in records if record["event"] == event]

    def send_bursts(self, burst_count):
        """Each step's checks overlap each other and the next step, so that stalls do not add up."""
        checks = []
        for _ in range(burst_count):
            burst_index = len(self.clients)
            candidates = sorted(set(range(LOAD_PROXY_COUNT)) - self.blocked_proxy_indexes)
            assert candidates, "every proxy has reduced its window"
            self.proxy_indexes.append(candidates[burst_index % len(candidates)])
            self.clients.append(self.connect_client(self.proxy_indexes[-1]))
            self.clients[-1].send_bytes(encode_burst(burst_index))
            if burst_index % BURSTS_PER_STEP == 0:
                previous_checks, checks = checks, self.start_checks()
                for check in previous_checks:
                    check.result()
        for check in checks:
            check.result()

    def start_checks(self):
        """Returns futures that finish once each node can take another step of the load."""
        return [
            *(self.executor.submit(self.check_proxy, index) for index in range(LOAD_PROXY_COUNT)),
            *(self.executor.submit(wait_until, functools.partial(self.has_room_for_step, name))
              for name in (REPLICAS if self.has_quorum else [LEADER, *FOLLOWERS[:2]]))]

    def check_proxy(self, proxy_index):
        """Waits until the proxy has accepted the earlier connections, and polled their sockets.

        A stalled proxy's backlog would reach the leader at once, whose write-ahead log may refuse
        it. After that or a reordered datagram, the proxy can reduce its window to what is in
        flight. Without a quorum it then submits nothing more, so the others get the later bursts.
        """
        with RespClient(self.cluster.get_client_port(proxy_index)) as client:
            client.socket.settimeout(300)
            assert client.call_command("PING") == "PONG"
        if not self.has_quorum and self.cluster.get_metric(
                PROXIES[proxy_index], "proxy_window_bytes") < MAX_WINDOW_BYTES / 2:
            self.blocked_proxy_indexes.add(proxy_index)

    def has_room_for_step(self, name):
        """Five replicas share one disk, and a batch that outruns a follower's disk gets no vote.

        A replica answers from its event loop, so its socket buffer does not overflow either.
        """
        metrics = self.cluster.get_metrics(name)
        spare_bytes = metrics["wal_allocated_bytes"] - metrics["wal_retained_bytes"]
        return metrics["wal_unflushed_bytes"] < 8 << 20 and spare_bytes > 24 << 20

    def execute_without_quorum(self):
        """Replicas 1 and 2 are cut off from the leader, and 3 and 4 from every node."""
        for name in FOLLOWERS[2:]:
            self.cluster.inject_fault("network", "all", name, "--loss", 1)
        self.has_quorum = False
        self.cluster.inject_fault("partition", LEADER, ",".join(FOLLOWERS))
        self.send_bursts(COMMAND_COUNT // BURST_SIZE)
        # A proxy may have split a burst, whose remainder then waits in the proxy.
        deadline = time.monotonic() + LEADER_TIMEOUT_SECONDS
        while self.cluster.get_metric(LEADER, "state_speculative_writes") < COMMAND_COUNT:
            assert time.monotonic() < deadline
            self.send_bursts(BURSTS_PER_STEP)
            time.sleep(0.1)
        status = self.cluster.get_status()
        assert status[LEADER]["commit_position"] == 0
        write_count = self.cluster.get_metric(LEADER, "state_speculative_writes")
        print(f"\n{write_count:.0f} commands outstanding "
              f"in {status[LEADER]['last_index'] - status[LEADER]['commit_point']} batches")

    def reconnect_followers(self):
        for name in FOLLOWERS[2:]:
            self.cluster.inject_fault("network", "all", name)

    def commit_in_new_view(self):
        """Prints when a new write commits, relative to the suspicion by a majority."""
        assert not any(self.list_event_times(name, "view_change") for name in FOLLOWERS), \
            f"the load took over {LEADER_TIMEOUT_SECONDS} s"
        reply = self.connect_client(LOAD_PROXY_COUNT).call_command(
            "LEDGER.CREDIT", create_id(), "probe", 1)
        commit_time = time.time()
        assert reply[1:] == [b"ok", 1, 0]
        self.probe_position = reply[0]
        new_leader = self.cluster.wait_for_leader()
        suspicion_time = self.list_event_times(new_leader, "view_change")[0]
        leading_time = self.list_event_times(new_leader, "leading")[-1]
        print(f"after the suspicion: {new_leader} leads at "
              f"{(leading_time - suspicion_time) * 1000:.0f} ms, and a new write commits at "
              f"{(commit_time - suspicion_time) * 1000:.0f} ms")

    def read_replies(self):
        self.replies = [read_burst_replies(client) for client in self.clients]

    def check_single_effects(self):
        """Each command has one position, and its retry through another proxy the same reply."""
        positions = [int(position) for burst in self.replies
                     for position in CREDIT_REPLY.findall(burst)]
        write_count = len(self.clients) * BURST_SIZE + 1
        assert sorted(positions + [self.probe_position]) == list(range(1, write_count + 1))
        logged_ids = read_logged_ids(self.connect_client(LOAD_PROXY_COUNT), write_count)
        assert [logged_ids[position] for position in positions] == list(range(write_count - 1))
        retried_indexes = range(0, len(self.clients), RETRY_STRIDE)
        for burst_index in retried_indexes:
            self.clients[burst_index].close()
            self.clients[burst_index] = self.connect_client(
                (self.proxy_indexes[burst_index] + 1) % LOAD_PROXY_COUNT)
            self.clients[burst_index].send_bytes(encode_burst(burst_index))
        for burst_index in retried_indexes:
            assert read_burst_replies(self.clients[burst_index]) == self.replies[burst_index]
        assert self.clients[0].call_command("LOG.TAIL") == write_count

        def get_final_states():
            statuses = self.cluster.get_status()
            return {(statuses[name].get("commit_position"), statuses[name].get("state_hash"))
                    for name in REPLICAS}

        wait_until(lambda: len(states := get_final_states()) == 1 and
                   states.pop()[0] == write_count)


@pytest.fixture
def start_scenario(create_cluster):
    """A function that takes the value of `ordering` and further options, and returns a Scenario."""
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: Scenario(create_cluster(), stack, *arguments)


@pytest.mark.parametrize("ordering", ["deadline", "leader"])
def test_s18_uncommitted_commands_of_a_crashed_leader_take_effect_once(start_scenario, ordering):
    scenario = start_scenario(ordering)
    scenario.execute_without_quorum()
    scenario.cluster.kill_nodes(LEADER)
    scenario.reconnect_followers()
    scenario.commit_in_new_view()
    scenario.read_replies()
    scenario.cluster.inject_fault("clear")
    scenario.cluster.start_node(LEADER)
    scenario.check_single_effects()


def test_s18_deposed_leader_rolls_back_without_a_restart(start_scenario):
    # Without deadlines no follower has the leader's order, so the next view keeps none of it.
    scenario = start_scenario("leader")
    cluster = scenario.cluster
    scenario.execute_without_quorum()
    cluster.inject_fault("partition", LEADER, ",".join(FOLLOWERS + PROXIES))
    scenario.reconnect_followers()
    scenario.commit_in_new_view()
    scenario.read_replies()

    cluster.inject_fault("clear")
    deadline = time.monotonic() + 60
    while scenario.cluster.get_metric(LEADER, "state_rolled_back_writes_total") < COMMAND_COUNT:
        assert time.monotonic() < deadline
    end_time = time.time()
    deposition_time = wait_until(lambda: scenario.list_event_times(LEADER, "view_change"))[0]
    start_time = wait_until(lambda: scenario.list_event_times(LEADER, "rollback"))[0]
    print(f"the rollback takes at most {(end_time - start_time) * 1000:.0f} ms, and ends "
          f"{(end_time - deposition_time) * 1000:.0f} ms after the leader learns of the new view")
    scenario.check_single_effects()
    assert not scenario.list_event_times(LEADER, "node_started")


def test_s19_view_change_rebuilds_fast_commits_from_unsynced_logs(start_scenario):
    scenario = start_scenario("deadline")
    cluster = scenario.cluster
    for name in FOLLOWERS:
        cluster.inject_fault("network", LEADER, name, "--loss", 1)
    initial_status = cluster.get_status()
    scenario.send_bursts(COMMAND_COUNT // BURST_SIZE)
    scenario.read_replies()

    status = cluster.get_status()
    assert sum(status[name]["fast_commits"] - initial_status[name]["fast_commits"]
               for name in PROXIES) == COMMAND_COUNT
    assert scenario.cluster.get_metric(LEADER, "state_speculative_writes") == COMMAND_COUNT
    for name in FOLLOWERS:
        assert status[name]["sync_point"] == initial_status[name]["sync_point"]
    print(f"\n{COMMAND_COUNT} commands outstanding in "
          f"{status[LEADER]['last_index'] - status[LEADER]['commit_point']} batches")

    cluster.kill_nodes(LEADER)
    scenario.commit_in_new_view()
    assert scenario.probe_position == COMMAND_COUNT + 1
    cluster.inject_fault("clear")
    cluster.start_node(LEADER)
    scenario.check_single_effects()
