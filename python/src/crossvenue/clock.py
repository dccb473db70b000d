"""The cluster's time, as far as routers' answers show it."""

import itertools
import secrets
import time
from datetime import UTC, datetime, timedelta

PRECISE = timedelta(milliseconds=20)
CANCEL_REACH = timedelta(milliseconds=500)
"""A held-up cancel-all ends orders up to 150 ms after its date. The rest allows for a stall of this program."""


class ClusterClock:
    """A router reads its clock somewhere between a question and its answer, so the time has two bounds."""

    def __init__(self) -> None:
        self._earliest = datetime.min.replace(tzinfo=UTC)
        """The cluster's time when `time.monotonic` was 0, at the earliest."""
        self._latest = self._earliest
        self._decided = self._earliest
        self._run = secrets.randbelow(10**16)
        self._numbers = itertools.count(1)
        self._numbered_until = float("-inf")

    def read(self, told: datetime, asked: float) -> None:
        """Takes an answer that has just come. A slow one has wide bounds, so it leaves a good reading alone."""
        earliest, latest = told - timedelta(seconds=time.monotonic()), told - timedelta(seconds=asked)
        self._earliest = min(latest, max(earliest, self._earliest))
        moved_ahead = earliest - self._latest > PRECISE
        self._latest = latest if moved_ahead else min(latest, max(earliest, self._latest))

    @property
    def precise(self) -> bool:
        return self._latest - self._earliest <= PRECISE

    def now(self) -> datetime:
        """It errs early."""
        return self._earliest + timedelta(seconds=time.monotonic())

    def decide(self) -> datetime:
        """A time that no other decision of this client has, since the routers recognise a repeat by it.

        It errs early, or an order could pass a later cancel-all.
        """
        now = self.now()
        set_back = self._decided - now > timedelta(seconds=1)
        self._decided = now if set_back else max(now, self._decided + timedelta(microseconds=1))
        return self._decided

    def decide_cancel_all(self) -> tuple[datetime, str]:
        """Its time and its number. The time errs late, since a cancel-all spares later orders."""
        passed = time.monotonic()
        self._numbered_until = passed + (self._latest - self._earliest + CANCEL_REACH).total_seconds()
        return max(self.decide(), self._latest + timedelta(seconds=passed)), self._next_number()

    def number_of_order(self) -> str | None:
        """Shows that an order follows a cancel-all, for as long as its date cannot."""
        return self._next_number() if time.monotonic() <= self._numbered_until else None

    def _next_number(self) -> str:
        return f"{self._run}.{next(self._numbers)}"
