# A distant client's own cancel-all misdated its next orders

**Found by** a model-run tester, on real processes behind a steady delay. [An earlier fix](cancel-all-dated-early-by-its-client.md) caused it.

**How it showed.** With 120 ms each way, a Python client called `cancel_all()` and submitted 10 ms later. Another sender's cancel-all, 30 ms after that, was confirmed, and the order stayed live. Also, the client's own held-up cancel-all ended its order from 350 ms later.

**Cause.** A cancel-all takes the late bound of the client's clock, and an order the early one. To stay after its own cancel, the next order was pushed to the late bound, which is in the future. Once the early bound had caught up, the two dates were a round trip closer than the decisions.

**Fix.** One date cannot be both early and after the cancel, so the order of a client's own decisions now travels apart from their dates. `Crossvenue-Sequence` gives a date the source and sequence that requests on one connection already have. Orders are always dated early. Python numbers each cancel-all, and the orders of the next half second plus its clock's doubt. The console numbers all its orders.

**Not chosen.**

- Making the submit wait until the early bound has passed the cancel. The order would have the same late date, and would still pass the other sender's cancel.
- Stating both bounds of the cancel. Its bar must run to the late one, so it would refuse the client's own requote.

**Cost.** One more header. A numbered order stores its whole date, and its head is decoded afresh. No stored format changes.

**What is left.** Between two programs only dates count, so [the round trip remains](distant-engine-and-another-sender.md). The console starts from the browser's clock, so one that is ahead dates orders up to the late bound.

**Tests.** `CancelAllTest.aClientsOwnLaterOrdersOutliveItsCancelWhateverTheirDates`, `TimingHeadersTest`, and `python/tests/test_clock.py`.
