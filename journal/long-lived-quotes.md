# Quotes that live all day

## The problem

An order kept every child, amendment, note and step. Each stream message carried all its children, so one quote's 1,000 amendments came to
182 MB, and the 1,001st was refused. A maker needs 864,000 a day.

## What leaves an order

| Option | For | Against |
|---|---|---|
| Move the old past to the archive, in segments | Nothing is lost, and every repeat is recognised | Not built. The archive holds only final orders, one row for a number. Each late report and each listed child would need a read, and a day's quote 60 MB of disk. |
| Start a new order behind the scenes every 1,000 amendments | No change to the ledger | Not built. The size, the fills and FIX's CumQty would have to be carried from one to the next. |
| **Drop what can hold no size, and count it** | One command, and no read | `explain` no longer shows the dropped children, and old amendments' ids are forgotten |

A child goes only if it ended with nothing filled, so a bust always finds its fill and its child. The next child's place is the count of
dropped ones plus those held, so no id comes twice. An id has 8 + 2 + at most 11 + 1 + 9 characters.

A fill of a dropped child goes against its venue's last word, as it did before. The order knows the listings that its dropped children had,
so it takes a stand-in back, and the usual rules book the fill and quarantine the venue. A list that shows a dropped child is no sign of lost
history, since its place is within the count. If the list shows it open, it is cancelled.

An order keeps its last 1,000 amendments, which is all that a program of an earlier release could make. A hash of each older id would grow by 7 MB
a day. Ids that count upwards fold into a range instead, so their repeats are refused for ever. A random id that is repeated after 1,000
later amendments counts as new. It is checked like any other, and can only bring back terms that the trader once asked for.

Two faults showed when this was tried from outside. One pair of ids that arrived out of turn began the range again, so a repeat of the fourth of 1,300
amendments moved a quote from 0.03 to 0.09. A range now survives that. And a FIX session that logged on after 1,200 replacements was told a fill made under a limit of 0.3124
as if the limit were 0.02, the order's first. Steps under which something traded now stay, and are told as a Restated. Their ClOrdIDs are still lost: keeping them needs a new stored field.

Fills still grow, up to the cap of 10,000 that stops any order.

## Small updates

Sending the fills since the cursor fails: a stream may skip an order's state, and a later cursor then covers a fill that was never sent.
So a connection counts what it has written of each open order, and a new connection starts from nothing.

## A slow reader

A client that read 100 messages a second was cut off after 11,476 of 16,000. Linux had grown the socket's buffer to megabytes, and
says that it is writable only when a third is free, so the reader looked stalled, and pings waited behind it all. With the buffer fixed at
128 KB, and a drain counted as a sign of life, it reads all 16,000. Pacing pages by pongs was not built: it would stall a client that sends none.

## Claims that hide too much

Of 200 one-lot offers, 100 `ioc` orders for 2 left some unbought, for two reasons. The feed can show a trade before its report, and the size is
then both gone and claimed. And on a venue that reorders, a bolder child takes a timid one's level and leaves its own claimed. Subtracting a
level's fall from its claims would guess that the fall was ours. Instead the order waits for the claims to end, and only in a quiet market,
so the peak is untouched.

## A smaller size that keeps its place

A reduction could have been pursued like a cancel, with repeats and queries. That needs a size in every status answer, and a second kind of
unknown child. Instead it is sent once, and a refusal or a silence falls back on the cancel, which already ends every doubt.

The request is logged first, for two reasons. A venue may call the child filled at the smaller size while its confirmation is lost, and that must
not look like a contradiction. And the cancel that a smaller size used to cause was a witness to lost history. Now a child that a list or a fill
shows smaller than a restored log knows is one.

## Figures

One quote's limit moved 864,000 times in the core's test shard, with both ledgers and a standby, on a crowded machine. Each amendment made a new child.

| Amendments so far | CPU for each | Allocated for each | The order, packed |
|--:|--:|--:|--:|
| 216,000 | 20 µs | 26.6 KB | 58,842 bytes |
| 432,000 | 23 µs | 26.6 KB | 58,844 bytes |
| 864,000 | 26 µs | 26.6 KB | 58,844 bytes |

CPU moved between 20 and 26 µs with no trend, in two runs. Between the 100,000th and the 300,000th, nothing on the heap grew but the test's own lists.
On three routers, over 12,000 amendments, a stream's messages averaged 14.8 KB throughout, and small ones 780 bytes.
Most of the packed order is its last 1,000 amendments and their steps, so 10,000 such quotes would make a snapshot of 590 MB.

With no faults, all 200 offers traded in each of 24 runs: on one level, on 20, and over four venues. Over four venues it took a third change.
Overtaken children counted as shortfalls, so after two runs the market passed for shifting, and 4 to 16 stayed unbought again.
