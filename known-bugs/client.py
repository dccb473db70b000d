"""The traders' side of the HTTP API. Everything sent and heard is kept in the form of client.jsonl."""

from dataclasses import dataclass

from cluster import Cluster, Router
from procs import Failed
from web import NO_ANSWER, Answer, Json, now

FINAL = ("filled", "cancelled", "expired")


@dataclass(eq=False)
class Ticket:
    trader: str
    terms: Json
    order_id: str = ""
    maybe_saved: bool = False  # an attempt had an unknown outcome
    final: bool = False

    @property
    def key(self) -> str:
        return f"{self.trader}/{self.terms['contract']}/{self.terms['clientOrderId']}"


class Client:
    """Safe for threads."""

    def __init__(self, cluster: Cluster, timeout: float, fresh: bool) -> None:
        self.cluster, self.timeout, self.fresh = cluster, timeout, fresh
        self.log: list[Json] = []

    def call(self, router: Router, trader: str, method: str, path: str, body: Json | bytes | None = None) -> Answer:
        return router.http.call(method, path, body, self.cluster.keys[trader], self.timeout, self.fresh)

    def ticket(self, trader: str, terms: Json, due: int | None = None) -> Ticket:
        ticket = Ticket(trader, terms)
        self.log.append({"t": due or now(), "event": "submit", "key": ticket.key, "timed": True, **terms})
        return ticket

    def submit(self, ticket: Ticket, router: Router) -> Answer:
        answer = self.call(router, ticket.trader, "POST", "/v1/orders", ticket.terms)
        if answer.status in (200, 201):
            order_id = self.heard(ticket, answer)
            self.log.append({"t": answer.heard, "event": "ack", "key": ticket.key, "orderId": order_id})
            ticket.order_id = ticket.order_id or order_id
        elif answer.status == NO_ANSWER or (answer.status >= 500 and answer.status != 503):
            ticket.maybe_saved = True
        return answer

    def read(self, ticket: Ticket, router: Router) -> Answer:
        return self.on_order("GET", 200, ticket, router)

    def cancel(self, ticket: Ticket, router: Router) -> Answer:
        return self.on_order("DELETE", 202, ticket, router)

    def on_order(self, method: str, success: int, ticket: Ticket, router: Router) -> Answer:
        answer = self.call(router, ticket.trader, method, f"/v1/orders/{ticket.order_id}")
        if answer.status == success:
            self.heard(ticket, answer)
        elif not answer.unavailable and not (method == "DELETE" and answer.status in (200, 409)):  # too late to cancel
            raise Failed(f"{method} of acknowledged order {ticket.order_id} on router {router.id} gave {answer}")
        return answer

    def heard(self, ticket: Ticket, answer: Answer) -> str:
        order = answer.body
        if not {"orderId", "status", "filled"} <= order.keys() or type(order["filled"]) is not int:
            raise Failed(f"not an order: {answer}")
        if order.get("clientOrderId") != ticket.terms["clientOrderId"]:
            raise Failed(f"asked about {ticket.key}, and got another order: {answer}")
        self.log.append(
            {
                "t": answer.heard,
                "asked": answer.asked,
                "event": "report",
                "orderId": order["orderId"],
                "status": order["status"],
                "filled": order["filled"],
            }
        )
        ticket.final = ticket.final or order["status"] in FINAL
        return order["orderId"]
