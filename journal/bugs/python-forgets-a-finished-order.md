# The Python client takes an old finished order for open

**Found by** a model-run reviewer, who showed it on `NewestOrders` alone and not against a cluster.

**How it showed.** A program keeps the state that `submit` returned. That order ends, and then 10,000 others do. `latest` now gives the old open state, and `finished` never returns.
By reading, a `StandingOrder` that was left alone for so long sends nothing for the same terms, so its quote stays missing.

**Cause.** `NewestOrders.is_news` takes any copy of an order that it has dropped for news, and files it as open for good.

**Not fixed.** The client should ask a router about an open copy that it does not know. There is no test yet.
