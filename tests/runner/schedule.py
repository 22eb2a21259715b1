"""Divides tests into batches, and orders those by their recorded durations."""

import dataclasses
import json
from pathlib import Path

DURATIONS_PATH = Path(__file__).with_name("durations.json")
DEFAULT_TEST_SECONDS = 10
# A batch amortizes the start of pytest, and of its file's shared cluster.
MAX_BATCH_SECONDS = 30


@dataclasses.dataclass
class Batch:
    """Tests of one file, which one pytest process runs with the binary of `preset`."""
    preset: str
    path: str
    is_exclusive: bool
    node_ids: list = dataclasses.field(default_factory=list)
    expected_seconds: float = 0


def read_durations():
    """Returns the seconds of each test with the release binary, by node ID."""
    return json.loads(DURATIONS_PATH.read_text())


def create_batches(markers_by_preset, durations):
    """`markers_by_preset[preset][node_id]` are marker names. Returns the longest batch first."""
    batches = []
    open_batches = {}
    for preset, markers_by_test in markers_by_preset.items():
        for node_id, markers in markers_by_test.items():
            if preset != "release" and {"release_only", "slow"} & set(markers):
                continue
            seconds = durations.get(node_id, DEFAULT_TEST_SECONDS)
            key = (preset, node_id.partition("::")[0], "exclusive" in markers)
            batch = open_batches.get(key)
            # The exclusive tests are few, so they balance their workers only as single batches.
            if (not batch or batch.is_exclusive
                    or batch.expected_seconds + seconds > MAX_BATCH_SECONDS):
                batch = open_batches[key] = Batch(*key)
                batches.append(batch)
            batch.node_ids.append(node_id)
            batch.expected_seconds += seconds
    return sorted(batches, key=lambda batch: -batch.expected_seconds)
