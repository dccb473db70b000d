# A mass cancel seemed to starve new orders

**Found by** a model-run tester of the docs, which admitted it.

**How it showed.** While ten traders cancelled 60,000 orders in batches, another trader, who sent ten orders a second, heard no acknowledgement for 2 to 3 s.

**Cause.** The case, and not the router. One Python thread both sent the probes and started the 200 threads for the cancels, so it sent no probe meanwhile.
In a run that noted each send, the longest gap between acknowledgements was 3.1 s, the longest between sends 2.9 s, and the slowest answer took 0.29 s.

**What was tried.** The front was made to keep at most 512 cancels with the leader, with traders taking turns. The case then gave 0.7 to 1.8 s, which is what led to looking at the sends.

A copy of the case sends the same cancels from a process of its own, with 200 batches in flight from the start, and keeps the bound of 1 s. All 60,000 got 202 in each run. Each figure is one run, with everything on four cores of a crowded machine.

| Build | Longest time with no acknowledgement | Slowest answer |
|---|--:|--:|
| 0.3.0 | 0.3 s | 0.3 s |
| This release | 0.2 s | 0.2 s |
| The same with the window | 0.3 s | 0.2 s |

On three cores, [an independent check](../changed-checks.md#changed-copies-of-the-testers-scripts) saw the copy exceed its bound in two runs of five, each with a change of leader.

**Fix.** None. The window gained nothing, and was dropped.
