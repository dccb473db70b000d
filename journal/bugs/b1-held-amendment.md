# A held-up amendment undid a later one

**Found by** a model-run tester of the console.

**How it showed.** A `PATCH` waited in a paused router. The trader amended again elsewhere, to 200 at 0.25, and bought 900 at 0.51 when the router woke.

**Cause.** A change had no age. Its 4 s began when the router read it, and never bound the leader.

**Fix.** Each change is [dated](../dating-changes.md), and the leader compares an amendment with the date of the last one.

**Cost.** An amendment over 3 s old, or one whose order cannot be told, gets 503.

**Test.** `HeldUpRequestsTest`, on real processes, and `LastWordTest`. The simulator holds amendments up too, and checks `last-word-undone`.

**In the console.** Every change carries `Crossvenue-Decided`, the same on each repeat. The page's reading of the cluster's clock moves only as far as a probe proves it wrong, since a slow probe could shift it by a second.
A refusal after an unanswered attempt is shown as a doubt, and an order is repeated through refusals until it is accepted or never entered. `HeldChangeTest` shows these in a browser.
