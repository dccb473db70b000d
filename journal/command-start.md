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
jars, so the launcher would need somewhere to write it and a way to renew it. It was not built.
