# A move claims size for a child that the feed has shown to be gone

At `5450c020`, this run failed its audit with `price-passed-over`:

```
./crossvenue sim scenarios/sick-venue.yaml --seed 7731907 \
  --set traders=20 --set market.updatesPerSec=20000 --set cluster.routers=1 --set warmupSec=5
```

Order `SMPZ0018QTG102RH723SF37K` sold 129 at 0.856 on elm while alder and fir bid 0.86 with lower fees. That cost it about $1.20.

**Evidence.** These times come from the venues' records, and from a replay that printed the router's claims and the reports that it heard. Birch's reports took seconds, but its feed lagged by only 152 ms.

| Second | Event |
|--:|---|
| 31.587 | The child of an older order, `SMPZ0018QTG100W668TYP6UB`, rests on birch to sell 743 at 0.86. |
| 31.907 | It fills, and birch's level at 0.86 is empty. |
| 32.476 | The router hears the acknowledgement, which is dated 31.587. |
| 32.526 | Other firms offer over 2,000 at 0.86, so the book again looks as if it could hold the child. |
| 33.259 | The router cancels the child to move it, and claims alder's bids for up to 5.9 s. |
| 33.527 to 33.698 | The move chooses again four times. It ends up with all of alder's and fir's bids at 0.86. |
| 33.718 | The new order is planned. That claim alone hides both levels. |
| 33.747 | The router hears of the fill, 1.84 s after it happened. The older order never takes the size. |

**Cause.** `Moves.move` goes by the child's reports alone. It claimed size 1.35 s after the fill, although the child's level had meanwhile been empty for 0.6 s.
The claim's time is two of the venue's usual round trips and 100 ms, with no cap. On so slow a venue, it is cut short only when the cancel has gone unanswered for a second.

The audit lets such a claim stand for the venue's stated round trip after the fill, which was 1.8 s. The new order came 11 ms after that, so the audit excuses the same loss when it comes sooner.

**The suspects.** `fa8e72e5` lets a moving order choose again, which spread this claim to fir. It made the loss larger, but did not cause it.
In a replay where this order could not choose again, the new order sent 84 to fir and 45 to elm, and the audit still failed for alder. `3dcf6bc9` changed waits for refills, and the new order had none.

**Recipe.** `OlderOrdersFirstTest.noSizeIsKeptForAChildThatTheFeedShowsToHaveGone` failed.
A buy rests on A, whose feed shows it and then shows its level empty, with no report. B then offers 100 at 0.50 and 100 at 0.51. A new `ioc` buy should take 0.50, and took 0.51.

That test is simpler than the run, and a fix that looks only at the current book would pass it and still fail the seed. So there is also a case in which the level empties before the acknowledgement is heard, and other firms then fill it again.

**Fix.** A move holds no more than the least that the feed has shown at its child's price since the child's last report. [The design note](../what-a-move-holds.md) has the rule.
The first test's feed gave no times, so its changes could as well have come before the child arrived. It now gives them.

**Further seeds.** Seeds 7731908 to 7731917 were run at `7475fcc3`, with 20 traders and 20,000 market updates a second.

| Scenario | Failed audits in ten runs |
|---|---|
| `sick-venue`, as above | One, [a false `late-final`](audit-blames-a-slow-venues-queue.md) |
| `price-run`, with one router | None |
| The same with `orders.workForMs=400` | None |
| `busy-shard` | None |
| `standing-disconnect` | None |
