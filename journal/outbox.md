# The rival: a PostgreSQL outbox

## The problem

A rate means little without what a desk would otherwise build, and a slow rival would flatter us. So `rival/` is QuickFIX/J on a PostgreSQL outbox, as fast as we could make it
while it is as durable as Crossvenue. A commit waits for the primary's disk and for one of two standbys'. A child leaves only after its row has committed, and a trader hears "done" only after the fills have.

## The design

- All that has queued commits in one statement, with an array for each column. A batch has no set size and waits for no timer: it is whatever came during the last commit.
- Rows are only inserted. A child's fill is a row of its own, and no outbox row is updated or deleted.
- The router sends children from memory after the commit. Nothing polls the outbox.
- No checkpoint or vacuum falls in a run, and QuickFIX/J has no dictionary, store or log.

[The benchmarks' page](../docs/benchmarks.md#against-an-outbox) lists what it leaves undone, all of which favours it.

## How many connections

The first design had four, so that a write need not wait for another's commit. Times are p50 / p99 to done in ms, one pair for each run, and every run was clean.
The runs alternated, with a ramp of 15 or 20 s and 30 timed seconds. The four cores were of a crowded machine. The eight were a slower machine's, which ran nothing else.

| Connections | 8,000 a second, 4 cores | 13,000, 4 cores | 15,000, 8 cores |
|---|---|---|---|
| Four (`c728f146`) | 17 / 64, 16 / 42, 21 / 52 | 28 / 77, 20 / 54 | 19 / 288, 20 / 297 |
| **Two** | 6.9 / 30, 13 / 41, 13 / 40 | 14 / 47 | 17 / 288, 15 / 249 |
| One (`41c00c25`) | 11 / 40, 8.5 / 31, 8.2 / 32 | 12 / 46, 9.6 / 37 | 1,770 / 4,321, 294 / 1,615 |

Fewer connections make fewer statements, syncs and messages to standbys for the same rows. One won on four cores, and was made the default. That was wrong: on the slower machine it
fell behind, probably because one server process does all of its work. Two had a lower median than four in every round, and never fell behind, so two it is.

Twelve cores and higher rates were not measured, and there four may win again. `OUTBOX_CONNECTIONS=4 rival/compare` runs it.

## Against Crossvenue, on a busy machine
`SEED=95100 RAMP_SEC=40 rival/compare 10000` at `34953360`, on 12 cores, while the test suite ran on the other 20 and shared the disk. So the times only rank the two.

| p50 / p99 to done, ms | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| Crossvenue | 26 / 83 | 22 / 54 | 39 / 263, with refusals |
| The outbox | 11 / 54 | 9.5 / 51 | 8.2 / 47 |

The outbox was ahead in every round. On a quieter machine at `0ff7ed3f`, against four connections, the p99s were level: 18 to 24 ms against 21 to 28.
