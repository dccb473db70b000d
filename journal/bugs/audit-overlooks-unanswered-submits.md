# The audit overlooked submits with no outcome

**Found by** a model-run tester, in runs that cut off a zone. The load's record had 1,374 submits with neither an acknowledgement nor a refusal, and the audit passed.

**Cause.** When a repeat is refused while an earlier attempt has no answer, the load stops repeating. It wrote no line for that, so the audit could not tell it from a submit that nobody ever answered, and accepted both.
Any such submit also explained one order that traded without its trader ever hearing of it.

**Fix.** The load writes `inDoubt` when it gives up in that way. A submit with no line at all is `no-outcome`. An order in doubt that reached a venue is `order-untold`, unless its trader heard of it or left within 10 s.
The printed report now counts the submits whose outcome stayed unknown.

**Cost.** The record of an older run lacks those lines, so it can now fail with `no-outcome`.

**Test.** `PromisesTest` has a case of each.
