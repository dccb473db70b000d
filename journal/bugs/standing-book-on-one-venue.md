# A standing book gathered on one venue, and was slow to cancel

**Found by** the audit of a simulated `standing-book`, at seed 9001. 0.6.0 fails it too.

**How it showed.** About 4,000 cancels at the run's end took over 10 s, which is a `late-final`. The venues' limits together allow 5.6 s.

**Cause.** A remainder rested where it stood furthest ahead. That was mostly cedar, which has the finest tick and no maker's fee, so it got 42,000 of 131,000 resting children and alder 12,000. A kill switch would have waited for cedar's limit as well.

**Fix.** For a child behind the best price, a venue counts a cent worse for each second after the first that its cancels would take. The audit's allowance is as it was.

**Test.** `SpreadBookTest`.
