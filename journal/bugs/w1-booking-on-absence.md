# `reconcile --book` doubled positions

**Found by** model-run testers of the books and of the operator's tools.

**How it showed.** A position of 100 became 200 after a settlement by hand or a raised retention, and with a file in local time, with prefixed ids, or of another venue.

**Cause.** It booked whatever one export lacked. Positions count, or will count, many fills that an export lacks.

**Fix.** `LostChildren` asks the cluster for each fill's order. A fill is booked only if that order is named as lost, or has ended and never had the child. An order that an archive may have removed or skipped now gets the code `not-kept` in place of `lost`, since positions count its fills.
Nothing is booked from a record that is wrong about a fill which the desk has, or that holds another venue's child. Every other fill is listed with its reason, and with the id under which `admin adjust` would settle it.

**Cost.** One read for each child. A fill that no child of the desk made, such as one from the venue's own site, is now booked by hand.

**A record of lost fills alone** was still believed about their sides, sizes and venue, since the cluster kept only each lost order's id. A shard now also stores a fingerprint of what the venue's list said of each lost child that filled (`LostFills`), and a child is booked only if the record has the same venue, symbol, side and total size.
That takes 16 bytes for each of up to 250,000 children, and a second read. Lists have no prices, so those are still the record's. A child that no list has shown to this release is booked by hand.

**A record from before a bust** was still believed, since a venue's list counts busted fills. A model-run tester saw that once. Leaders read each venue's corrections from the backup's place on, and dropped those of lost children.
A shard now stores one more fingerprint for such a child, and `--book` leaves its fills. An alert names the child, since the correction may follow the booking. [The check waits](lost-fill-checked-before-the-corrections.md) until its leader has read them.

**Test.** `BookingLostFillsTest` tries every state of a child with every fault in the file. `FinishedOrdersTest` and `LostHistoryTest` check the two codes, and the latter busts and reprices a lost fill.
