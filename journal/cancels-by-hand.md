# Telling a cancel by hand from a pull and from lost history

**The problem.** A venue says only that "the desk" cancelled a child. In 0.4.0 any such cancel that the log lacked stopped the desk, because a restored log and an
`admin pull` both look like that. So did one click on the venue's own site. A model-run tester showed it on real processes: another trader's order, on another venue, was cancelled.

A wrong "by hand" is the worse mistake, since the desk then trades on after a restore or a pull. So the rule had to be a proof, and stopping stays the default.

| Option | Outcome |
|---|---|
| Never stop for a cancel, and end only its order | Not built. A restore that forgot only cancels, and a pull whose router dies, would go unnoticed. |
| Stop only after several such cancels | Not built. "Cancel all" on the venue's site is several, and a pull of one child is not. |
| By hand if the child was live on this connection | My first idea. It assumes that a pull's logon closes ours, which only an `ordered` venue promises. Elsewhere a pull from beyond a partition would have passed for clicks. |
| The same, if the venue is `ordered` or pushed the report to us | Kept. A venue reports to the newest logon. It works while a router is down, and says nothing about a cancel made while the venue was out of reach. |
| Also if this leader had seen the child live, and every router is in touch now | Built, and it failed its own test. A venue that is cut off for three seconds moves the lead, and the new leader has seen nothing. An outage is just when people use the venue's site. |
| Also if every router has been in touch, without a break, since the child was sent or last listed | Kept. No process restarted, so nothing was restored, and a router that pulled can reach a leader with its own kill. It holds across handovers. |
| The same, and they must stay in touch for another second | Kept. A router that is cut off seems in touch for up to 800 ms. In the simulator, all 72 pulls that began within 400 ms of a cut, by a router that then died, passed for clicks. The API takes a pull that soon only if some shard already had no leader. The order still ends at once, and the desk stops a second later. |

**What still stops the desk.** A cancel by hand while a router is down, or has just come back, if the leader's connection cannot vouch for it either.
That router may have pulled. The log holds the doubt for that second, so [a new leader takes the second look](bugs/d4-pull-passes-for-a-cancel-by-hand.md).

**A child that is made smaller by hand** at first quarantined its venue once it filled, or stopped the desk if its order was older than the last start with no witness.
It now ends only its order. The proof is simpler: no pull reduces a child, and the first list after a start shows every reduction that the log has lost.
The venue must state the size, in a report or a list. A fill whose total is just too small remains a contradiction, since the total may be the wrong figure.

**Tests.** `CancelsByHandTest`, and `CancelByHandTest` on whole routers, which also pulls from beyond a partition. Four tests in `CancelLogTest` staged a forgotten cancel under the
very leader that had sent the child. That is now the case of a cancel by hand, so they first change the leader, as any restore does.
