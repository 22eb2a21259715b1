"""A password that is passed in the wrong way does not appear in the error."""

import pytest
import redis

from harness import run_cidrel

PASSWORD = "sesame4711"


@pytest.mark.parametrize("arguments", [["--password", PASSWORD], [f"--password={PASSWORD}"]])
@pytest.mark.parametrize("command", [["bench"], ["expire-holds", "--address", "localhost:1"]])
def test_unknown_option_is_named_without_its_value(command, arguments):
    result = run_cidrel(*command, *arguments, check=False)
    assert result.returncode == 2
    assert "Unknown argument '--password'" in result.stderr
    assert PASSWORD not in result.stdout + result.stderr


def test_unknown_command_is_named_by_its_first_word(start_cluster):
    client = start_cluster("--replicas", 1, "--proxies", 1).connect_client()
    connection = client.connection_pool.get_connection("AUTH")
    line = f"AUTH bob {PASSWORD}".encode()
    connection.send_packed_command([b"*1\r\n$%d\r\n%s\r\n" % (len(line), line)])
    with pytest.raises(redis.ResponseError, match="^unknown command 'AUTH' with a space") as error:
        connection.read_response()
    assert PASSWORD not in str(error.value)
