# The outside check in CI

## The problem

The outside check was run by hand before a release, and never against a cluster in CI. As it stood it could not be, since ten of its promises hold a limit on time,
such as that trading never stops for 5 s. A busy machine breaks those with no bug.

## Options

| Option | Why not, or what it costs |
|---|---|
| Delete the module | It is the only checker in Java that shares no code with the router. |
| Multiply its limits | A limit that no machine breaks checks nothing, and the run would have to last that much longer. |
| Ignore those ten promises | Six of them also have exact parts, such as that nothing is acknowledged without a majority. |
| **Mark each timed expectation, and leave those out with `--untimed`** | `KEEPS_TRADING`, `EXPIRY_HOLDS`, `LEASE` and `OWN_SIZE` are `untested` in CI, as is how soon a cancel of all stops orders. The check by hand still judges them. |
| A shell script around `up` | It needs `jq`, and its own ways to wait for a leader. `TestCluster` has those. |

The module stays off the tests' class path, and runs as its own process.

## What else depended on time

- The client traded for a fixed time, which faults on a slow machine could outlast. It now stops when `--stop-file` appears.
- It gave its streams and FIX sessions 8 s to hear the last states. It now waits until they have, for two minutes at most.
- Each fault lasts until the venues have made 20 more fills. That also stands in for `KEEPS_TRADING`.

One wait is still a time. The client cannot know that a venue will bust a fill, so the test turns busts off before the last 20 fills.
A bust comes within 0.6 s there, and the client then drains for over 8 s.

## The first run

On crowded cores it took 154 s, with 932 orders, 6,010 HTTP calls, 4,048 FIX messages and 1,053 children. The other 46 promises held.
