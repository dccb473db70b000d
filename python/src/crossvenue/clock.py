"""The cluster's time, as far as routers' answers show it."""

import time
from datetime import UTC, datetime, timedelta

PRECISE = timedelta(milliseconds=20)


class ClusterClock:
    """A router reads its clock somewhere between a question and its answer, so the time has two bounds."""

    def __init__(self) -> None:
        self._earliest = datetime.min.replace(tzinfo=UTC)
        """The cluster's time when `time.monotonic` was 0, at the earliest."""
        self._latest = self._earliest
        self._decided = self._earliest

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

    def decide(self, *, late: bool = False) -> datetime:
        """A time that no other decision of this client has, since the routers recognise a repeat by it.

        A cancel-all spares later orders, so its time must err `late`. An order's must err early, or it could pass one.
        """
        passed = timedelta(seconds=time.monotonic())
        now, latest = self._earliest + passed, self._latest + passed
        set_back = self._decided - latest > timedelta(seconds=1)
        own = latest if late else now
        self._decided = own if set_back else max(own, self._decided + timedelta(microseconds=1))
        return self._decided
