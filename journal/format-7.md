# Format 7: the stored fields of 0.7.0, added before their features

## The problem

Brokers, worked orders, a loss limit and growth each need new stored fields, and all of them reach `Order`, the desk's rows and the codecs.
Built one by one, they would have competed for the same lines, and for the one bit that was left in each byte of flags.
So the fields came first. At that point no caller could set any of them.

The folder's version is 7, the archive's 5 and the peer protocol's 8, and the ledger has `LedgerRules.FROM_0_7`. The project's version changes at the release, as before.

## Folders of 0.6.0

Before anything changed, 0.6.0's code wrote one folder for each of the four kept kinds. None of them holds a repair of the desk or a possible pull, because a lone router makes neither.
0.7.0 deletes the code that writes both. So `RecoveredFoldersTest` keeps a cluster of three routers and four shards that went through a restore and two outages: once with snapshots, and once with only its log.

## The fields

| Feature | Stored as | What the feature still has to do |
|---|---|---|
| The role `broker` | `Role.BROKER` | [Done](brokers-customers.md), like the next three. |
| A customer's order and children | `Order.forCustomer`, beside the existing `account` | Set it in `OrderChanges.submit`, from the role. A child's account is its parent's. |
| A customer's position | The name that `Order.holder()` gives: `broker/account` | Key positions by it. |
| A customer's adjustment | `Adjustment.account` and `holder()` | Parse and require it. |
| `selfTradeScope` | `VenueTerms.selfTradeScope` | Add it to `Draft`. |
| `amount` | `ExtraTerms.amountMicros`, in `OrderOptions.extra` | Work out `spent` from the fills, which only grow. |
| Settlements | `SettlementPage`, in `PositionState.settlements` and `settlementsEnd` | [Done](brokers-customers.md). They stay in the ledger. |
| `displaySize`, `sliceMs`, `stopPrice` | `ExtraTerms` | Check them in `OrderOptions.check`. |
| `released`, `triggeredAt` | `Order.released`, which `OrderEdit.Release` raises | Bind `free()` and each intent by it, and check a slice against the entry's time. Null means that nothing is released yet. |
| `dailyLoss`, the day's start and zone | `Limits.dailyLossMicros` and `Limits.day` | `LimitsEntry` uses a constructor that drops both. |
| A breach, and where the loss counts from | `Trader.loss`, a `LossCount` | Keep it when a sheet replaces the trader. |
| A contract's shard | `Contract.shard` and `Retired.shard`; null for the shard that the name hashes to | Set it at listing, keep it through edits, and pass it to `Retire`. |
| Added and reserved shards | `ShardPlacement.added` | Moves already keep it. |
| A retired venue | `VenueTerms.retired` | Add it to `Draft`. |

New reasons in `Stop` and `Hold` come with their features, since each also needs words in the API, FIX and the console.
So do the commands that make settlements and count losses: until their rules exist, they could only be stubs.

## What a plain order pays

| | 0.6.0 | Format 7 |
|---|--:|--:|
| The entry and the order that `BinaryFormatsTest` pins | | The same bytes |
| Each copy of `Order` on the heap, in bytes | 144 | 144 |
| `OrderOptions`, once for an order that has any option | 48 | 56 |
| `Terms` and `Intent` | 48 and 80 | 48 and 80 |

The heap's figures are from the thread's allocation counter, with compressed references. The two new components of `Order` fit in its padding.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| More flags | Write each byte of flags as a variable-length number. Values under 128 keep their byte, and there is room for later flags. | Spend the eighth bit, which leaves none for the order's second flag |
| Four new terms | One component, shared when empty | Four components, which by calculation make `OrderOptions` 80 bytes |
| Whose order it is | A flag on the order | Ask the desk for the role. A role can change once a trader is flat, and a late bust would then book to another holder. |
| A holder's positions | The holder's name in the place of the trader's | An account in each kind of row, which changes every table of positions for the same result |
| A child's account and worst cost | Work them out from the parent and the desk | Store them in `Intent`, which every child would pay for |
| A contract's shard | A nullable number | A plain number. A missing component reads as 0, which would move every old contract to shard 0. |

## What was nearly missed

- `Trader.seesAll` was true for every role but `TRADER`, so a broker would have read the whole desk. It now names the two roles that may.
- The API and the files took any constant of `Role`, so the new constant alone would have offered the role.
- A dated change's token is a hash of its bytes. A change to contracts, limits, traders, venues or adjustments that is repeated across the upgrade therefore gets a new token. Kills and revocations keep theirs.
