# Edits to the desk

## The problem

Every edit was a replacement. A sheet of `name,title` removed a contract's symbols, `name,role` lifted a trader's limits, and
correcting today's fee dropped tomorrow's. Replacing a symbol also took the contract's open orders along: one that rested in C6
bought 400 of C7.

## What counts as mentioned

| Question | Options | Chosen |
|---|---|---|
| An empty cell | Keeps, with a word such as `none` to clear; or clears | Clears. The first release documented that, and a master sheet then says what the desk has. A missing column keeps. `role` and `key` have no empty value, so they keep. |
| `taker: {flat: 0.01}` over a quadratic fee | Merge the terms, or replace the formula | Replace. The old help gave `--maker flat=0` for free, and merging would have left a fee there in silence. |
| `listings` in a `PUT` | Merge by venue, or the whole list | The whole list, or a program that removes a venue that way would succeed and remove nothing. `PATCH` merges, and the command uses it. |
| The first symbol of a contract that trades everywhere | Keep the other venues under its name, or drop them | Drop them, as before. `--on alder=C0` is how such a contract is limited to one venue. |

The router that takes the call merges the edit with its copy of the desk, and saves the result on condition that no other revision
came first. The log therefore holds whole contracts and traders, as it always did. Fees needed a new change, `AnnounceFee`, because
old `SetFee` entries must replay as they ran.

## Symbols under open orders

Only shard 0 can refuse a revision, and it does not know the other shards' orders.

- **Refusing alone** has a race: an order can arrive after the check and before its shard copies the revision.
- **Ending the orders alone** has none, since each ledger does it in the step that changes its desk. But one wrong cell in a sheet
  would cancel a contract's every order.
- **Freezing the contract, checking, then committing** closes the race and cancels nothing. It takes three revisions, and a router
  that dies between them leaves the contract frozen.

We do the first two. The check protects the operator, and the ledger protects the trader. Removing a symbol counts as replacing it,
or removing and adding would get round the rule.

The check also asks every shard whether a symbol that a contract gains has another contract's live child. When the symbol was given
up in an earlier edit this has no race, since no new child can go there. When one edit moved it, an order that slipped past the
check could have a child on it for the time of one cancel, while the new contract already traded there. So an upload now goes in two stages,
giving and then taking, with the check made again between them. A contract that does both, as in a swap, has a stand-in symbol meanwhile.
That costs a swap its single revision. We preferred it to freezing the givers, because sending the file again mends an upload that was cut
short, while it could not tell its own kill switch from an operator's.

## A repeated `issue-key`

The router made the key, so each repeat made another. A request id would need state for each request, and still could not show a key
whose answer was lost, since only hashes are kept. The command now makes the key and sends its hash, and adding a hash twice changes
nothing.
