"""Each case shows an open bug, on a cluster of its own."""

import contextlib
import json
import re
import socket
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from io import BufferedReader
from urllib.parse import parse_qsl, urlsplit

from calls import operate, read
from client import FINAL, Ticket
from market import expect
from procs import wait_for
from trial import Script, Trial, main
from web import Json

ROOT = "/trade-api/v2"
ORDERS = "/portfolio/events/orders"
WRITES_PER_SEC, READS_PER_SEC = 27, 30
Reply = tuple[int, Json]


def kalshi(**settings: object) -> Json:
    alder = {"protocol": "kalshi", "messagesPerSec": WRITES_PER_SEC, "queriesPerSec": READS_PER_SEC} | settings
    return {"venues": {"alder": alder, **dict.fromkeys(("cedar", "dogwood", "elm", "fir"))}}


def refusal(status: int, code: str) -> Reply:
    return status, {"error": {"code": code, "message": code.replace("_", " ")}}


def http_message(stream: BufferedReader) -> tuple[bytes, bytes]:
    """The next head and body."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        if not (line := stream.readline()):
            raise ConnectionError("the other end has closed")
        head += line
    length = re.search(rb"(?i)content-length: *(\d+)", head)
    return head, stream.read(int(length[1])) if length else b""


@dataclass
class Call:
    method: str
    path: str
    query: dict[str, str]
    body: Json
    forward: Callable[[], Reply]


class Front:
    """Stands between the routers and alder. Its rule answers each REST call, and WebSockets pass untouched."""

    def __init__(self, venue_port: int, rule: Callable[[Call], Reply]) -> None:
        self.venue_port, self.rule = venue_port, rule
        self.server = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.streams: list[socket.socket] = []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            threading.Thread(target=self.serve, args=(self.server.accept()[0],), daemon=True).start()

    def serve(self, router: socket.socket) -> None:
        with (
            contextlib.suppress(OSError),
            router,
            socket.create_connection(("127.0.0.1", self.venue_port)) as venue,
            router.makefile("rb") as calls,
            venue.makefile("rb") as replies,
        ):
            for end in (router, venue):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

            def forward() -> Reply:
                venue.sendall(head + body)
                status, text = http_message(replies)
                return int(status.split()[1]), json.loads(text)

            while True:
                head, body = http_message(calls)
                if b"upgrade: websocket" in head.lower():
                    venue.sendall(head)
                    self.streams.append(router)
                    threading.Thread(target=self.copy, args=(venue, router), daemon=True).start()
                    return self.copy(router, venue)
                method, target = head.decode().split()[:2]
                url = urlsplit(target)
                status, answer = self.rule(
                    Call(
                        method,
                        url.path.removeprefix(ROOT),
                        dict(parse_qsl(url.query)),
                        json.loads(body or "{}"),
                        forward,
                    )
                )
                text = json.dumps(answer)
                router.sendall(f"HTTP/1.1 {status} -\r\ncontent-length: {len(text)}\r\n\r\n{text}".encode())

    @staticmethod
    def copy(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def order_port(trial: Trial) -> int:
    config = (trial.cluster.folder / "cluster" / "config" / "venue-alder.yaml").read_text()
    found = re.findall(r'^fix: "127\.0\.0\.1:(\d+)"$', config, re.MULTILINE)
    expect(found, "alder is not on loopback, so nothing can be staged")
    return int(found[0])


def venue_rows(trial: Trial) -> list[Json]:
    return [venue for shard in operate(trial, "GET", "health").body.get("shards", []) for venue in shard["venues"]]


def behind_a_front(trial: Trial, rule: Callable[[Call], Reply]) -> Front:
    """Restarts the routers with the front's address for alder."""
    front = Front(order_port(trial), rule)
    routers = trial.cluster.folder / "cluster" / "config" / "routers.yaml"
    routers.write_text(
        routers.read_text().replace(f'"127.0.0.1:{front.venue_port}"', f'"127.0.0.1:{front.server.getsockname()[1]}"')
    )
    for router in trial.cluster.routers:
        router.kill()
    trial.cluster.heal()
    wait_for(
        "the routers to reach alder through its front",
        lambda: (rows := venue_rows(trial)) and all(row["loggedOn"] and row["feedLive"] for row in rows),
        every=0.2,
    )
    time.sleep(2)
    return front


def outcome(trial: Trial, ticket: Ticket) -> Json:
    wait_for(f"{ticket.order_id} to end", lambda: read(trial, ticket).get("status") in FINAL, every=0.05)
    return read(trial, ticket)


def pause_of_one_exchange_shard_stops_no_other(trial: Trial) -> str:
    """Kalshi pauses its exchange shard 0, whose status is also the top-level one. A market of its shard 1 must still trade."""
    paused = threading.Event()

    def rule(call: Call) -> Reply:
        if paused.is_set() and (call.method, call.path, call.body.get("exchange_index")) == ("POST", ORDERS, 0):
            return refusal(409, "trading_is_paused")
        status, answer = call.forward()
        if paused.is_set() and (call.path, status) == ("/exchange/status", 200):
            answer["trading_active"] = answer["exchange_index_statuses"][0]["trading_active"] = False
        return status, answer

    behind_a_front(trial, rule)
    trial.contract = "C91"  # the simulated venue has the odd ones on exchange shard 1
    trial.show("alder", asks=[("0.40", 100)])
    trial.show("birch", asks=[("0.50", 100)])
    if not trial.control:
        paused.set()
    time.sleep(5)
    ticket = trial.place()
    outcome(trial, ticket)
    expect(
        trial.filled_at(ticket) == {"alder": 100},
        f"alder offers 0.40 in a market that trades, and birch 0.50, and a buy filled {trial.filled_at(ticket)}",
    )
    return "it bought on alder"


def every_lost_child_is_shut_out(trial: Trial) -> str:
    """The trading host holds up new orders for 20 s, and meanwhile fails to make one order group. No such child may trade in the end.

    In the control, every group is made.
    """
    holding, failures = threading.Event(), [] if trial.control else [refusal(503, "service_unavailable")]

    def rule(call: Call) -> Reply:
        if holding.is_set() and call.path.endswith("/order_groups/create") and failures:
            return failures.pop()
        if holding.is_set() and (call.method, call.path) == ("POST", ORDERS):
            time.sleep(20)
        return call.forward()

    behind_a_front(trial, rule)
    trial.list_on("alder")
    trial.show("alder", asks=[("0.50", 1_000)])
    holding.set()
    for _ in range(2):
        trial.cancel(trial.place(trial.ticket(trial.terms() | {"workForMs": 2_000})))
        time.sleep(6)
    time.sleep(16)
    late = [round((child.fills[0]["t"] - child.order["sent"]) / 1e6) for child in trial.children() if child.fills]
    expect(
        not late,
        f"children of cancelled ioc orders with a workForMs of 2000 bought {trial.filled_at()}, {late} s after they left",
    )
    return f"none of {len(trial.children())} late children traded"


CASES: dict[Script, Json] = {
    pause_of_one_exchange_shard_stops_no_other: kalshi(),
    every_lost_child_is_shut_out: kalshi(),
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
