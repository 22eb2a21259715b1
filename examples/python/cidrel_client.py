"""A Cidrel client on redis-py that retries safely across proxies.

The environment supplies CIDREL_PROXIES, a comma-separated list of URLs such as
redis://127.0.0.1:7400 or rediss://user:password@proxy.example.com:7400.
"""

import os
import random
import time
from collections.abc import Sequence
from typing import Any
from urllib.parse import urlparse

import redis

# Any other error would recur until the command, the credentials or the cluster changes.
RETRYABLE_CODES = ("TIMEOUT", "OVERLOADED", "NOSPACE")
# Longer than proxy.request_timeout_ms plus any BLOCK, so that it fires only for a dead proxy.
SOCKET_TIMEOUT_S = 10
FIRST_BACKOFF_S = 0.01
MAX_BACKOFF_S = 1.0
# By default the library accepts a trusted certificate of any host.
TLS_OPTIONS: dict[str, Any] = {"ssl_check_hostname": True}


class UnknownOutcomeError(Exception):
    """No attempt got a committed reply. Retry later with the same ID, or send REQUEST.CANCEL.

    An error describes one attempt only. An earlier one, also of an earlier run, may have committed.
    """


class RefusedCommandError(Exception):
    """The command had no effect, and a retry would get the same error, such as IDCONFLICT.

    That says nothing about an earlier run, or about the other commands of a pipeline.
    """


class LogChangedError(Exception):
    """A proxy serves the log `log_id`, not the expected one. This attempt has sent no command."""

    def __init__(self, log_id: str) -> None:
        super().__init__(f"log_id changed to {log_id}")
        self.log_id = log_id


def is_retryable(error: redis.RedisError) -> bool:
    if isinstance(error, redis.AuthenticationError):
        return False
    return isinstance(error, (redis.ConnectionError, redis.TimeoutError)) or \
        str(error).startswith(RETRYABLE_CODES)


def parse_info(text: bytes) -> dict[str, str]:
    """The library's parser would drop the leading zero of a log_id such as 0178937540123415."""
    return dict(line.split(":", 1) for line in text.decode().splitlines() if ":" in line)


class CidrelClient:
    """With `expected_log_id`, no command is sent on a connection to another log."""

    def __init__(self, retry_timeout_s: float = 60, expected_log_id: str | None = None) -> None:
        urls = os.environ.get("CIDREL_PROXIES", "redis://127.0.0.1:7400").split(",")
        options: dict[str, Any] = {"socket_timeout": SOCKET_TIMEOUT_S, "socket_connect_timeout": 1,
                                   "redis_connect_func": self.initialize_connection}
        try:
            self.proxies = [
                redis.Redis.from_url(url, **options,
                                     **(TLS_OPTIONS if urlparse(url).scheme == "rediss" else {}))
                for url in urls]
        except ValueError:  # Its message may quote a password.
            raise ValueError("CIDREL_PROXIES has a malformed URL; "
                             "percent-encode special characters in a password") from None
        for proxy in self.proxies:
            proxy.set_response_callback("INFO", parse_info)
        self.proxy_index = random.randrange(len(urls))
        self.retry_timeout_s = retry_timeout_s
        self.expected_log_id = expected_log_id

    def initialize_connection(self, connection: Any) -> None:
        """A proxy closes its connections when log_id changes, so one check covers a connection."""
        connection.on_connect()
        if self.expected_log_id is None:
            return
        connection.send_command("INFO")
        log_id = parse_info(connection.read_response())["log_id"]
        if log_id != self.expected_log_id:
            connection.disconnect()
            if not log_id:
                raise redis.ConnectionError("the proxy has not reached a majority yet")
            raise LogChangedError(log_id)

    def run_command(self, *words: str | bytes | int) -> Any:
        """Sends the same words, and so the same request ID, until a reply is not an error."""
        return self.run_commands(words)[0]

    def run_commands(self, *commands: Sequence[str | bytes | int]) -> list[Any]:
        """Like run_command(), for a pipeline. All replies come from one connection."""
        deadline = time.monotonic() + self.retry_timeout_s
        backoff_s = FIRST_BACKOFF_S
        may_have_committed = False
        while True:
            try:
                pipeline = self.proxies[self.proxy_index].pipeline(transaction=False)
                for words in commands:
                    pipeline.execute_command(*words)
                # The library would put the command's text before the error's code.
                replies = pipeline.execute(raise_on_error=False)
                for reply in replies:
                    if isinstance(reply, redis.RedisError):
                        raise reply
                return replies
            except redis.RedisError as error:
                # After a lost reply, an error such as NOPERM does not exclude an earlier commit.
                if not is_retryable(error) and \
                        (not may_have_committed or str(error).startswith("IDCONFLICT")):
                    raise RefusedCommandError(f"the command was refused: {error}") from error
                may_have_committed = True
                if not is_retryable(error) or time.monotonic() >= deadline:
                    raise UnknownOutcomeError(f"the last attempt failed with: {error}") from error
            self.proxy_index = (self.proxy_index + 1) % len(self.proxies)
            # Jitter keeps the clients of a failed proxy from retrying all at once.
            time.sleep(random.uniform(0, backoff_s))
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)
