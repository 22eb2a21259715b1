"""Kills a replica at a chosen file operation; see tests/kill_injection/kill_injection.cc."""

import os
import signal

from harness import BINARY

LIBRARY = BINARY.parent / "tests/kill_injection/libkill_injection.so"


def run_replica_until_call(cluster, name, pattern, call_number=1, min_offset=0):
    """Runs the stopped replica `name` until it is killed in place of a call that matches `pattern`.

    A pwrite matches only from `min_offset` on. Returns that call, as "THREAD FUNCTION PATH".
    """
    assert LIBRARY.exists(), "build the target kill_injection"
    trace_path = cluster.directory / "kill-trace"
    trace_path.unlink(missing_ok=True)
    result = cluster.run_with_config("replica", "--name", name, check=False, timeout=120, env={
        **os.environ, "LD_PRELOAD": LIBRARY, "KILL_PATTERN": pattern,
        "KILL_MIN_OFFSET": str(min_offset),
        "KILL_CALL_NUMBER": str(call_number), "KILL_TRACE_PATH": trace_path})
    assert result.returncode == -signal.SIGKILL, result.stderr
    calls = trace_path.read_text().splitlines()
    assert len(calls) == call_number
    print("killed at", calls[-1])
    return calls[-1]
