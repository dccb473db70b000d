# What a first test of brokers found

**Found by** reading the code against its specification, and then acting as a broker on real processes.

| Bug | Cause | Fix, and its test |
|---|---|---|
| A settlements cursor from before a shard was added skipped, with no error, the rows that this shard had dropped for their age. | A shard that the cursor lacked was read from its oldest kept row. | It is read from its first row, so the answer is 409. `BrokerTest` |
| A cursor with a shard that a restore had forgotten got 400, where the manual promises 409. | The cursor's length was checked against the router's own count of shards, before any was asked. | The shards are asked first. `BrokerTest` |
| Over FIX, a broker's mass status or trade request for one account listed every customer's. | Tag 1 was ignored on those messages. | It narrows a broker's orders. Other traders' engines may put a label on every message, so theirs is still ignored. `FixBotTest` |
| A RequestForPositions for an impossible account answered that nothing is held. | Only orders checked the name. | It is rejected with the cause. `FixBotTest` |
| `?account=M%FCller` read another account, and so showed no position. A cancel-all decoded its query in the same way. | The decoder replaces bytes that are not UTF-8, and reads unescaped ones as ISO-8859-1. | Any such query gets 400. `BadInputTest` |
| `admin reconcile --book` failed for a broker. | It could not name an account. | It has `--account`. `BookingLostFillsTest` |
| The manual did not say that the CSV turns the account `+4470` into `'+4470`, so a broker's own program would have paid nobody. | | The manual says how to undo it. |

## What held

Each of these was one run, on two shards and up to three routers.

- 44 odd accounts kept their own positions, pages, fills and settlements over HTTP, and the Python client gave each name back whole.
- 6,000 customers' positions met 843 busts, seven results, two routers' kills, a kill of all and an added shard. A reader that moved between routers got 34,499 rows, each once, and their sums matched the fills.
- Of 40 changes of role that raced an order or an adjustment, half of them by sheet, none left a position of the wrong kind.
- A lost fill was booked to one account. Restores then brought it back and lost it again, and each time positions and settlements counted it once.
- A cursor stayed valid while its contract retired and its name was freed, and one whose rows had been dropped got 409.
- With one shard away, settlements, fills and positions got 503.
- In a flood, 98.5% of a broker's orders were refused, and 98.2% of two flooding traders'. A quiet trader lost none of 38.

## Left as it is

- [Settlements still counted what a dropped copy paid](settlements-of-a-dropped-copy.md), where a pick left positions in doubt. That case has since been fixed.
- Undoing an adjustment from before a trader became a broker gave it a position with no account. No order or new adjustment could close that, and its result paid it. Now the contract's shard lets an adjustment reduce such a position (`BrokerCommandsTest.anAdjustmentMayReduceAPositionOfATradersFormerRole`).
- The desk's message rate did not bind a broker, which [now has ten times that rate](../brokers-customers.md). One figure cannot suit both a person and two million customers, `/v1/me` shows the rate that is in force, and a broker's own limit binds it.
- The first close after a takeover visits all of its broker's open orders. That costs time once, and gives no wrong answer.
