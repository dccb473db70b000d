# For ten seconds, a new leader cancelled too late on a far venue

**Found by** a model-run tester of venue sessions and cancels. On a quiet venue 300 ms away that keeps no expiries, a `gtd` child filled 55 ms after its expiry, 8 s after a change of leader. The first such order of a fresh cluster also outlived its expiry.

**Cause.** The [cancel's head start](far-venues-cancel-comes-late.md) came from the usual round trip, which is a guess of 50 ms until four trips have been timed. One resting child gives a trip every 3 s.

**Fix.** The head start allows at least for the quickest reply so far. A page of a list counts, since it may be all that a new leader asks for.

**Cost.** If a leader's first replies are all slow, children come back early until a quicker one comes. A model-run tester saw `gtd` orders with 0.6 s to live get no child at such a venue for about 8 s, in three runs of three. Before its first timed reply, a few round trips after its logon, it still takes the venue for near.

**Test.** `FarVenueTest.aLeadersFirstReplyIsEnoughToCancelInTime`.
