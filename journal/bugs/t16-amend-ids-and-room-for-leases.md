# A cancel by id ended another order, and a few traders could take every lease

**Found by** a model-run tester who followed up leads.

**How it showed.** `DELETE ?clientOrderId=7` cancelled the order whose `amendId` was 7. With 100 traders holding 100 leases each, another's first got 503.

**Cause.** One index finds an order by either kind of id. The limit on the desk kept nothing for each trader.

**Fix.** An amendment's id is barred like any that no order has. Each trader may hold five leases, whatever the others do.

**Cost.** The desk's bound grows by five for each trader.

**Test.** `CancelAllTest.anAmendmentsIdCancelsNoOrder` and `LeaseRoomTest`.
