"""Keeps a lease alive for as long as the program's event loop turns."""

import asyncio
import logging
import time

from .routers import Request, Routers

LOG = logging.getLogger("crossvenue")


async def keep_renewing(routers: Routers, renewal: Request, ttl: float) -> None:
    url = routers.current
    failures = 0
    while True:
        began = time.monotonic()
        answer = await routers.attempt(url, renewal, ttl / 3)
        failures = 0 if answer.ok else failures + 1
        if failures:
            LOG.warning("%s did not renew %s: %s", url, renewal.path, answer.detail)
            url = routers.after(url)
        # After a failure each other router is tried at once, or a few dead ones would use up the lease.
        if failures % len(routers.urls) == 0:
            await asyncio.sleep(began + ttl / 4 - time.monotonic())
