"""FIX on a socket: a trader's plain engine, and a relay that gives a simulated venue habits of real ones."""

import contextlib
import json
import socket
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from procs import Failed

SOH = "\x01"
Message = dict[int, str]  # of a repeated tag, the last value


def stamp(ahead_sec: float = 0) -> str:
    return (datetime.now(UTC) + timedelta(seconds=ahead_sec)).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def parse(body: str) -> Message:
    """A body is its fields from MsgType on, each followed by `|`."""
    return {int(tag): value for tag, _, value in (field.partition("=") for field in body.split("|") if field)}


def frame(version: str, body: str) -> bytes:
    data = f"8={version}|9={len(body)}|{body}".replace("|", SOH).encode("latin-1")
    return data + f"10={sum(data) % 256:03}{SOH}".encode()


def brief(messages: list[Message]) -> str:
    tags = (35, 11, 41, 150, 39, 38, 14, 58)
    return (
        "; ".join(" ".join(f"{tag}={message[tag]}" for tag in tags if tag in message) for message in messages)
        or "nothing"
    )


class Line:
    def __init__(self, connection: socket.socket) -> None:
        self.connection, self.unread = connection, b""

    def read(self) -> str | None:
        """The next body, or None once the other end has closed."""
        while (end := self.unread.find(b"\x0110=")) < 0 or len(self.unread) < end + 8:
            try:
                data = self.connection.recv(65536)
            except ConnectionError:
                data = b""
            if not data:
                return None
            self.unread += data
        message, self.unread = self.unread[: end + 1], self.unread[end + 8 :]
        return message.decode("latin-1").replace(SOH, "|").split("|", 2)[2]


class Engine:
    """A trader's engine that knows the FIX session rules and nothing of ours. Its numbers last across connections."""

    def __init__(self, cluster: Cluster, trader: str) -> None:
        entry = json.loads((cluster.folder / "cluster" / "cluster.json").read_text())
        self.ports: list[int] = [router["fixPort"] for router in entry["routers"]]
        self.trader, self.key = trader, cluster.keys[trader]
        self.next_out = self.next_in = 1
        self.heard: list[Message] = []
        self.open = False

    def log_on(self, router: int = 0, extra: str = "") -> None:
        self.line = Line(socket.create_connection(("127.0.0.1", self.ports[router]), timeout=5))
        self.open, self.heard = True, []
        self.send("A", f"98=0|108=30|554={self.key}|{extra}")
        self.until("the end of the opening reports", lambda message: message.get(112, "").startswith("live:"))

    def hang_up(self) -> None:
        self.open = False
        self.line.connection.close()

    def send(self, kind: str, fields: str = "", header: str = "", age_sec: float = 0) -> None:
        body = f"35={kind}|49={self.trader}|56=CROSSVENUE|34={self.next_out}|52={stamp(-age_sec)}|{header}{fields}"
        self.next_out += 1
        self.line.connection.sendall(frame("FIX.4.4", body))

    def listen(self, seconds: float) -> list[Message]:
        """What arrives in this time."""
        start, deadline = len(self.heard), time.monotonic() + seconds
        while self.open and (left := deadline - time.monotonic()) > 0:
            self.line.connection.settimeout(left)
            with contextlib.suppress(TimeoutError):
                if (body := self.line.read()) is None:
                    self.open = False
                else:
                    self.take(parse(body))
        return self.heard[start:]

    def take(self, message: Message) -> None:
        self.heard.append(message)
        if int(message[34]) > self.next_in and message[35] == "A":
            self.send("2", f"7={self.next_in}|16=0|")
        self.next_in = max(self.next_in, int(message[36]) if message[35] == "4" else int(message[34]) + 1)
        if message[35] == "1":
            self.send("0", f"112={message[112]}|")

    def until(self, what: str, wanted: Callable[[Message], bool], seconds: float = 10) -> Message:
        """The first such message on this connection."""
        deadline = time.monotonic() + seconds
        while not (found := [message for message in self.heard if wanted(message)]):
            if not self.open or time.monotonic() > deadline:
                raise Failed(f"wanted {what}, and last heard {brief(self.heard[-3:])}")
            self.listen(0.05)
        return found[0]

    def report(self, order: str, exec_type: str) -> Message:
        return self.until(f"ExecType {exec_type} for {order}", lambda m: (m.get(11), m.get(150)) == (order, exec_type))
