# A lab that does not hide the routers

The load and the venues cost 590 µs of CPU a parent, so at 20,000 parents a second they alone would fill 12 cores. The
load's one thread also stalled for up to 157 ms on a dead router's 600 connections. Killing a mere follower showed gaps
of 73 and 129 ms in acknowledgements, and the routers were blamed.

Each figure below is one run, on four cores of a machine that other work kept busy.

## The load

| option | outcome |
|---|---|
| Vert.x's client, one client object for each trader, a JVM for each 2,000 orders a second | 229 to 356 µs a parent, at 1,500 to 4,000 a second. |
| Hand-cut HTTP and WebSocket frames, with fields found by searching the text | 63 to 105 µs in a prototype. It had no TLS and read no corrections, and would break silently if the JSON's order changed. |
| Netty's codecs and Jackson's streaming parser, in one JVM | 93 µs at 20,000 a second, against a stand-in router that answers at once; 30 of them are the kernel's. Against one real router at 1,500 a second, 195 µs. |

The third is in use. The floors are divided by home router, one thread each. Any other split would put some of the dead
router's traders on every thread, and would multiply the rate at which idle traders move, which is bounded for each floor.
The price is that a dead router's traders still share one thread, and that each floor probes every router.

Sharing one TLS context would have let traders resume each other's sessions, which spares routers the very handshakes
that a storm is made of. So HTTP connections resume none. Their arithmetic runs on a pool, off the traders' threads.

After a power cut, writing a ping proves nothing, since the write succeeds. A stream now has to answer it. FIX sessions
had a heartbeat of 30 s, so they could stay dead for longer than orders have to end; it is now 5 s.

## The venues

One venue took 4,800 immediate children a second, its share of 20,000 parents, with three feed subscribers. Cores are
for its engine and its feed. The last column is for six such venues.

| children arrive | record written | feed | engine | feed | µs a parent |
|---|---|---|--:|--:|--:|
| one at a time | for each report | each turn | 0.44 | 0.33 | 231 |
| one at a time | each turn | each turn | 0.45 | 0.33 | 234 |
| one at a time | each turn | every 2 ms | 0.39 | 0.05 | 132 |
| seven together | for each report | each turn | 0.18 | 0.07 | 75 |
| seven together | each turn | each turn | 0.16 | 0.07 | 69 |
| seven together | each turn | every 2 ms | 0.20 | 0.05 | 75 |

We expected the record's writes to matter, and they hardly do. The kernel takes 60% of the engine's time, most of it in
sleeping and waking, and no Java method has over 4%. So a venue's cost follows how the router batches its children.
Pacing the feed changes what routers see, so it is a setting, `feedEveryMs`, and is off by default.

Queueing the record's write ahead of the socket's is not enough to keep the record first: a report can join bytes whose
write is already queued. Reports therefore wait in the recorder, and reach the connection only after the write.

## Cutting one link

A proxy for each pair of routers would have needed no hook in the router, but would sit in every timed commit. Routers
also learn each other's addresses from their handshakes, and would dial around it. So `cut` extends the `isolate` hook.
