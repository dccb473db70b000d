# The router's own recall hid a person's cancel

**Found by** a model-run tester, on real processes.

**How it showed.** A venue's session dropped, and a person cancelled a child on its site. The market then moved, so the router wanted that child back. After the logon the order placed a new child, with no alert. A late report of the person's cancel did the same with no outage.

**Cause.** A FIX venue words both cancels alike. Any entry of a cancel in the log counted as the explanation, though that cancel had not left, or was refused.

**Fix.** `RefusedCancels` counts the requests that a leader has sent for a child and that were not refused. If this leader made the entry and that count is 0, somebody else was first, and the order ends.

- An answer or a list that overtakes the reply to our cancel waits for it, for at most two round trips.
- A refusal that follows the end's own report still ends the order.
- No entry is made while the venue has no session. An outage moves the lead, and the next leader could not tell whether an inherited cancel had left. A trader's cancel, an expiry and a kill need no such entry, so they are as quick as before.

| Other option | Why not |
|---|---|
| Ask for positive proof, as at Kalshi | Our FIX dialect gives a cancel no id of its own. Every lost report or failover would end the orders that were moving. |
| Compare the end's time with when our cancel left | A venue's clock that steps back would end innocent orders. |

**What is left.** If our cancel or its refusal is lost, or the leader changes between the entry and the reply, nothing shows who was first.

**Cost.** After an outage, a recall leaves a commit and up to 10 ms after the logon. Each venue's gateway remembers the last 10,000 recalled children.

**Tests.** `CancelsByHandTest.aPersonWasFirstIfTheRoutersOwnCancelIsRefused`, and `CancelByHandTest.theOrderEndsThoughTheRouterWantedTheChildBackDuringAnOutage` and the test after it.
