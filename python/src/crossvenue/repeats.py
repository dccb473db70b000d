"""When a call is sent again, and what its failure means."""

import asyncio
import random
import time

from .errors import OutcomeUnknown, Refused
from .models import Json
from .routers import Request, Routers

# These speak for every attempt of a POST, and any other refusal only for its own.
FINAL_CODES = ("never-entered", "dismissed", "expired", "id-in-use")


class RepeatBudget:
    """Keeps repeats to a tenth of all calls, plus a few each second, so that they cannot prolong an overload."""

    PER_SECOND = 20

    def __init__(self) -> None:
        self._tokens = float(self.PER_SECOND)
        self._counted = time.monotonic()

    def earn(self) -> None:
        self._add(0.1)

    async def spend(self, deadline: float) -> bool:
        """Waits for a repeat's turn. It returns False at once if that would come after the deadline."""
        self._add(-1)
        wait = max(0, -self._tokens / self.PER_SECOND)
        spent = False
        try:
            if time.monotonic() + wait <= deadline:
                spent = await asyncio.sleep(wait, True)
        finally:
            if not spent:
                self._add(1)
        return spent

    def _add(self, tokens: float) -> None:
        now = time.monotonic()
        self._tokens = min(self.PER_SECOND, self._tokens + (now - self._counted) * self.PER_SECOND) + tokens
        self._counted = now


class Repeater:
    def __init__(self, routers: Routers) -> None:
        self._routers = routers
        self._budget = RepeatBudget()

    async def send(self, request: Request, patience: float, *, perishable: bool = False, partly: bool = False) -> Json:
        """A `perishable` call, as a new order is, ends at a 429 or once each router has refused it, unless in doubt.

        With `partly`, it is enough that some shards have saved it.
        """
        deadline = time.monotonic() + patience
        in_doubt = False
        pause = 0.05
        url = self._routers.current
        tried = set()
        problem = 0, "", ""
        self._budget.earn()
        while not (answer := await self._routers.attempt(url, request)).ok:
            tried.add(url)
            # A router that could not be reached must not hide what another has said.
            if answer.copies or not problem[0]:
                problem = answer.status, answer.code, answer.detail
            if partly and answer.body.get("shardsWithIt"):
                break
            if answer.body.get("lost"):
                raise OutcomeUnknown(*problem)
            if answer.code in FINAL_CODES and request.method == "POST":
                raise Refused(*problem)
            in_doubt |= answer.leaves_doubt and request.method != "GET"
            # A cancel-all that was held up has ended the orders that surely came before it.
            in_doubt |= answer.code == "held-up" and (request.method, request.path) == ("DELETE", "/v1/orders")
            judged = 400 <= answer.status < 500
            failure = (OutcomeUnknown if in_doubt else Refused)(*problem)
            if not judged:
                self._routers.leave(url)
            untried = self._routers.other_than(tried)
            may_pass = not judged or answer.status == 429
            again = (in_doubt or (not judged and untried)) if perishable else may_pass
            if not again or time.monotonic() > deadline:
                raise failure
            await asyncio.sleep(random.uniform(pause / 2, pause))
            pause = min(1.0, 2 * pause)
            # Moving off a dead router repeats no router's work.
            free = request.urgent or (not answer.status and untried)
            if not free and not await self._budget.spend(deadline):
                raise failure
            if not judged:
                url = self._routers.other_than(tried) or self._routers.current
        return answer.body
