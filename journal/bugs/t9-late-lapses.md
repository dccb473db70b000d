# A dead bot's lease lapsed seconds late, and it got new children

**Found by** the promise check.

**How it showed.** On routers that kept stalling, a bid left its venue 2.7 s late. After a power cut, a child left for a bot that had been silent for 33 s.

**Cause.** Every stall was forgiven, beyond a quarter of the lease. A new leader took each lease for freshly renewed.

**Fix.** Only the longest stall since a renewal is forgiven. An order that is older than its lease sends no child unless that lease is known to have been renewed within its length, by the real time.
A new leader knows no renewal, so it goes by the log's clock. That is moved on every half length of a lease of 20 s or more, so that a short failover holds nothing under those.
A second tester broke the hold twice. A leader moved that clock on while a lease was in doubt, and ignored a renewal in its first 500 ms. Both are mended, and a held order now keeps its child and shows `awaits-renewal`.
A final refusal or a statement also moved that clock, so a second leader could lift the hold. Leases no longer use it: a leader logs every other renewal of a long lease, and the next one goes by that.
Asking every front how far it has read was not built, since a frozen one would never answer.

**Cost.** After a failover, older orders under a lease of under 20 s send nothing until its next renewal. A bot that gets no renewal through in two long stalls in a row can lose its lease.

**Test.** `StallingRoutersTest.aDeadBotsOrderGoesWithinASecondAndOneStallOfItsLapse` and `LeaseTest.afterAnOutageThatOutlastsALeaseItsOrdersWaitForARenewal`, and `neitherFurtherLeadersNorALateSubmitPassForARenewal`.
