"""When a call is sent again, and what its failure means."""

import asyncio
import random
import time

from .errors import OutcomeUnknown, Refused
from .models import Json
from .routers import Request, Routers

# These speak for every attempt of a call, and any other refusal only for its own.
FINAL_CODES = ("never-entered", "dismissed", "expired")


class RepeatBudget:
    """Keeps repeats to a tenth of all calls, plus a few each second, so that they cannot prolong an overload."""

    PER_SECOND = 20

    def __init__(self) -> None:
        self._tokens = float(self.PER_SECOND)
        self._counted = time.monotonic()

    def earn(self) -> None:
        self._add(0.1)

    async def spend(self) -> None:
        self._add(-1)
        await asyncio.sleep(max(0, -self._tokens / self.PER_SECOND))

    def _add(self, tokens: float) -> None:
        now = time.monotonic()
        self._tokens = min(self.PER_SECOND, self._tokens + (now - self._counted) * self.PER_SECOND) + tokens
        self._counted = now


class Repeater:
    def __init__(self, routers: Routers) -> None:
        self._routers = routers
        self._budget = RepeatBudget()

    async def send(self, request: Request, patience: float, *, perishable: bool = False) -> Json:
        """A `perishable` call, as a new order is, ends at a 429 or once each router has refused it, unless in doubt."""
        deadline = time.monotonic() + patience
        in_doubt = False
        pause = 0.05
        url = self._routers.current
        tried = set()
        self._budget.earn()
        while not (answer := await self._routers.attempt(url, request)).ok:
            tried.add(url)
            problem = answer.status, answer.code, answer.detail
            if answer.body.get("lost"):
                raise OutcomeUnknown(*problem)
            if answer.code in FINAL_CODES:
                raise Refused(*problem)
            in_doubt |= answer.leaves_doubt and request.decided is not None
            judged = 400 <= answer.status < 500
            if perishable:
                again = in_doubt or (not judged and len(tried) < len(self._routers.urls))
            else:
                again = not judged or answer.status == 429
            if not again or time.monotonic() > deadline:
                raise (OutcomeUnknown if in_doubt else Refused)(*problem)
            if not judged:
                self._routers.leave(url)
                url = self._routers.after(url)
            await asyncio.sleep(random.uniform(pause / 2, pause))
            pause = min(1.0, 2 * pause)
            if not request.urgent:
                await self._budget.spend()
        return answer.body
