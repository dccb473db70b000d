# A storm of TLS handshakes

## The problem

When a router comes back, all of its traders dial it at once, and its JVM is cold. On separate 4-core machines at the peak, a
4 s power cut of all three took 92 to 96 s to get over, against 26 s without TLS. Handshakes were 87 to 92% of the API threads'
samples. Those threads also answer `/v1/ready`, so traders probably took the router for dead, moved, and made more handshakes.
`admin pull` failed with "cannot connect".

## Options

From prototypes at `e997dd0`, on one busy machine: a router with two cores and 600 traders, killed for 4 s. Each figure is a run.

| Option | Seconds from the kill to normal |
|---|--:|
| The JDK's TLS, on the API thread | 61, 57 |
| The same, with a thread of its own for each port's handshakes | over 67 |
| The same, accepting 60 connections a second | over 67; clients timed out in the backlog |
| Session tickets | Not run. They were on already, save a server little, and die with its process. |
| **BoringSSL** | 37, 26 |
| No TLS | 23 |

A handshake cost the JDK's server 4.6 ms cold and 2.4 warm, and BoringSSL 1.9 and 0.9. The cold JDK also kept the compiler busy
for 7.6 ms more on each. Netty's build against the system's OpenSSL needs `libapr`, so the static BoringSSL was taken.

## Bounding them

Cheaper handshakes still come before orders if a loop takes them as it reads them. A rate was tried above, and wastes an idle
thread. Instead each loop answers one hello and then looks at its sockets. That costs nothing when there are no orders, and gives
orders most of the thread when there are.

The newest hello goes first. Nothing tells an operator from a trader before the handshake, and a first-come queue would make
everyone wait for the whole storm, and then answer those who had given up.

Vert.x no longer knows of TLS. One handler puts it on every port, so HTTP and FIX share their settings. Left to choose
BoringSSL itself, Vert.x would have enabled every cipher suite in the library.

## Measured

2,000 hellos at once, to one router with two API threads, on four cores of a busy machine. The figures are for its first storm and
its second, in one run of each version.

| | `01e0dd2` | Now |
|---|--:|--:|
| All answered, s | 5.6, 4.9 | 0.5, 0.2 |
| Worst `/v1/ready` on an open connection, ms | 5,253, 4,243 | 21, 13 |
| Worst on a new connection, ms | 5,645, 4,876 | 404, 69 |

In the prototypes' scenario, one run was normal between 15 and 20 s after the kill, with the other changes of this release. Answering hellos
was 12% of the API thread in its first 20 s. Three routers, six venues and the load on the same four cores were not normal 35 s after a
kill of all: the compilers and the load's own handshakes took much of the machine.

## Traps

- With the library on the class path, Netty picks it in every process, which would have sped up the load too. Every context names its
  provider, and the load does not ask for BoringSSL.
- Netty chooses one folder to unpack libraries in, once. So a router tries the temporary folder before Netty does.
- BoringSSL reports any bad certificate in the same words. The reason is in the exception's cause.
