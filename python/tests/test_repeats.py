"""What the client makes of each run of answers, from three scripted routers."""

import asyncio
import socket
import time
from unittest.mock import AsyncMock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from crossvenue import CrossvenueError, Refused
from crossvenue.repeats import RepeatBudget, Repeater
from crossvenue.routers import Request, Routers


@pytest.mark.parametrize(
    ("perishable", "script", "outcome"),
    [
        (True, "429 too-fast", "Refused"),
        (True, "503 no-leader, 503 no-leader, 503 no-leader", "Refused"),
        (True, "504 outcome-unknown, 429 too-fast, 422 kill-switch, 200 ok", "saved"),
        (True, "503 proxy, 503 no-leader, 503 no-leader, 200 ok", "saved"),
        (True, "500 internal, 410 never-entered", "Refused"),
        (True, "500 internal, 410 dismissed", "Refused"),
        (True, "504 lost", "OutcomeUnknown"),
        (False, "503 no-leader, 503 no-leader, 503 no-leader, 429 too-fast, 202 ok", "saved"),
        (False, "409 order-ended", "Refused"),
        (False, "504 outcome-unknown, 422 kill-switch", "OutcomeUnknown"),
    ],
)
def test_every_attempt_is_the_same_request(perishable: bool, script: str, outcome: str) -> None:
    answers = [answer.split() for answer in script.split(", ")]
    heard = set()

    async def answer(request: web.BaseRequest) -> web.Response:
        heard.add((await request.text(), request.headers["Crossvenue-Decided"]))
        status, code = answers.pop(0)
        return web.json_response({} if code == "proxy" else {"code": code, "lost": code == "lost"}, status=int(status))

    async def call() -> str:
        async with RawTestServer(answer) as server:
            routers = Routers([str(server.make_url(f"/{number}")) for number in range(3)], "key", None)
            request = Request("POST", "/v1/orders", body={"clientOrderId": "a"}, decided=routers.clock.decide())
            try:
                await Repeater(routers).send(request, 60, perishable=perishable)
                return "saved"
            except CrossvenueError as error:
                return type(error).__name__
            finally:
                await routers.close()

    assert asyncio.run(call()) == outcome
    assert not answers
    assert len(heard) == 1


def test_a_call_that_no_router_got_waits_for_no_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    spend = AsyncMock()
    monkeypatch.setattr(RepeatBudget, "spend", spend)

    async def call(dead_port: int) -> None:
        async with RawTestServer(AsyncMock(return_value=web.json_response({}))) as server:
            routers = Routers([f"http://127.0.0.1:{dead_port}", str(server.make_url("/1"))], "key", None)
            await Repeater(routers).send(Request("POST", "/v1/orders", decided=routers.clock.decide()), 60)
            await routers.close()

    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        asyncio.run(call(dead.getsockname()[1]))
    spend.assert_not_called()


def test_a_dead_router_does_not_hide_why_the_others_refused() -> None:
    async def answer(request: web.BaseRequest) -> web.Response:
        return web.json_response({"code": "awaits-reopen"}, status=503)

    async def call(dead_port: int) -> None:
        async with RawTestServer(answer) as server:
            routers = Routers([str(server.make_url("")), f"http://127.0.0.1:{dead_port}"], "key", None)
            try:
                await Repeater(routers).send(Request("POST", "/v1/orders"), 60, perishable=True)
            finally:
                await routers.close()

    with socket.socket() as dead, pytest.raises(Refused) as refusal:
        dead.bind(("127.0.0.1", 0))
        asyncio.run(call(dead.getsockname()[1]))
    assert (refusal.value.status, refusal.value.code) == (503, "awaits-reopen")


def test_no_repeat_waits_past_its_deadline_or_for_one_that_was_given_up() -> None:
    async def crowd() -> None:
        budget = RepeatBudget()
        waiting = [asyncio.create_task(budget.spend(time.monotonic() + 9999)) for _ in range(20_000)]
        await asyncio.sleep(0)
        assert not await budget.spend(time.monotonic() + 60)
        for task in waiting:
            task.cancel()
        await asyncio.wait(waiting)
        assert await budget.spend(time.monotonic() + 60)

    asyncio.run(crowd())


@pytest.mark.parametrize(
    ("method", "script", "outcome"),
    [
        ("DELETE", "break, 503 no-leader", "OutcomeUnknown"),
        ("DELETE", "break, 401 bad-key", "OutcomeUnknown"),
        ("PUT", "break, 429 too-many", "OutcomeUnknown"),
        ("PATCH", "break, 409 id-in-use", "OutcomeUnknown"),
        ("DELETE", "503 held-up", "OutcomeUnknown"),
        ("DELETE", "break, 202 ok", "saved"),
        ("DELETE", "503 no-leader", "Refused"),
        ("PATCH", "503 held-up", "Refused"),
        ("GET", "break, 503 no-leader", "Refused"),
    ],
)
def test_a_change_that_may_have_taken_effect_is_not_called_refused(method: str, script: str, outcome: str) -> None:
    """A `break` closes the connection in place of an answer. The last answer is given from then on."""
    answers = script.split(", ")

    async def answer(request: web.BaseRequest) -> web.Response:
        step = answers.pop(0) if len(answers) > 1 else answers[0]
        if step == "break":
            assert request.transport
            request.transport.close()
            return web.Response()
        status, code = step.split()
        return web.json_response({"code": code}, status=int(status))

    async def call() -> str:
        async with RawTestServer(answer) as server:
            routers = Routers([str(server.make_url(""))], "key", None)
            try:
                await Repeater(routers).send(Request(method, "/v1/orders", decided=routers.clock.decide()), 0.5)
                return "saved"
            except CrossvenueError as error:
                return type(error).__name__
            finally:
                await routers.close()

    assert asyncio.run(call()) == outcome
