# One key's unread pongs ran a router out of memory

**Found by** a model-run tester of 0.7.0, on real processes.

**How it showed.** A broker opened 2,500 streams, sent 4,000 pings on each, and read nothing. A router with a heap of 512 MB halted.

**Cause.** Vert.x queued a pong for every ping. Each socket was allowed about 2,000 of them, and no budget counted them.

**Fix.** `FrameReader` takes the pings before Vert.x sees them, and `FrameWriter` writes the pongs. So they count towards their key's budget and the router's, like any other frame. A waiting buffer now also counts 512 bytes for its objects, since a pong can be two bytes long.

**The same mistake elsewhere.** A client could leave a frame of 64 KiB unfinished on each socket, or one byte at the end of a read of that size, and the decoder kept it all. A stream's client has nothing to say but control frames. So a frame may now have 1 KiB, and the decoder gets each read in pieces of that size.

**Not chosen.** RFC 6455 allows answering only the last ping. That needs no budget, but a client that never reads would then keep its place, and some clients count their pongs.

**Cost.** One copy of what a stream's client sends.

**Tests.** `OrderWebSocketTest.pongsThatWaitCountTowardsTheirKeysBudget` and `aClientsLargeFrameIsRefusedBeforeItIsKept`.
