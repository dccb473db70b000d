# A pick after a freed name can leave sizes and cash wrong

**Found by** a model-run reader of changed checks, who put back a comparison that the tests of the deleted merge had made. **It is open.**

**How it shows.** The desk has forked, and an operator drops a copy that had freed a retired contract's name. A shard that had that copy can then hold the wrong size in that contract, and show the wrong cash for its trader.
In 100 random histories, cut at each of 59 revisions, sizes or cash differed at 194 cuts of 49 histories. `admin copies` and an alert name the contract each time, but they and the manual spoke only of its costs.
The merge of 0.6.0 kept sizes and cash in these histories, except that it dropped and named an adjustment on a name that both copies had freed. Those cases are among the 194.

**Cause.** Freeing a name folds its positions into the traders' lasting totals, and [the rewind](../desk-does-not-fork.md) cannot take them out again. The picked copy's later adjustments are then booked on an empty position.

**What was done.** The alert, `admin copies` and the manual now say that sizes and cash may be wrong too.

## How far it goes

The marked test drops a copy whose only revision frees names. A throwaway program also compared sizes and cash after both picks of the 3,000 forks in `afterAnyForkEveryShardHasThePickedCopy`.
It used the marked test's measure of cash, by which a paid position also differs if one shard has it in a lasting total and the other does not.

| The dropped copy had freed | Picks | Differ today | With the prototype below |
|---|---|---|---|
| Only names that had retired before the fork | 1,070 | 108 | 0 |
| A name that it had also retired | 1,066 | 448 | 0 |
| A name that it then listed again | 845 | 320 | 0 |
| Every retired name, as in the marked test | 5,900 cuts | 194 | 0 |

These histories have adjustments but no fills, and the comparison left out costs.

## Options

| Option | Verdict |
|---|---|
| Refuse a pick that cannot be exact | No pick need be left. Both copies had freed names in 827 of the 3,000 forks, and in 134 both picks differed. |
| Let a freed name stand in both copies | Not built. The picked copy may still list the contract, with other results and adjustments. Ending it there combines two copies' rows, which is the merge again. |
| Book the picked copy's adjustments again from the start | Not built. It might pass these tests, but only because they have no fills. |
| **Keep what a freed name folded away, and let the rewind put it back** | Recommended. A prototype, which kept it in memory only, left no difference. |

The prototype was about 50 lines. When it freed a name, it kept each trader's position, the booked adjustments, and the desk's rows for that name. At a pick, for each name that was freed after the fork, it did this:

1. It took the kept positions out of the lasting totals, valued by the kept results.
2. It put back the positions of the first contract that had the name, and took back their adjustments since the fork.
3. It retired them again if the retirement came before the fork.
4. It gave the rewound desk the kept rows from before the fork.

The first try lacked step 4, and made the marked test worse: 875 cuts differed. `DeskRewind` reads those rows from the picked copy, which has none if it has freed the name too.

## What a fix still needs

The prototype was not committed, because it leaves these open:

- **A bound.** There is no time after which no fork can drop a revision, since a backup of any age can be restored and vouched for. Keep the rows while the desk's history has the revision that freed them, count them in the ledger's bytes, and measure the heap. An older fork still needs the alert.
- **Storage.** The rows belong in `PositionState` and its hash, under a new ledger rule, so that old logs replay as before. A name that was freed before that upgrade still needs the alert.
- **Fills under a name that was listed again.** They belong to a contract that the picked copy never had, and must not join the earlier contract's position. The prototype would mix them, or drop them if the name was freed twice. Add fills to the random histories first.
- **A shard that learned of the freeing from a whole copy.** The prototype dated its rows by the shard's own revision, and this case was not tried.

## Test

`RandomRestoresTest.norDoesItChangeAnySizeOrCash`, which is marked. The tests beside it hold sizes to be exact in every contract whose name was not freed.
