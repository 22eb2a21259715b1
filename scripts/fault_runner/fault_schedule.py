"""Random faults that stay within the assumptions of docs/guarantees.md.

Faults come in rounds. Each inject_* method applies one fault, records what it impairs, and adds
the action that ends it to `repairs`. Any number of nodes may be down or partitioned, but at most f
replicas have an incomplete disk at a time.
"""

import collections
import os
import random
import re
import shutil
import signal
import time
from pathlib import Path
from typing import Callable

from local_cluster import LocalCluster, RunFailure, Status

HOUR_US = 3_600_000_000
# Ten times the interval at which replicas record each other's disk marks.
DISK_MARK_SECONDS = 1


def log_event(message: str) -> None:
    now = time.time()
    print(f"{time.strftime('%H:%M:%S', time.gmtime(now))}.{int(now % 1 * 1000):03} {message}",
          flush=True)


class FaultSchedule:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.fault_limit = len(cluster.replicas) // 2
        self.fault_counts: collections.Counter[str] = collections.Counter()
        self.random = random.Random()
        self.leader = cluster.replicas[0]
        self.repairs: list[Callable[[], object]] = []
        # The nodes that the faults of this round exclude from the connected majority.
        self.impaired: set[str] = set()
        # Replicas that have not been ready since their disk was changed.
        self.incomplete: set[str] = set()
        # Replicas that may find damage, or have an incarnation that is not known yet.
        self.damaged: set[str] = set()
        self.incarnations: dict[str, int] = {}
        self.copy_directory = cluster.directory / "disk-copy"
        self.copy_owner: str | None = None
        self.is_copy_old = False
        self.weights: dict[Callable[[], str | None], int] = {
            self.inject_kill: 8, self.inject_kill_of_all: 2, self.inject_pause: 5,
            self.inject_termination: 3, self.inject_leader_transfer: 3, self.inject_proxy_stop: 3,
            self.inject_wiped_disk: 3, self.inject_old_disk: 4, self.inject_truncation: 3,
            self.inject_bit_flip: 3, self.inject_isolation: 4, self.inject_partition: 3,
            self.inject_link_cuts: 4, self.inject_network_noise: 6, self.inject_clock_error: 5}

    def begin_round(self, seed: str) -> None:
        self.random.seed(seed)
        self.impaired = set()
        self.observe_statuses(self.cluster.get_statuses())

    def check_founding_incarnation(self, name: str, status: Status) -> int:
        """Returns 0, or 1 for a founder that joined after the first entry, and so registered."""
        if status["incarnation"] != 1:
            return 0
        log_path = self.cluster.get_log_path(name)
        self.cluster.wait_until(lambda: b'"disk_registered"' in log_path.read_bytes(), 30,
                                f"the event disk_registered of {name}, which has incarnation 1")
        earlier_log = log_path.read_bytes().partition(b'"disk_registered"')[0]
        if re.search(rb'"(leading|following|view_change)"', earlier_log):
            raise RunFailure(f"{name} registered its disk after it had joined, without a reboot")
        return 1

    def observe_statuses(self, statuses: dict[str, Status]) -> None:
        """Call only while no fault is in force."""
        view = -1
        for name in self.cluster.replicas:
            status = statuses[name]
            if status.get("protocol_state") == "diverged":
                raise RunFailure(f"{name} diverged: {status['reason']}")
            if status.get("ready"):
                self.incomplete.discard(name)
            if status.get("protocol_state") != "normal":
                continue
            if name not in self.incarnations:
                self.incarnations[name] = self.check_founding_incarnation(name, status)
            if status["incarnation"] != self.incarnations[name] and name not in self.damaged:
                raise RunFailure(f"{name} judged its disk incomplete, though it was not changed")
            self.incarnations[name] = status["incarnation"]
            if status["role"] == "leader" and status["view"] > view:
                view, self.leader = status["view"], name

    def observe_ready_cluster(self) -> None:
        """Call once every node is ready."""
        if self.copy_owner and not self.is_copy_old:
            time.sleep(DISK_MARK_SECONDS)
            self.is_copy_old = True
        self.damaged = set()

    def inject_random_fault(self) -> None:
        description = None
        while description is None:
            inject, = self.random.choices(list(self.weights), list(self.weights.values()))
            description = inject()
        fault_name = inject.__name__.removeprefix("inject_")
        self.fault_counts[fault_name] += 1
        log_event(f"  {fault_name}: {description}")

    def has_connected_majority(self) -> bool:
        excluded = (self.impaired | self.incomplete).intersection(self.cluster.replicas)
        return len(excluded) <= self.fault_limit and bool(self.list_intact_proxies())

    def list_intact_proxies(self) -> list[str]:
        return [name for name in self.cluster.proxies if name not in self.impaired]

    def draw_replicas(self, max_count: int) -> list[str]:
        """Returns 1 to `max_count` replicas. Half of the draws begin with the leader."""
        names = self.random.sample(self.cluster.replicas, len(self.cluster.replicas))
        if self.random.random() < 0.5:
            names.sort(key=lambda name: name != self.leader)
        return names[:self.random.randint(1, max(max_count, 1))]

    def stop_nodes(self, signal_number: int, names: list[str]) -> str:
        self.cluster.stop_nodes(signal_number, *names)
        self.impaired.update(names)
        self.repairs.append(lambda: self.cluster.start_nodes(*names))
        return f"{signal.Signals(signal_number).name} to {', '.join(names)}"

    def inject_kill(self) -> str:
        return self.stop_nodes(signal.SIGKILL, self.draw_replicas(self.fault_limit))

    def inject_kill_of_all(self) -> str:
        names = self.random.choice([self.cluster.replicas, self.cluster.nodes])
        return self.stop_nodes(signal.SIGKILL, names)

    def inject_termination(self) -> str:
        return self.stop_nodes(signal.SIGTERM, self.draw_replicas(self.fault_limit))

    def inject_proxy_stop(self) -> str:
        signal_number = self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
        return self.stop_nodes(signal_number, [self.random.choice(self.cluster.proxies)])

    def inject_pause(self) -> str:
        names = self.draw_replicas(self.fault_limit)
        if self.random.random() < 0.3:
            names.append(self.random.choice(self.cluster.proxies))
        self.cluster.signal_nodes(signal.SIGSTOP, *names)
        self.impaired.update(names)
        self.repairs.append(lambda: self.cluster.signal_nodes(signal.SIGCONT, *names))
        return ", ".join(names)

    def inject_leader_transfer(self) -> str:
        target = self.random.choice(self.cluster.replicas)
        # Other faults may prevent the transfer, so the round does not wait for it.
        process = self.cluster.start_process("transfer-leader", "transfer-leader", target)

        def end_transfer() -> None:
            process.kill()
            process.wait()

        self.repairs.append(end_transfer)
        return f"to {target}"

    def stop_for_disk_fault(self, name: str) -> Path | None:
        """Returns the data directory, or None if more than f disks would be incomplete."""
        if len(self.incomplete | {name}) > self.fault_limit:
            return None
        self.stop_nodes(self.random.choice([signal.SIGKILL, signal.SIGTERM]), [name])
        self.incomplete.add(name)
        self.damaged.add(name)
        return self.cluster.get_data_directory(name)

    def inject_wiped_disk(self) -> str | None:
        name, = self.draw_replicas(1)
        if not (directory := self.stop_for_disk_fault(name)):
            return None
        shutil.rmtree(directory)
        directory.mkdir()
        return name

    def inject_old_disk(self) -> str | None:
        """Alternately copies a data directory and restores the copy."""
        if self.copy_owner is None:
            name, = self.draw_replicas(1)
            self.stop_nodes(self.random.choice([signal.SIGKILL, signal.SIGTERM]), [name])
            shutil.copytree(self.cluster.get_data_directory(name), self.copy_directory)
            self.copy_owner, self.is_copy_old = name, False
            return f"copied the disk of {name}"
        if not self.is_copy_old or not (directory := self.stop_for_disk_fault(self.copy_owner)):
            return None
        shutil.rmtree(directory)
        self.copy_directory.rename(directory)
        self.copy_owner = None
        return f"restored the disk of {directory.name}"

    def draw_file_to_damage(self) -> Path | None:
        """Every subdirectory is equally likely, whatever the number of its files."""
        name, = self.draw_replicas(1)
        if not (directory := self.stop_for_disk_fault(name)):
            return None
        groups = collections.defaultdict(list)
        for path in sorted(directory.rglob("*")):
            if path.is_file() and path.stat().st_size > 0:
                groups[path.parent].append(path)
        return self.random.choice(self.random.choice(list(groups.values()))) if groups else None

    def inject_truncation(self) -> str | None:
        if not (path := self.draw_file_to_damage()):
            return None
        size = path.stat().st_size
        new_size = self.random.choice([0, size - 1, self.random.randrange(size)])
        os.truncate(path, new_size)
        return f"{path} from {size} to {new_size} bytes"

    def inject_bit_flip(self) -> str | None:
        if not (path := self.draw_file_to_damage()):
            return None
        offsets = [self.random.randrange(path.stat().st_size)
                   for _ in range(self.random.choice([1, 1, 20]))]
        with path.open("r+b") as file:
            for offset in offsets:
                value = os.pread(file.fileno(), 1, offset)[0] ^ (1 << self.random.randrange(8))
                os.pwrite(file.fileno(), bytes([value]), offset)
        return f"{path} at offsets {offsets}"

    def run_fault_command(self, *arguments: object) -> str:
        self.cluster.run_with_config("fault", *arguments)
        self.repairs.append(lambda: self.cluster.run_with_config("fault", "clear"))
        return " ".join(map(str, arguments))

    def inject_isolation(self) -> str:
        """Partitions a minority from the other replicas, and in half of the cases the proxies."""
        names = self.draw_replicas(self.fault_limit)
        others = self.random.choice([self.cluster.replicas, self.cluster.nodes])
        self.impaired.update(names)
        return self.run_fault_command("partition", ",".join(names),
                                      ",".join(name for name in others if name not in names))

    def inject_partition(self) -> str:
        """Two or three sides. The nodes on no side reach all, so the partition may be partial."""
        names = self.random.sample(self.cluster.nodes,
                                   self.random.randint(3, len(self.cluster.nodes)))
        side_count = self.random.choice([2, 2, 3])
        sides = [names[index::side_count] for index in range(side_count)]
        self.impaired.update(*sides[1:])
        return self.run_fault_command("partition", *(",".join(side) for side in sides))

    def inject_link_cuts(self) -> str:
        """Cuts links of one replica, in one direction."""
        name, = self.draw_replicas(1)
        others = [other for other in self.cluster.nodes if other != name]
        peers = self.random.choice(
            [["all"], self.cluster.proxies, [self.random.choice(others)],
             self.random.sample(others, self.random.randint(1, len(others)))])
        direction = self.random.choice([1, -1])
        self.impaired.add(name)
        return "; ".join(self.run_fault_command("network", *[name, peer][::direction], "--loss", 1)
                         for peer in peers)

    def inject_network_noise(self) -> str:
        conditions: dict[str, list[float]] = {
            "--loss": [0.001, 0.01, 0.05, 0.2], "--reorder": [0.05, 0.5],
            "--duplicate": [0.01, 0.3], "--delay-us": [100, 2_000, 20_000],
            "--jitter-us": [50, 1_000, 10_000], "--spike-us": [5_000, 300_000]}
        options = [f"{option}={self.random.choice(conditions[option])}"
                   for option in self.random.sample(list(conditions), self.random.randint(1, 4))]
        endpoints = [self.random.choice(["all", "all", self.leader, "a", "b"]) for _ in range(2)]
        return self.run_fault_command("network", *endpoints, *options, "--spike-probability=0.01")

    def inject_clock_error(self) -> str:
        names = self.draw_replicas(len(self.cluster.replicas))
        names += self.random.sample(self.cluster.proxies, self.random.randint(0, 1))
        return "; ".join(self.run_fault_command(
            "clock", name,
            "--offset-us", self.random.choice([1, -1]) * self.random.choice(
                [0, 200, 20_000, 1_000_000, HOUR_US]),
            "--drift-ppm", self.random.choice([0, 100, -100, 50_000, -50_000])) for name in names)
