# A fraction of a contract raised the price of a whole child

**Fixed.** The audit found it three times.

| Run | The plan | What it cost |
|---|---|---|
| Campaign seed 183 at `f0a55400` | It sold 113.79 on birch at 0.48 and the last 0.21 at 0.47, so the child was for 114 at 0.47. | 29.04 traded at 0.47, while alder and cedar had better prices: 29 cents. |
| `KalshiRunTest`'s dearer market | It bought 99.59 on cedar at 0.08 and the last 0.41 at 0.09. | 36.46 traded at 0.09, while birch had 132 at 0.08. |
| `sick-venue`, seed 52002, at `d86e5b42` | The last 7 contracts were cheaper on elm's next level than on alder, whose fee rounds up. Elm's child for 984 got that level's price. | 246 traded there: 11 cents. |

The test had failed on code that was never committed. To replay it, apply `655c629b` to `658d8bde`, and let `Batching.endHoldNs` hold ends at any rate.

**Cause.** A child has the price of its dearest level, and all of it trades there if the better levels have gone. That is harmless when levels are taken strictly by net price, since whatever is left elsewhere is dearer still.
Two rules break that order for a small last part: only some venues trade fractions, and a rounded fee makes a few contracts dear.

| Option | Verdict |
|---|---|
| Send the last part as a child of its own | Not tried. It loses nothing in price, but costs a message for less than a cent, and may be under the least size. On Kalshi, each child that is lost needs an operator. |
| Leave the last part for the next round | Not tried. It costs a round trip. |
| Never go past cheaper size | An order of three contracts would pay up to a cent more, to avoid a risk of less. |
| **Count the worst case against the split** | Chosen. `Planner.riskMicros` is what a split overpays if its better levels have gone, and the split must save more than that. |

In a still market, this gives up at most the gain on one contract, or the rounding of a few fees.

**Checked on the same course.** The fix was applied to each run's code, for orders of that one size only. Each order reached the same plan at the same microsecond, left the dearer level out, and its run passed the audit.
`FractionsTest` and `ListingTermsTest` have cases that fail without the fix.

**Not changed.** A child that must reach a dearer level to make up its venue's least size still gets that level's price. The better level cannot be had in any other way, and the child is no larger than that least size.
