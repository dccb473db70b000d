# A change of leader triggered a stop whose price never came

**Found by** a model-run tester.

**How it showed.** Other firms bid 100 at 0.50, a colleague joined them with 100, and the leader changed before the feed showed that. A sell stop at 0.45 triggered. So did one beside a colleague's bid that had just left, with no other bid at all. 19 handovers beside 18 busy contracts gave seven.

**Cause.** Only the leader that changed a child had the claims that say what a feed has yet to show. Its successor took the books and the ledger at face value.

**Fix.** [One market](../one-market.md). A book in which an earlier leader had a child has no sure price until its feed has passed the term's start. A pending, cancelling or shrinking child is inherited with its claim.

**Cost.** After a takeover, such a book holds a stop back for a logon and the feed's lag.

**Test.** `OneMarketTest`: the three that begin with `aNewLeader` or `norForOne`. The campaign's `STOPS_THROUGH_TAKEOVERS`.
