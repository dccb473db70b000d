# Streamed books

**Problem.** A bot that polled five contracts for 80 s made 3,456 calls, each of which merged and encoded a whole book. So did each open console, four times a second.

| Option | Outcome |
|---|---|
| The shard pushes each change | Not built. It adds work to the shard's thread at each of 200,000 updates a second, and `own`, fees and halts change a book without any update. |
| Each API thread reads for its own readers | Not built. It does the same work up to four times. |
| One API thread reads each followed book ten times a second, and shares the bytes | Chosen (`BookFeed`). The work is bounded whatever the market does. Each read is confirmed by a leader, so a router that is cut off falls silent. |

On a router with only the first compiler, on two busy cores, the API thread used 16 ms of CPU a second with no reader, 36 ms with five readers of five books, and 227 ms with 1,000 readers, who got 8,490 books a second.
That is 23 µs for each further message. Writes go in turns of at most 16 sockets, 1 ms apart. What 1,000 readers do to the peak's p99 has not been measured.

**A wrong guess.** Small socket buffers were meant to keep old books from a slow reader. A test's reader still got 17 old ones, whatever their size, because Vert.x queues 16 messages behind a full channel. A book now waits for the channel itself.
