# `reconcile --book` could not finish

**Found by** model-run testers of the books and of the operator's tools.

**How it showed.** It booked nothing if the comparison took 30 s, never got past 1,000 fills, and stopped with no report at a fill whose adjustment had been undone.

**Cause.** Its first booking was dated by the command's start. It booked only the differences that it displayed, and did not know which it had booked before.

**Fix.** Each booking is dated when it is sent, and there is no cap. `EarlierBookings` is read first: a booked fill no longer differs, and an undone one is left alone. The report comes before the bookings.

**Cost.** The three staged cases use made-up child ids, which [are no longer booked](w1-booking-on-absence.md). Their copies first lose an order in a real restore, and give the fills its child's id. They check the same.

**Test.** `BookingLostFillsTest`.
