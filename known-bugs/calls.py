"""What the outside cases need beyond market: an operator, amendments, and traders on FIX."""

from client import Ticket
from fix_wire import stamp
from market import Case, expect
from web import Answer, Json


def operate(case: Case, method: str, path: str, body: Json | bytes | None = None) -> Answer:
    leader = case.cluster.leader()
    return leader.http.call(method, f"/v1/admin/{path}", body, leader.operator_key, fresh=True)


def change(case: Case, method: str, path: str, body: Json) -> None:
    answer = operate(case, method, path, body)
    expect(answer.status == 200, f"{method} /v1/admin/{path} got {answer}")


def alerts(case: Case, ticket: Ticket) -> list[str]:
    return [
        alert["text"]
        for shard in operate(case, "GET", "health").body["shards"]
        for alert in shard["alerts"]
        if ticket.order_id in alert["text"]
    ]


def limit_trader(case: Case, **limits: int) -> None:
    """The first trader's limits, until the case ends."""
    path = f"traders/{case.traders[0]}/limits"
    change(case, "PATCH", path, limits)
    case.undo.append(lambda: change(case, "PATCH", path, dict.fromkeys(limits, "none")))


def ask(case: Case, method: str, path: str, body: Json | None = None) -> Answer:
    return case.client.call(case.any_router(), case.traders[0], method, path, body)


def read(case: Case, ticket: Ticket) -> Json:
    return ask(case, "GET", f"/v1/orders/{ticket.order_id}").body


def amend(case: Case, ticket: Ticket, terms: Json) -> Answer:
    return ask(case, "PATCH", f"/v1/orders/{ticket.order_id}", terms)


def buy(case: Case, order: str, size: object = 100, limit: str = "0.55", tif: str = "3") -> str:
    """The fields of a NewOrderSingle, or of a replacement without its OrigClOrdID."""
    return f"11={order}|55={case.contract}|54=1|60={stamp()}|38={size}|40=2|44={limit}|59={tif}|"
