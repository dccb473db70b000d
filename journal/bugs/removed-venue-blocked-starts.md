# A venue that had left blocked every start

**What happened.** A venue that was deleted from the cluster's file stayed in the desk. After each reboot of all, the desk took no order until an operator had waived it, and its alerts never ended.

**Why it was so.** One router's file may simply be out of date, and the venue may hold a forgotten child. So absence from a file cannot remove a venue.

**The fix.** `admin retire-venue` marks the venue's row. Deleting the row would let any old file add it again, and listings and fills name it.
Every shard first confirms that nothing is left there, and the change is saved only if no operator has edited the desk meanwhile, so a racing `unkill` refuses it.
The kill switch goes with the venue, since a switch that stays on alerts for ever. A log from before the retirement treats the venue like one that cannot list.

**Not built.** The design review would have kept the logon for `retentionDays`, to hear late busts. A venue that has gone cannot be logged on to, so the manual leaves that wait to the operator.

**Shown by** `RetiredVenueTest`, and drawn by the campaign in `VenueRetirement`.
