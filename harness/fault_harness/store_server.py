"""The part of S3 that an archive uses. Usage: python3 store_server.py DIRECTORY PORT

The file DIRECTORY/mode selects how requests fail: "slow", "unreliable", or none if it is missing.
"""

import random
import sys
import tempfile
import time
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

# The longer delays exceed the archive's read timeout of 10 s.
SLOW_DELAYS_SECONDS = (0.2, 0.5, 1, 3, 12)
DEFECTS = ("error", "missing", "truncated", "flipped")
DEFECT_PROBABILITY = 0.4
MODIFICATION_TIME = "<LastModified>2027-01-01T00:00:00.000Z</LastModified>"


def format_listing(bucket: Path, prefix: str) -> bytes:
    """Lists the children of the directory `prefix`, in one page."""
    entries = [
        f"<CommonPrefixes><Prefix>{prefix}{path.name}/</Prefix></CommonPrefixes>"
        if path.is_dir()
        else f"<Contents><Key>{prefix}{path.name}</Key><Size>{path.stat().st_size}</Size>"
        f"{MODIFICATION_TIME}</Contents>"
        for path in sorted((bucket / prefix).glob("*"))
    ]
    return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    directory: Path

    def handle_request(self) -> None:
        url, mode = urlsplit(self.path), ""
        path = self.directory / url.path.lstrip("/")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with suppress(FileNotFoundError):
            mode = (self.directory / "mode").read_text()
        if mode == "slow":
            time.sleep(random.choice(SLOW_DELAYS_SECONDS))
        has_defect = mode == "unreliable" and random.random() < DEFECT_PROBABILITY
        defect = random.choice(DEFECTS) if has_defect else None
        try:
            if defect == "error":
                self.write_response(HTTPStatus.INTERNAL_SERVER_ERROR)
            elif self.command == "PUT":
                # A write with the defect "missing" is acknowledged and lost.
                if defect != "missing":
                    self.write_object(path, apply_defect(body, defect))
                self.write_response(HTTPStatus.OK)
            elif url.query:
                [prefix] = parse_qs(url.query)["prefix"]
                listed_prefix = "missing/" if defect == "missing" else prefix
                self.write_response(HTTPStatus.OK, format_listing(path, listed_prefix))
            elif defect == "missing":
                self.write_response(HTTPStatus.NOT_FOUND)
            else:
                self.write_range(apply_defect(path.read_bytes(), defect))
        except FileNotFoundError:
            self.write_response(HTTPStatus.NOT_FOUND)

    do_GET = do_HEAD = do_PUT = handle_request  # noqa: N815

    def write_object(self, path: Path, body: bytes) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=self.directory, delete=False) as file:
            file.write(body)
        Path(file.name).replace(path)

    def write_range(self, content: bytes) -> None:
        if "Range" not in self.headers:
            return self.write_response(HTTPStatus.OK, content)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        if not (body := content[first : last + 1]):
            return self.write_response(HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)
        content_range = f"bytes {first}-{first + len(body) - 1}/{len(content)}"
        self.write_response(HTTPStatus.PARTIAL_CONTENT, body, content_range)

    def write_response(self, status: HTTPStatus, body: bytes = b"", byte_range: str = "") -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"0"')
        if byte_range:
            self.send_header("Content-Range", byte_range)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()


def apply_defect(content: bytes, defect: str | None) -> bytes:
    if defect is None or not content:
        return content
    offset = random.randrange(len(content))
    if defect == "truncated":
        return content[:offset]
    return content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]


if __name__ == "__main__":
    Handler.directory = Path(sys.argv[1])
    ThreadingHTTPServer.request_queue_size = 128
    ThreadingHTTPServer(("127.0.0.1", int(sys.argv[2])), Handler).serve_forever()
