# The audit counted size that the router knew to be gone

It was a false alarm, and the router was right.

**Found by** the campaign's seed 934769, at `524f0177b`, as `price-passed-over`.

**How it showed.** A customer sold 316 at 0.779 on cedar, while alder had had a bid at 0.79 all along. Alder's feed lags by 400 ms.

| Time | On alder, at 0.79 |
|--:|---|
| 4.179 | Another customer's child for 2,386 joins other firms' 40. |
| 4.231 | It fills 755, so those 40 have gone. Other firms then bid again. |
| 4.397 | That customer's last child there ends. |
| 4.591 | The sale is planned. The feed shows 4.191: the ended child, and the 40. |

**Cause.** The audit took the least size that the level had had, which was 40, for size that had stood there. For the desk's own children it uses what the venue records of other firms: their least size, less all that left. It left another customer's children out, since they are in nobody's way.

**Fix.** If every child at that price had ended before the order came, and one had filled since what the feed showed, the audit goes by that record. Size that stayed still counts. So does the whole level if no child filled, or one still rests.

**Cost.** None. The seed has the same fingerprint, and passes.

**Test.** `PriceCheckTest`: "a customer's fill showed that the offer ahead of it had gone" failed without the fix. Three controls, each with one fact changed, must still be caught.
