# Streamed books

**Problem.** A bot that polled five contracts for 80 s made 3,456 calls, each of which merged and encoded a whole book. So did each open console, four times a second.

| Option | Outcome |
|---|---|
| The shard pushes each change | Not built. It adds work to the shard's thread at each of 200,000 updates a second, and `own`, fees and halts change a book without any update. |
| Each API thread reads for its own readers | Not built. It does the same work up to four times. |
| One API thread reads each followed book ten times a second, and shares the bytes | Chosen (`BookFeed`). The work is bounded whatever the market does. Each read is confirmed by a leader, so a router that is cut off falls silent. |

On a router with only the first compiler, on two busy cores, the API thread used 16 ms of CPU a second with no reader, 36 ms with five readers of five books, and 227 ms with 1,000 readers, who got 8,490 books a second.
That is 23 µs for each further message. Writes go in turns of at most 16 sockets, 1 ms apart.

**At the peak.** `desk-peak.yaml` ran for 40 s at `3b50714e` on a quiet machine of 32 cores, alternately with no reader and with 1,000. Each reader followed five contracts, drawn by the orders' skew,
and one separate process held them all and only counted the messages. Together they got 13,200 books and 34 MB a second, averaged over their 80 s. Every audit was clean. Times are p99s in ms, without and with the readers.

| Seed | To done | To acknowledgement | To the venue | CPU seconds of the whole run, readers included |
|---|--:|--:|--:|--:|
| 4511 | 91.1 and 89.4 | 9.8 and 8.6 | 17.8 and 14.4 | 961 and 1,106 |
| 4512 | 88.8 and 90.1 | 9.4 and 11.5 | 15.6 and 17.9 | 850 and 1,127 |
| 4513 | 86.4 and 90.6 | 8.6 and 11.1 | 13.4 and 15.2 | 851 and 1,086 |

The time to done stays within the range of the runs with no reader. The acknowledgement was 2 ms slower in two pairs of three, which so few runs cannot tell from noise.

**A wrong guess.** Small socket buffers were meant to keep old books from a slow reader. A test's reader still got 17 old ones, whatever their size, because Vert.x queues 16 messages behind a full channel. A book now waits for the channel itself.
