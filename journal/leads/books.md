# Leads on the books

| Lead | Outcome |
|---|---|
| Over 100 replaced results change past days | [Fixed](../bugs/four-edges-of-the-books.md). Run. |
| `--book` takes a repaired purchase and sale for a transfer | [Fixed](../bugs/four-edges-of-the-books.md). Run. |
| An undo is refused at 200,000 adjustments | [Fixed](../bugs/four-edges-of-the-books.md). Run. |
| `positions` prints `1.2E7` | [Fixed](../bugs/four-edges-of-the-books.md). Run. |
| `--book` books a lost fill that has been busted | [Fixed](../bugs/w1-booking-on-absence.md). Run. |
| A restored shard 0 retires a contract on its old result | Already fixed where a shard has the correction, and now [fixed](../bugs/w13-repair-and-freed-names.md) where only a router has. Run. |
| A switch went on and off in the lost revisions | Already fixed, by `DeskRepair.restoreMissedKills`. Its test was run. |
| A venue's result that goes 1, 0, 1 stays at 0 | [Already fixed](../bugs/w16-result-put-back.md). Its test was run. |
| A new price or a bust of a long-sold purchase | Already fixed, by `RecentTrades`. Read. |
| A span whose orders were removed is exported as whole | [Already fixed](../bugs/w14-export-past-retention.md). Not checked again. |
| `adjust --carried` changes past rows | [Already fixed](../bugs/carried-size-changes-past-days.md). Not checked again. |
| Times that a spreadsheet has rounded | Already fixed: the manual says that they are refused. Not checked again. |
| `MarkPrice` counts a venue that is quarantined or off | Already fixed, by `Liquidity.isMarket`. Read. |
| `admin retire` while the shard lacks an adjustment | Already fixed: unpaid size does not retire. Read. |
| `--book` stops at a 409 with no report | Already fixed: the report comes first, and booked or undone fills are not sent again. Read. |
| A result, a change of symbol and `unresolve` get round the check | No fault. A contract with a result takes no new symbol, and without one its positions count again. Read. |
| A lost `--opposite-on` books the wrong sign | No fault in `--book`, which agrees with the venue under the desk's listing. The restore lost the edit, and no record has it. The manual now says to repeat it first. Read. |
| `Closable.byVenue` omits strays | True. It takes a false settlement by hand, or a venue that contradicts a child's end, which [the promises assume away](../../docs/promises.md#what-is-assumed). Left as it is. Read. |
| `StateHash` omits revoked keys | True. It hashes the valid keys and the desk's version, so only a fault in that one list would go unnoticed. Left as it is. Read. |
| A refused `retire` closes its contract briefly | No fault. It is checked first, so that takes an order between the two checks, and it is then reopened. Read. |
| `averageCost` is 1.00 with one leg of a hedge paid | No fault in the sums: the payout is a trade of the net position, and the profits add up. Read. |
| A retired contract cannot be resolved | No fault. An adjustment at the payout takes its size out. Read. |
| A new venue turns a resolved contract back to `closed` | True, if it names no symbols. It takes no orders either way, and `admin resolve` ends it. Left as it is. Read. |
| A lost fill that was busted keeps `reconcile` at exit 1 | No fault. The desk's export does lack both lines. Read. |
| A lost fill that is dated under ten minutes ahead passes `reconcile` | No fault. It is after the span that the report states, and a later run finds it. Read. |
| An unused amendment id is refused after 10,000 irregular ones | [A limit of bounded memory](../bugs/unused-amend-id-refused.md). Not tried. |
| A flooded shard answers 410 for the undated repeat of a removed order | [It cannot be told from a new order](../bugs/flood-denies-a-removed-order.md). Not tried. |
| A plain cursor gets no gap if the lost order had no child | [Open](../bugs/plain-cursor-and-an-unseen-loss.md) (`StreamGapTest`). It skips nothing that the cluster still has. Run. |
| Fills stay unbooked after a venue's `sizeStep` is raised | [Fixed](../bugs/raised-size-step.md). Run. |
| `--book` comes before the corrections have been read | [Fixed](../bugs/lost-fill-checked-before-the-corrections.md). Run. |
| `reconcile` reports false differences for a removed listing | [Fixed](../bugs/reconcile-after-a-listing-is-removed.md) if the span has a fill of it. Run. |
| A wiped replica brings back removed orders | Not tried. |
| A bust or a new price was missing from 8 of 664 exports | Not tried. |
| `--book` gives a fill to the contract that has since taken its symbol, or cannot book one whose contract has retired | Not tried. |
| A retired total with `uncosted` counts a bust from before the upgrade twice | Not tried. |
| Carried sizes that offset each other: `reconcile`, closes and corrections | Not tried. |
| `PositionReads.stakes` takes a later loss for the archive's | Not tried. |
| `OrderWeight.TRADE` is too low; `LeaderCalls.turnAway` trusts its own clock | Not tried. |
| Seed 84001002 shows a position that its venues have paid | No fault of the routers. Nine of them shared three feeds at each venue, so the leader heard no result from two venues, and it saved both once it had their feeds. The simulated operator now asks for enough feeds before positions are read. Run. |
| No one test compares the books with a plain model under every fault | True. `RandomBooksTest` has the model, two venues, busts, new prices, adjustments, undos, results and retirements, but only a ledger that restarts: no failover, change of retention or freed name. `RandomDaysTest` has those on whole routers, but one venue, no new price or undo, and no model: it checks only that days stay the same and that their cash adds up. Read. |
