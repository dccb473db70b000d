# Stalls between two readings of a clock

**Problem.** Computing takes no time in the simulator, so two readings of a clock in one task agreed unless a send or a write lay between them. On overloaded cores they can be any distance apart.
[A bug of that kind](bugs/given-up-child-was-live.md) appeared on real processes, and no seed could have found it.

**Design.** One seed in ten pauses its venues, its routers or both, again and again, just before they read a clock. A stall lasts 1 to 400 ms. The draws have a random stream of their own, so the other seeds run as before.

Each stall first picks a place in the code, from those at which that process has been seen to read a clock, and then waits for the process to come there. A place is the four innermost calls.
Stalling at a random reading would be simpler, and was not tried: a venue's feed and market makers read the clock far more often than its entry of a child does.
Finding the place at every reading took 9 of 24 sampled stacks, so it is left out between a stall and the next pick.

**What the audit excuses.** A router's stall is a pause like any other. A venue cannot record its own, so the simulator writes `venueStalled`, which at first counted as the venue's `stall` event does. It now excuses a late end or fill only for the stall's own time.
Stalls follow each other closely, so these seeds say little about lateness or price. They do check overfills, repeats, contradictions, and fills that a venue could have prevented. `CampaignTest` therefore runs them on top of its other seeds.

**Results.** These are the first 150 seeds from 91000001 that draw stalls. They made 5,920 stalls of venues in 86 seeds, and 5,840 of routers in 107.

| Venue | Seeds | Failed |
|---|--:|---|
| Reads its clock once for each message | 150 | None |
| Reads it at each use, as in 0.6.0 | The 86 that stall venues | 6. In 91000446, cedar stalled in `Engine.enter`, and "reported it live, with 2 filled, after it had ended with 0". Five filled a child 12 to 301 ms after an expiry that the venue keeps. |

They found nothing in the routers. A change that adds or moves a reading of a clock changes these seeds' runs, so the tests stage the bug instead of naming a seed.

**Not modelled.** The whole process pauses. The simulator runs a task to its end at once, so it cannot run another thread in the middle of one.
