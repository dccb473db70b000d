# The Python client took an old finished order for open

**Found by** a model-run reviewer, who showed it on `NewestOrders` alone and not against a cluster.

**How it showed.** A program keeps the state that `submit` returned. That order ends, and then 10,000 others do. `latest` now gives the old open state, and `finished` never returns.
By reading, a `StandingOrder` that was left alone for so long sends nothing for the same terms, so its quote stays missing.

**Cause.** `NewestOrders.is_news` takes any copy of an order that it has dropped for news, and files it as open for good.

**Options.** Asking a router about each unknown open copy mends `finished`, but `latest` cannot wait for the answer. Keeping every finished id has no bound.

**The fix.** Each outdated copy keeps the newest one alive, so the client knows an order for as long as the program has any copy of it. That leaves a copy that arrives
after the order was freed, as a slow answer can, and one from before the client began. The client asks a router about those. It tells a slow answer from a new order by the time of entry, so new orders cost no call.

A stream had the same fault: once it had told an end ahead of its own messages, 10,000 later ends let it go back. It now remembers an order until its own copy is final.
The four tests of `test_versions.py` failed before the fix.
