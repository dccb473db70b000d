# A cancel that followed its order was refused as older

**Found by** a model-run tester of [the fix that caused it](held-change-reaches-a-backups-order.md).

**How it showed.** A cancel by OrigClOrdID was refused, and its bid filled. It took a late replacement, a short stall of the leader, or a clock that had been set back.

**Cause.** The cancel's stated time was compared with when the name was saved.

**Fix.** It is compared with when the name was sent. A replay keeps its own older check, and a clock that has stayed behind refuses no cancel.

**Cost.** A held-up cancel is not noticed if older held-up messages reached the router over 250 ms before it.

**Test.** The last three of `HeldChangeTest`, in `api`.
