"""An S3 server in memory, on loopback, with latency, a rate for each connection, and faults.

As a program, it prints its URL and serves with 30 ms and 88 MB/s until its input ends.
"""

import contextlib
import http.server
import re
import sys
import threading
import time
import urllib.parse

BUCKET = "archive"


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        store = self.server
        url = urllib.parse.urlsplit(self.path)
        key = url.path.removeprefix(f"/{BUCKET}").removeprefix("/")
        expected_size = int(self.headers.get("content-length", 0))
        request_body = self.rfile.read(expected_size)
        if len(request_body) < expected_size:
            return
        status, body, headers = store.intercept_request(self.command, key) or \
            store.execute_request(self.command, key, dict(urllib.parse.parse_qsl(url.query)),
                                  self.headers.get("range"), request_body)
        time.sleep(store.latency_s + (len(request_body) + len(body)) / store.bytes_per_second)
        self.send_response(status)
        for name, value in {"content-length": len(body), **store.headers, **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = handle_request

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def log_message(self, *arguments):
        pass


def make_error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


class MockS3(http.server.ThreadingHTTPServer):
    """`intercept_request(method, key)` may block, or return the response. A listing has no key."""

    request_queue_size = 128

    def __init__(self, latency_s=0.0, bytes_per_second=float("inf")):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/{BUCKET}"
        self.latency_s = latency_s
        self.bytes_per_second = bytes_per_second
        self.objects = {}
        self.headers = {}  # Of every response.
        self.downloads = []  # The key and the size of each.
        self.clear_faults()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def clear_faults(self):
        self.intercept_request = lambda method, key: None

    def __exit__(self, *arguments):
        self.shutdown()
        self.server_close()

    def execute_request(self, method, key, query, byte_range, body):
        if method == "PUT":
            self.objects[key] = body
            return 200, b"", {}
        if not key:
            keys = sorted(key for key in list(self.objects)
                          if key.startswith(query["prefix"]) and key > query["start-after"])
            contents = "".join(f"<Contents><Key>{key}</Key></Contents>"
                               for key in keys[:int(query["max-keys"])])
            return 200, f"<ListBucketResult>{contents}</ListBucketResult>".encode(), {}
        content = self.objects.get(key)
        if content is None:
            return make_error(404, "NoSuchKey")
        size = len(content)
        if not byte_range:
            self.downloads.append((key, size))
            return 200, content, {}
        first, last = re.fullmatch(r"bytes=(\d*)-(\d+)", byte_range).groups()
        start = int(first) if first else max(size - int(last), 0)
        end = min(int(last) + 1, size) if first else size
        self.downloads.append((key, end - start))
        return 206, content[start:end], {"content-range": f"bytes {start}-{end - 1}/{size}"}


if __name__ == "__main__":
    with MockS3(latency_s=0.03, bytes_per_second=88e6) as server:
        print(server.url, flush=True)
        sys.stdin.read()
