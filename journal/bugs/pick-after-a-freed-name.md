# A pick after a freed name left sizes and cash wrong

**Found by** a model-run reader of changed checks, who put back a comparison that the tests of the deleted merge had made.

**How it showed.** The desk had forked, and an operator dropped a copy that had freed a retired contract's name. A shard that had that copy could then hold the wrong size in that contract, and show the wrong cash for its trader.
In 100 random histories, cut at each of 59 revisions, sizes or cash differed at 194 cuts of 49 histories.

**Cause.** Freeing a name dropped the positions that had been folded into the traders' lasting totals, so [the rewind](../desk-does-not-fork.md) could not take them out again. The picked copy's later adjustments were then booked on an empty position.

**Fix.** `FreedPositions` keeps what leaves with a name: the positions, the booked adjustments and the desk's rows. At a pick, `PositionRewind` puts back each contract that the dropped copy freed, newest first, and takes it back to the fork like any other.

## How far it went

The first test drops a copy whose only revision frees names. A throwaway program also compared sizes and cash after both picks of the 3,000 forks in `afterAnyForkEveryShardHasThePickedCopy`.
It used that test's measure of cash, by which a paid position also differs if one shard has it in a lasting total and the other does not.

| The dropped copy had freed | Picks | Differed | With a prototype of the fix |
|---|---|---|---|
| Only names that had retired before the fork | 1,070 | 108 | 0 |
| A name that it had also retired | 1,066 | 448 | 0 |
| A name that it then listed again | 845 | 320 | 0 |
| Every retired name, as in that test | 5,900 cuts | 194 | 0 |

These histories have adjustments but no fills, and the comparison left out costs.

## Options

| Option | Verdict |
|---|---|
| Refuse a pick that cannot be exact | No pick need be left. Both copies had freed names in 827 of the 3,000 forks, and in 134 both picks differed. |
| Let a freed name stand in both copies | Not built. The picked copy may still list the contract, with other results and adjustments. Ending it there combines two copies' rows, which is the merge again. |
| Book the picked copy's adjustments again from the start | Not built. It would lose the fills. |
| Put off the fold until history has dropped the freeing revision | Not built. The name can be listed again meanwhile, so the old rows must move aside all the same. And history counts revisions, which bounds no memory. |
| **Keep what a freed name folded away, and let the rewind put it back** | Chosen. The desk's rows must be kept too, since the picked copy has none if it has also freed the name. A prototype without them differed at 875 cuts. |

## The harder cases

- **The bound.** A backup of any age can be restored, so no age is safe. A shard keeps the newest 16 MiB, by an estimate of their heap that has not been measured. A position's older pages of trades are not kept.
- **Storage.** The rows are in `PositionState`, with a hash of their own. They are kept from `LedgerRules.FROM_0_7` on, so earlier logs replay as before.
- **Fills under a name that was listed again.** They are real, but of another market. They keep the name only if the picked copy has freed it too, and lists one of the same symbols under it. Otherwise they move to a name such as `RAIN.dropped-1`, which hashes to the same shard, so an operator can list it and give it a result. Later fills and busts of those orders follow them.
- **A shard that learned of the freeing from a whole copy** knows only between which revisions it came. If the fork lies between them too, the dropped copy's history says how often each name was freed after it.
- **Rows that are gone, or cannot be dated.** That is so beyond the bound, for a name freed before the upgrade, and where history is abridged or has dropped the fork. The shard refuses new orders and reads of positions until `admin reopen --positions-checked`. It refuses all of them, because every answer carries the lasting totals, and the rows that would name the traders are gone. Lifting the kill switch was rejected as the operator's word, since that follows every pick.
- **Which shard doubts.** The lost rows named the shard too. It was first guessed from the picked copy or the name's hash, so an added shard could miss its own loss. Now every shard doubts, unless the name had retired before the fork or is placed by its hash.

`admin copies` no longer names freed contracts before a pick. Most now come back exactly, and only each shard knows what it still keeps.

A contract that the picked copy has also freed ends by that copy's history. If that is abridged, the shard knows no more than any that catches up by a whole copy, and raises the same alert.

## Tests

`RandomRestoresTest.norDoesItChangeAnySizeOrCash` has lost its mark. Its other picks now compare sizes and cash in every contract, through a snapshot and on a shard that had copied the desk whole. `everyFillStaysWithItsContract` adds fills and names that are listed again.
`PositionRewindTest` has the single cases, and `CutOffCopyTest` the fix and the refusal's remedy on whole routers.
