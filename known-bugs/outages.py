"""Steps that several cases take."""

from client import Ticket
from cluster import RECOVERY_SEC, Cluster, Router
from procs import wait_for
from trial import Trial


def leads(router: Router, shard: int = 0) -> bool:
    return any(
        each["shard"] == shard and each["role"] == "leader" and each["ready"]
        for each in router.status().get("shards", [])
    )


class Wide(Cluster):
    """A cluster of several shards, or one in which some routers hold no replica."""

    def leader(self) -> Router:
        return wait_for("a leader of shard 0", lambda: next(filter(leads, self.routers), None), RECOVERY_SEC, 0.1)

    def heal(self) -> None:
        for router in self.routers:
            router.process.resume()
            if not router.process.alive():
                router.start()
        wait_for(
            "every router to be ready",
            lambda: all(router.status().get("ready") for router in self.routers),
            RECOVERY_SEC,
            0.1,
        )


def bid(trial: Trial, size: int = 100, limit: str = "0.47", trader: int = 0) -> Ticket:
    ticket = trial.place(trial.ticket(trial.terms(size=size, limit=limit, tif="gtc"), trader))
    trial.rests(ticket, size)
    return ticket
