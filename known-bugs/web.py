"""A small HTTP client that only ever connects to 127.0.0.1."""

import contextlib
import http.client
import json
import time
from dataclasses import dataclass
from decimal import Decimal
from typing import Any
from urllib.parse import urlsplit

from procs import Failed

Json = dict[str, Any]
NOT_SENT = -1  # the status when there was no connection
NO_ANSWER = 0  # the status when the request may have arrived


def now() -> int:
    return time.time_ns() // 1000


@dataclass(frozen=True)
class Answer:
    status: int
    text: str
    asked: int
    heard: int

    @property
    def body(self) -> Json:
        with contextlib.suppress(ValueError):
            if isinstance(value := json.loads(self.text, parse_float=Decimal), dict):
                return value
        return {}

    @property
    def unavailable(self) -> bool:
        return self.status in (NOT_SENT, NO_ANSWER, 503, 504)

    def __str__(self) -> str:
        name = {NOT_SENT: "no connection", NO_ANSWER: "no answer"}.get(self.status, self.status)
        return f"{name} {' '.join(self.text.split())[:160]}"


class Endpoint:
    """Safe for threads. Reuses a connection only if it was in use in the last second."""

    def __init__(self, url: str) -> None:
        parts = urlsplit(url)
        if parts.hostname not in ("127.0.0.1", "localhost") or not parts.port:
            raise Failed(f"{url} in cluster.json is not a port on 127.0.0.1")
        self.port, self.prefix = parts.port, parts.path.rstrip("/")
        self.idle: list[tuple[float, http.client.HTTPConnection]] = []

    def connect(self, timeout: float, fresh: bool) -> http.client.HTTPConnection:
        with contextlib.suppress(IndexError):
            while not fresh:
                used, connection = self.idle.pop()
                if time.monotonic() - used < 1:
                    connection.sock.settimeout(timeout)
                    return connection
                connection.close()
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        connection.connect()
        return connection

    def call(
        self,
        method: str,
        path: str,
        body: Json | bytes | None = None,
        key: str | None = None,
        timeout: float = 10,
        fresh: bool = False,
    ) -> Answer:
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        headers = {} if data is None else {"Content-Type": "application/json"}
        if key is not None:
            headers["Authorization"] = f"Bearer {key}"
        asked = now()
        try:
            connection = self.connect(timeout, fresh)
        except OSError as error:
            return Answer(NOT_SENT, str(error), asked, now())
        try:
            with contextlib.suppress(OSError):  # a server may answer, and stop reading, before a large body is sent
                connection.request(method, self.prefix + path, data, headers)
            response = connection.getresponse()
            answer = Answer(response.status, response.read().decode(errors="replace"), asked, now())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Answer(NO_ANSWER, type(error).__name__, asked, now())
        if fresh or response.will_close:
            connection.close()
        else:
            self.idle.append((time.monotonic(), connection))
        return answer
