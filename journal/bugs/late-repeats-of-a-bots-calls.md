# A forgotten cancel-all, a held-up renewal, and a cursor that 0.4.0 passed over

**The repeat of a cancel-all.** Past 1,000 bars, a trader's older 500 were merged into one, which lost what a repeat is recognised by. The repeat was then saved as a cancel that had been held up,
and took the orders of the 150 ms after its date. Giving such a cancel no margin was the smaller change, but a first attempt that was passed by 500 others could then leave an earlier order alive.
So a merge keeps a fingerprint of each cancel (`FoldedCancels`), for a trader's last 100,000. Only a cancel from before all those loses its margin. Tests: `CancelAllTest`, `StandingCancelsTest`.

**The renewal.** A lease ran from when the leader handled a renewal, which may be 3 s after its bot sent it and died. Over FIX, each repeat after a refusal had a new date too.
It now runs from the renewal's date, read on the clock that stands still in an outage (`ServedTime`). Subtracting the plain age would have charged a leader's stall to the bot.
A renewal whose date is uncertain by over half a second of that clock gets 503, since either end of its span could break a promise. It [still extends a live lease](../leases.md#renewals-that-a-busy-router-cannot-date) from the earlier end. Test: `LeaseTest`.

**The cursor.** 0.4.0 records no gaps in its versions. If a desk upgraded, took a cursor, went back to 0.4.0 from a backup and upgraded again, nothing showed that the cursor was from a lost history.
No release up to 0.4.0 gives out an export's cursor, so every cursor from before the oldest recorded gap is now refused. That also ends the benefit of the doubt after 1,000 elections. Test: `VersionGapTest`.
