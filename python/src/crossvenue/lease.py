"""Keeps a lease alive for as long as the program's event loop turns."""

import asyncio
import logging
import time

from .routers import Request, Routers

RETRY_SECONDS = 1
LOG = logging.getLogger("crossvenue")


async def keep_renewing(routers: Routers, renewal: Request, ttl: float) -> None:
    """If one router does not renew it soon, all the others are asked at once. In turn, silent ones would use it up."""

    async def renew_at(url: str) -> bool:
        answer = await routers.attempt(url, renewal, ttl / 2)
        if not answer.ok:
            LOG.warning("%s did not renew %s: %s", url, renewal.path, answer.detail)
        return answer.ok

    async with asyncio.TaskGroup() as attempts:
        while True:
            began, usual = time.monotonic(), routers.current
            first = attempts.create_task(renew_at(usual))
            await asyncio.wait([first], timeout=ttl / 8)
            renewed = first.done() and first.result()
            if not renewed:
                for url in set(routers.urls) - {usual}:
                    attempts.create_task(renew_at(url))
            await asyncio.sleep(began + (ttl / 4 if renewed else min(ttl / 4, RETRY_SECONDS)) - time.monotonic())
