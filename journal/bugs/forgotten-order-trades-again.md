# The repeat of a forgotten order traded again

**Found by** a model-run tester with load, faults and a checker. After a restore, an operator lifted the kill switch, and clients that were still repeating submits
with no `enterBy` got new orders: 200 filled of 100. A repeat whose `enterBy` was over 10 minutes after the loss got 410, although it had traded. An accepted loss of the archives did the same.

**Cause.** Only the venues remembered those orders, by ids that said nothing of the submits that made them.

**Fix.** An order's id ends with a tag, 41 bits of a hash of its key. Each page of a list that shows forgotten children logs their orders' tags, and the leader refuses a submit with such a tag.
The desk is closed until the lists are in, so no repeat gets there first. A loss of the archives now closes the shard too, and has the venues list from the start of retention.

**Options.**

- *The tag in the child's id only.* Every tool that finds a child's order cuts the id at its hyphen, users' tools included. With the tag in the order's id, that still works, and adapters see only a longer text.
- *Keep the cluster's whole identity in the id.* An order's 100th child then had 33 characters, and the audit, which allows 32, failed seeds 74 and 131. Now 32 are enough for any child: past ten million, its place is in base 36.
- *Switch the form by the ledger's marker.* It worked, but 29 FIX tests spell out ids. A flag in the logged submit does the same job.
- *Rebuild the order from the lists, and answer 200.* A list has neither terms nor prices.
- *Refuse every submit with no `enterBy` after a loss.* That breaks every plain client, and there is no time at which it could safely end.
- *Read the whole list, however long.* A week at the desk's peak is over a million pages. After 250,000 forgotten children, the list begins again halfway to the present, so the work grows with the logarithm and the newest are named.

**Cost.** An order's id is 4 characters longer, and names its cluster by 4 and not 8. Each submit costs an MD5 on each ledger. A shard keeps up to 4 MB of tags for `retentionDays` after a loss, and its hash of the state reads them each second.
The wait after a large loss is longer, since lists used to end after 10,000 forgotten children. Once a shard holds 250,000 tags, one new id in 11 million is refused. A venue that guesses a trader's name and id can confirm its guess.

**What stays, and why.** Nothing outside the lost log knows the key of an order at a venue that cannot list, or of one from an earlier release. Those, and the oldest past the bound, can trade again.
They never get 410: the ledger notes that some order may be unnamed, and late submits then get 504 for half of `retentionDays`, which is as far ahead as an `enterBy` can be.

The argument, case by case. In one history a submit traded and was forgotten, and it now comes again. In the other, a different submit traded and was forgotten, and this one is new. The disks and the request are the same, so only a venue can tell them apart.

| Case | What the venue can tell | Verdict |
|---|---|---|
| It is away, and was waived | Nothing. | No fix. Without the waiver nothing trades. |
| 0.3.0 or earlier took the order | Ids that are the same in both histories. | No fix. |
| It cannot list, and was waived | The state of a child whose id is given. That id has the order's number, which starts from the microsecond at which a forgotten term began, so it cannot be guessed. | No fix with these ids. |
| Past 250,000 forgotten children | The tag, if the whole list is read. | A bound, not a proof. Lifting it needs the tags on disk, and keeps the desk closed for up to a million pages. |

Ids that follow from the key alone would let a leader ask a venue that cannot list. They were not built. An id must also be new after a restore and after retention, which is what the number is for, and it must begin with its order's id.
Every submit would also wait for a query to each such venue, for a week after each start with no witness.

Refusing every submit that might be a repeat is safe in all four cases, but a new submit looks the same, so that is stopping for `retentionDays`. An operator can choose it by withholding the waiver, or by leaving the kill switch on.

**What that argument missed.** It takes the request to be the same in both histories, but many say when they were decided. A FIX engine is told to send its unanswered orders again with PossResend, and an hour-old one then entered, whatever its TransactTime.
While an order may be unnamed, a submit that is dated before the loss now gets the same 504 as a named one (`EntryDeadline.requireNoLostRepeat`). The cost is that, after a waiver, such a submit is refused even if it never traded.
So the table holds only for a repeat with no date: plain HTTP, or a PossResend with a new TransactTime.

**Past the bound, the shard now fails closed.** In the other rows a loss may not have happened at all, or an operator chose the risk. Here the shard knows that orders are unnamed, and nobody chose that.
The ledger notes when a list skipped ahead or tags were dropped (`overflowMicros`). For `retentionDays` after that, a submit enters only if its sender says that it is new: it has a `Crossvenue-Decided` after the loss, or is a FIX order that is not marked as resent.
Any other gets 504, with a text that says what to add. The cost falls on plain HTTP clients of that shard, which must add the header, and on resent FIX orders that never entered.

| Option | Verdict |
|---|---|
| Keep every tag, on disk or in a Bloom filter | Not built. It bounds the memory, but not the wait: an hour at the peak is millions of children, which venues list 200 at a time while the desk stays closed. |
| Refuse undated submits whenever an order may be unnamed | Not built. With a venue that cannot list, plain clients would be shut out for a week after every first start. |
| Refuse them only past the bound | Chosen. |

**That was too narrow,** as a reviewer showed. If another venue or a vouch has shown a loss, a waived venue very likely holds forgotten orders too, and their undated repeats still traded.
The rule now covers the kind: a shard asks for a date whenever it knows of a loss within `retentionDays` and some order may be unnamed. That includes the bound, so `overflowMicros` and its stored field are deleted.
A shard that reopens with a venue waived also declares the loss if another shard has shown one. A start that shows no loss still shuts out nobody. The rule errs towards refusing: a waiver in the week after an unrelated loss also asks for dates.

A repeat that claims a new date, such as a command that is run again with the same id, was taken at its word [until 0.7.1](newly-dated-repeat-trades-twice.md).

**Tests.** `LostHistoryTest`, `ForgottenOrdersTest`, and `VenueAwayAtStartTest.noOrderThatAWaivedVenueMayHoldIsDenied`. `afterAWaiverTheRepeatOfAForgottenOrderThatNoVenueNamesIsANewOrder` there shows the limit.

On real processes, the check's restore plan with seed 2 then broke no promise in 5,385 orders. One forgotten order was entered again, and the two filled no more than its size together.
An earlier run on cores that three clusters shared stopped at its readiness check, during an election.
