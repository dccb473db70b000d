# Children just after a loss was accepted (open)

**Found by** a model-run checker, once, in the plan `move-archives`.

**How it showed.** A follower answered `vouch --accept-loss` with 202. An open order then sent two children, 134 and 151 ms later, and the desk stopped after 290 ms. The log was whole, they were within their order, and no submit got through.

**Cause.** The leader looks for an accepted loss every 250 ms, in `ArchiveCheck`.

**No fix was tried, and it has no test.** Telling the leader at once would shorten the time. Only an answer that waits for the stop would remove it.
