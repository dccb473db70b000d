# Settlements that always add up

A read from the start must sum to what stands, and say for which contracts. [It did not](bugs/settlements-lose-half-a-correction.md). Only the last design was built.

| Design | Why not, or why |
|---|---|
| Make the read a statement from the positions | It stores nothing new. But its pages come from different moments, while the cursor is sent before the first row. It would also end the promise that a read with no cursor has the last `retentionDays` of rows. |
| Drop only a prefix of pages, once no row in it is needed | One contract with a result on only some venues would keep every later page for good. |
| Move old rows into lists by contract | It frees the most memory, but needs a second format for rows. |
| Keep any page that has a needed row, and let the others go | Pages keep their format. A contract that lasts keeps only its own pages. **Chosen.** |

`PaidMarkets` has the number of the first row of each contract whose name is taken. A read from the start skips all other rows, and the gaps between pages. A cursor is refused if a gap follows it.

**A name can be freed during a read,** which would then have a payout without its reversal. Failing such reads was the first idea, but a busy desk frees names every minute, and a large broker's read takes seconds. So a freed contract is remembered for an hour, and a read states how many had been freed when it began.

**Coverage cannot go in a header,** since a desk has tens of thousands of contracts. Nor do the rows tell it: a restore can lose a result, and then a contract with no row is due nothing. Extra rows would surprise programs that pay each row, so they come only with `covered=true`.

**Folders of 0.7.0 have already lost rows.** Ending all cursors at the upgrade would send each broker to the old advice. So the upgrade compares a checksum of each contract's rows with its positions, and gives those that differ new rows that only reads from the start see (`Restatements`). A pick that brings a freed name back does the same.

**What is left.** A row does not say which of two contracts with one name it is of. The broker must leave out what it paid for the earlier one.
