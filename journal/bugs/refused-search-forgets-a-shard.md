# A venue that refused the search left a shard forgotten

**How it showed.** A restore forgot an added shard, and the venue refused every logon of [the search](../shards.md#a-restore-that-forgets) while it took shard 0's. The desk opened. The shard's children stayed live, and a repeat traded again once its contract was listed anew.

**Cause.** A refusal counted as proof that the shard had never traded there. That let a desk start at a venue which grants only its own sessions.

**Fix.** A refusal proves nothing, so the venue stays awaited.

- If it says that the account has too many sessions, shard 0 leaves for a second, the other shards hold back, and the search uses that session. So a limit on their number hides nothing, and needs no operator.
- Otherwise the file decides. `admin add-shard` refuses to pass a venue's `sessions`, and the file is not in the data folder, so a shard beyond that number never was. It is still asked about, in case the file is an old one.
- With no such word, an alert names both ways on, and the search is repeated, at most 30 s apart. A plain waiver ends it and counts as a possible loss.

| Option | Why not |
|---|---|
| Always wait for a waiver | A desk with no spare session would need an operator after every power cut. |
| Open, and refuse undated orders for a week | The same desk would shut out plain clients after every power cut, and the forgotten children would stay live. |
| Trust `sessions`, and lend nothing | The runbook says to put a venue's new limit there, which may be too low for an added shard. A limit that the desk was not told of would keep it closed. |
| Remember in the log that the venue refused at the last start | The backup remembers that too, though the venue may have granted a session since. |
| Have shard 0 leave a mark at the venue before a shard is added | Lists show only orders, and an order can trade. |

**Cost.** With no session to spare, a start with no witness takes a few seconds more, and shard 0's cancels at that venue wait a second for each loan.
A desk whose venue refuses unknown logons must set `sessions`, once. [An untrue one](../limits-with-no-fix.md) can still hide a shard.

**The first version could search for ever.** In campaign seed 671, four shards had two sessions. Shard 0 lost its own while it was lent, and handed over for want of the venue. Each new leader began the search again, and the desk stayed shut.
A searching leader that the venue refuses for lack of room now keeps the lead, since no other would find room (`aSlowSearchThatWaitsForRoomEnds`).
At a simulated venue 60 ms away, four shards opened after 19 s with three sessions and 22 s with two. With one they took 40 s, which is past the tests' usual wait of 30 s, so that case is not in the test.
We also tried renewing the loan at each answer. It mended no failing seed and broke `aVenueWithNoSessionToSpareIsSearchedOnShard0sOwn`, so it was reverted.

**Tests.** In `AddedShardTest`: `aVenueWithNoSessionToSpareIsSearchedOnShard0sOwn`, `aVenueThatRefusesTheSearchKeepsTheDeskClosedUntilItAnswers` and `aWaiverOfThatVenueLeavesItsOrdersInDoubt`.
`aDeskWithNoSessionToSpareStartsByItself` and `aVenueThatGrantsOnlyTheSessionsInTheFileHoldsUpNoStart` show that ordinary desks need no operator.

**What the fix broke,** found by a second reader. On one borrowed session the eight probes take turns, which at a far venue keeps shard 0 away for over 3 s. Its leader took that for a failed logon and handed over, and the next one began the search again.
With a round trip of 300 ms, the desk was still closed after 180 s and 40 elections. With 120 ms it opened. A probe's answer now counts as a logon of that leader's, and `soDoesOneWhoseVenueIsFarAway` opens at 200 to 500 ms with no handover.
