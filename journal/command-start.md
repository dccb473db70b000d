# The slowest door

`crossvenue calls` ran on `order-path.yaml` with 2,000 book updates a second. The routers, the venues and the client shared four cores
of a crowded machine. Each figure is the range of the calls' medians in one run, in milliseconds.

| | Empty desk | 100,000 orders resting |
|---|--:|--:|
| FIX: submit, amend, cancel | 1.7 to 1.9 | 1.6 to 1.7 |
| HTTP: those, list, book, quote | 2.3 to 4.4 | 1.3 to 2.9 |
| The command line, before | 1,500 to 1,720 | |
| The command line, now, two tries of each | 760 to 830 | 830 to 880 |

The empty desk was timed first, on colder JVMs. A full desk showed no cost. The gap was the command's own start:

- The JVM waited 300 ms at exit for the HTTP client's thread, which is now interrupted first.
- picocli read every command's options, for about 250 ms. It now reads only the named command's.
- The optimising compiler cost 200 ms, and a second of CPU. `jvm/client.options` turns it off.

A class-data archive took `book` from 1.42 to 0.92 s before the first two changes. It is 16 MB, takes 3 s to make and fits one build's
jars, so the launcher would need somewhere to write it and a way to renew it. It was not built then.

## The archive after all

Routers later got an archive, and with it a place to write one. These are medians of seven runs of `book`, on four crowded cores beside a small cluster, so each row is good to about 50 ms.

| | ms |
|---|--:|
| As it was | 620 |
| The routers' archive, without the launcher's 50 ms | 390, from 570 |
| An archive of what the first command loaded, with its checksum checked at each start | 470 |
| The same, synced once and not checked | 340 |

A trader's machine has no router to make the routers' archive, and checking that it fits takes a JVM. So a command has its own, whose name is a checksum of the listing of the jars and of `java`.
Only a command that got an answer leaves one, so that it holds the classes of HTTP and of TLS.

TLS's set-up, Jackson's and picocli's took 70 to 110 ms each, one after another, and now start together. In a later and slower pair, that took 540 and 550 ms to 450.

`crossvenue calls scenarios/order-path.yaml --out runs/calls` gave this at `41c00c25`, in one run on a machine of 8 cores that ran nothing else. Times are p50 / p99 in ms, and each command ran five times.

| Desk | Door | Submit | Amend | Cancel | List | Book | Quote |
|---|---|--:|--:|--:|--:|--:|--:|
| Empty | HTTP | 2.3 / 4.1 | 1.9 / 3.4 | 1.5 / 2.9 | 2.5 / 4.3 | 1.2 / 2.9 | 1.6 / 2.6 |
| | FIX | 1.1 / 1.6 | 1.0 / 1.5 | 1.1 / 1.6 | | | |
| | Command | 288 / 296 | 299 / 356 | 303 / 335 | 319 / 330 | 314 / 328 | 286 / 315 |
| 100,000 resting | HTTP | 3.2 / 4.6 | 2.7 / 4.1 | 2.3 / 3.8 | 4.1 / 6.5 | 1.8 / 2.9 | 2.2 / 3.9 |
| | FIX | 1.9 / 2.9 | 1.7 / 2.6 | 1.8 / 2.7 | | | |
| | Command | 483 / 510 | 512 / 559 | 495 / 535 | 511 / 539 | 521 / 537 | 491 / 499 |

The second half is slower by 1.4 to 1.8 times, a JVM's start included, so the host had probably slowed. The next run there, of `c728f146` with nothing resting, had the second half's times over FIX,
and its commands took 700 to 1,200 ms. On another machine a full desk cost nothing: commands took 310 to 348 ms on the empty one and 315 to 359 on the full, and sockets were faster on the full.

The command line is still the slowest door by far, and what remains is a JVM's start.
