# A flood was judged by an earlier one's repeats

**Found by** a model-run tester of the replicas.

**How it showed.** 20 s after a flood with repeats, one with none gave 2,086 orders a 410.

**Cause.** The share of overdue repeats fell only with further refusals, and never with time.

**Fix.** It starts from nothing after a second with no refusal, which is also when a flood ends.

**Cost.** A leader that stalls for a second in a flood must see a dozen overdue repeats before it dismisses again.

**Test.** `FirstRefusalsTest`. In the staged case, the second flood had 13,495 refusals and no dismissal.
