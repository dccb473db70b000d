# Attempts to break the fixes of 0.7.0

A model-run tester who wrote none of these fixes tried variations that their tests lack, on `cd03b60f` and `1a0035f7`. They ran on virtual time, with one seed each, unless a row says otherwise. An attempt was kept as a test only where one is named.

## The last day's fixes

Three of them broke. None traded wrongly.

| Fix | Attempt | Result |
|---|---|---|
| The search for a forgotten shard | No session to spare, at a venue 300 ms away | **The desk never opened.** [Fixed](bugs/refused-search-forgets-a-shard.md). |
| | The leader dies at three moments of the search. Two venues both lack a spare session. A far venue has a forgotten shard. | It held. |
| | A venue takes only the desk's own logons, and the file has no `sessions`, as 0.6.0 allowed | A restart opens by itself. **After a power cut the desk waits for an operator,** as the changelog's upgrade steps warn. |
| The filter of dropped ids | Each router's disk is replaced in turn | Repeats were refused, none read as unknown, and a new id entered. |
| A moved contract's kill switch | A bust arrives after the switch has been lifted | It came on again (`AddedShardTest`). |
| The daily loss | All routers return 0 to 4 s before the day begins. One restarts with no way to the venue. All restart after a lift. The limit is edited twice a second while a shard is away. | No breach was invented or missed. |
| A slow FIX link | An engine whose clock is behind is slow to answer once | **A later order was refused.** [Fixed](bugs/steady-delay-passes-for-a-clock.md). |
| | Ten replacements a second, on links of 0.3 to 4 s | None was refused, and a cancel behind them waited at most 0.3 s more. |
| | Stock QuickFIX/J on real processes, with its clock 0.4 to 60 s behind, and four settings. This ran after the fix above. | Orders, a replacement, a second Logon and a mass cancel all worked, with no reject. |
| A blocked wire thread | Two or three are blocked together | **The lead went back and forth.** [Fixed](stalled-or-starved-leader.md#a-blocked-wire-thread). |
| A starved machine | Every router is frozen for 20%, 75% or 80% of each period of 100 or 200 ms, as by a CPU quota | There were no, two and no elections in 15 s. No real container was tried. |
| | Only the leader is frozen, for 30 ms of each 100 | It keeps its shard. That is a known issue, and now a marked test. |
| | Routers share a machine. This was only read. | They are alike unless one takes three quarters of a full machine. That one then calls it ample and the others short, so their shards can move to it needlessly. They would not move back for that reason. |

## Earlier fixes

| Bug | Attempt | Result |
|---|---|---|
| M1 | Six terms end by a partition, a pause, a blocked wire or a lost venue, with an iceberg, slices, a stop, a lease and a submit in hand | No ended leader stayed in memory (`EndedTermsTest`). |
| M4 | A FIX mass cancel is held for 2.5 s while another sender enters an order every 10 ms, on links of 0 to 1,000 ms, also with times in whole seconds | It ended nothing later than 140 ms on links of 0, 300 and 1,000 ms. On links of 30 and 80 ms it reached 170 and 220 ms, which is the known issue of a steady delay under 250 ms. |
| M6 | A child is held up for 15 to 150 ms among 25 queries, with four deadlines and three lags, and a stall at each reading of the venue's clock | No child worked after a final "not found". |
| N3 | 450 short-lived orders alternate with 450 that never expire, with five pairs of life and distance | No child left after its expiry. |
| N5 | A pause of the whole exchange, a handover, and then a pause of trading alone | The order waited in the first pause, and moved within 2 s of the second. |
| N6 | An open or a close is put off just before it is due, with no event | The market neither opened early nor stayed paused. |
| N7 | Groups get 429 with a `Retry-After` that is negative, a word, a date or huge, while an order waits | It filled once groups could be made. A header that cannot be read is ignored: 82 requests in 70 s, against 18 with `Retry-After: 5`. |
| N8 | Buys and sales of YES and NO, amended near the edges of two bands | Every child was on its band's tick. |
| Q4 | An operator's Close, and a Close with shard 0 down, in a browser on real processes | All three closed. |
| Q5 | Three orders enter while the page is offline with the dialog open, and the page returns | The count went from unknown straight to three. |
| Q6 | 28 odd arguments and changes of a standing order, on a real cluster | Each worked or failed at once, and no cancel widened. Seven errors do not name their argument, such as that for an `Order` given in place of its id. |
| Q7 | A trader's kill, the desk's kill and a venue's halt while Close is open | It previewed no fill, and said why nothing traded. |
