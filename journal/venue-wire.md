# What the venues cost a leader

Four costs grew with the book or the rate. Figures are from four cores of a crowded machine, so they are counts and CPU, not tails.

## After a logon

A new connection may have missed reports, so every child used to be asked about. With 100,000 resting, that is 100,000
queries and timers, and over five seconds of six venues' whole message limits. A lost session set 100,000 more timers in one turn.

| Option | Messages to the venues | Why not |
|---|--:|---|
| Ask about each | 100,000 | Early queries for `ioc` orders stop while the limit is low, and a cancel can wait behind a full turn. |
| Trust the ledger, and leave it to the slow sweep | 0 | At five a second for each venue, a fill made during the takeover stays unknown for up to an hour. |
| Take the list as the answer | 500 | A list has no fills. A child that is missing may only be younger than the status store, so rule 4 forbids freeing it. |
| **The list only spares queries** | 500, and one for each child that changed or is missing | |

A page counts only if it holds as of the logon or later. A list that stalls for half a second is not waited for. The queries that
remain get a quarter of a turn and an eighth of the unanswered window. Quiet children are on linked lists that are spliced in one step, so
a logon or a lost session costs only the children that have something outstanding. The table is arithmetic. In one real run of `standing-failover.yaml`, with three takeovers
of up to 91,000 open orders, the two venues looked at never had more than 462 queries in 2 s.

Every later list is compared too, which finds a lost fill of a resting child within one list, however large the book.

## The check for lost history

It rested 250 ms for each page, so it read 770 children a second and fell behind for good past about 3,000 parents a second. Its first
long list, 10 s in, ran cold and held orders up by 200 ms. Only open children come back in every list, so only they now earn a rest. A list
starts after 400 children, at most once a second, and pages come three times as fast as children are sent. `ListPaceTest` models it up to 60,000 a second.

## FIX

One fill report of 284 bytes, with the routers' compiler flags, in nanoseconds of CPU. The ranges are repeated runs.

| | Write | Allocated | Frame, parse and read | Allocated |
|---|--:|--:|--:|--:|
| Through strings and a `StringBuilder` | 1,700 to 3,000 | 304 B | 1,100 to 2,700 | 952 B |
| Straight to and from bytes | 630 to 720 | 0 | 1,400 | 208 B |
| **And scans by word, with a table of where tags start** | 440 to 580 | 0 | 800 to 960 | 200 B |

Dropping the strings alone gained nothing certain in reading. The time was in going over each byte twice and searching for each tag.

A child's reports of one read become one command. The first idea was to join them in the adapter. That hides a contradiction: for a child
that the ledger holds as lost, "working" halts the venue, and "cancelled" alone does not. So the gateway joins them, only for a child that
it knows to be live, and only while each report adds exactly its own fills. `JoinedReportsTest` compares 3,000 stories, many of them false, with one report at a time.

## Feeds

Each venue sends a packet at least every millisecond, and each woke every replica. A follower now leaves them in the socket, and reads
all its feeds together every 10 ms. A turn reads at most 64 KiB of a socket, so after a large read it goes on without a rest. A router with several shards later got [one connection for all](shared-feeds.md).

With 200,000 updates and 30 orders a second, a follower's shard thread went from 0.24 and 0.25 of a core to 0.15 and 0.15 (one run each).

The leader could rest too. On `desk-peak` on one machine of 8 cores, reading every 3 ms took its thread only from 0.80 to 0.77 of a core. The p99
was 64 ms both ways, and the share filled fell from 92.0% to 90.7% (one run each). So a leader reads each packet as it comes.
