# Dating changes

**Problem.** A change had no age. One that waited in a paused router or a cut link was saved whenever it came, over later ones. Clients of 0.3.0 send no time, so the router has to find one.

## What was weighed

None of the losers was built. They fell to counter-examples.

| Option | Why not |
|---|---|
| Date a request when it is read | A router that wakes reads it as new. |
| One date, the earliest at which it can have come, with a final refusal if a change dated 100 ms later is saved | A last word that is sent to a router late in its pause gets a final refusal. With two paused routers, a saved change that is dated too early protects nothing. A change 20 ms later overtakes nothing. |
| Always the loop's last tick | A quoter who amends back to back over two connections is refused whenever both fall in one tick. |
| The log's position in place of a clock | A front hears of it ten times a second, so the same quoter is refused. |
| A span, and an order within each connection | Chosen. |

## The design

- A `ChangeDate` is the span in which the request reached the machine, with its connection and its place there. A connection's own changes need no clock.
- `ReadClock` ticks every 20 ms, and dates what is read after a gap of 60 ms from before the gap.
- On Linux, `TCP_INFO` says when a socket last got data, even while its process is stopped or has not accepted it. That makes the span a point for the last request of a read. Without it, every stall
  of a crowded machine would cost sequential clients a 503. FIX does not use it: its sessions are long, and ordered by their place.
- `LastWord` has three answers. Surely overtaken is 409. Perhaps overtaken is 503, since it may have been the last word. A kill is saved in doubt.
- The cluster's time is a majority's, so two routers that hear the same clocks agree to within the network's delay, whatever their own clocks say. The 150 ms of tolerance is only for the final refusal.
- A saved date that lies in the future is ignored. Otherwise clocks that were set back would refuse every resume until they caught up.
- A 409 spends the `amendId` in the log, since a client's repeat would have a new date.

## Costs and what is left

- An amended order and each revision of the desk store about 25 more bytes. Each read of an HTTP socket makes one more system call. Their effect on latency was not measured.
- A submit or an edit that takes over 3 s to reach its leader gets 503, where it had 4 s.
- A placement has no stored date. Its version is its proposer's wall clock, which stands in for one once a command is 250 ms old.
- A request that waits in a proxy, or a client's own repeat, is new unless it has `Crossvenue-Decided`.

## What was seen

On three real routers with TLS, 1,500 amendments sent back to back over all of them were all taken. An amendment in a paused router got 409 when the later one came 200 ms after it, and 503 at 0 and 30 ms.
A last word that was sent to the paused router was taken. In one run of `failover.yaml` with everything on four crowded cores, every promise held, and 76 answers among 40,589 orders said "held up".

`QuoterThroughFailoverTest` amends back to back over all three routers through `failover.yaml`, with clocks 100 ms apart, and fails at any final refusal. With `-Dpeak` it runs under the scenario's full load.
