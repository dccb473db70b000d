"""Steps that several cases take."""

import base64
import os
import socket

STREAMS_MAX, EXPORTS_MAX = 64, 16  # docs/api.md, "Limits"


def dial(port: int, deaf: bool = False) -> socket.socket:
    connection = socket.socket()
    if deaf:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.settimeout(5)
    connection.connect(("127.0.0.1", port))
    return connection


def request(method: str, path: str, key: str | None = None, body: str = "", headers: str = "") -> bytes:
    headers += f"Authorization: Bearer {key}\r\n" if key else ""
    headers += f"Content-Length: {len(body)}\r\n" if body else ""
    return f"{method} {path} HTTP/1.1\r\nHost: router\r\n{headers}\r\n{body}".encode()


def upgrade(key: str, query: str = "", body: str = "") -> bytes:
    nonce = base64.b64encode(os.urandom(16)).decode()
    return request(
        "GET",
        f"/v1/stream{query}",
        key,
        body,
        f"Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {nonce}\r\n",
    )
