# A crowd's last cancels were late while other orders waited for the venue

**Found by** a model-run tester of the routing fixes. Of 300 `gtd` children on a venue of 50 messages a second, 13 to 16 outlived their expiry by up to 325 ms, while 1,500 orders waited to take there.

**Cause.** The early withdrawal left half a second's messages for the moment of expiry, as if the allowance were unspent. Waiting children keep it at a fifth.

**Fix.** It leaves a quarter of a second's: the fifth that children may not spend, and what accrues in the 100 ms by which the cancels start ahead.

**Cost.** On a venue with no expiries, half as many of a crowd's children rest to the end, and the withdrawal starts half a second sooner.

**Then queries.** Urgent queries could spend that fifth too, so some cancels were still late on a venue that was both at its limit and slow to end its takers.
Now only cancels may spend it. Children leave a quarter, so that queries still go ahead of them. That shortens the burst of queries by a fifth and that of children by a sixteenth, and changes no rate.
`EarlyWithdrawalsTest.everyCancelLeavesByTheExpiryThoughQueriesSpendTheVenuesMessages` shows it.
Two tests held the old shares. `SickVenueTest` counts the children that a cut rate lets through, and now does so with a quarter kept. `StandingStateTest` relied on queries to empty the bucket, and now has the venue answer only the first cancels.

**Test.** `EarlyWithdrawalsTest.everyCancelLeavesByTheExpiryThoughOtherOrdersSpendTheVenuesMessages`. The test of a tight limit now expects 40 to 50 children to stay, where it expected 90 to 100.
