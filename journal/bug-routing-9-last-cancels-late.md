# A crowd's last cancels were late while other orders waited for the venue

**Found by** a model-run tester of the routing fixes. Of 300 `gtd` children on a venue of 50 messages a second, 13 to 16 outlived their expiry by up to 325 ms, while 1,500 orders waited to take there.

**Cause.** The early withdrawal left half a second's messages for the moment of expiry, as if the allowance were unspent. Waiting children keep it at a fifth.

**Fix.** It leaves a quarter of a second's: the fifth that children may not spend, and what accrues in the 100 ms by which the cancels start ahead.

**Cost.** On a venue with no expiries, half as many of a crowd's children rest to the end, and the withdrawal starts half a second sooner.

**Left open.** Urgent queries may spend that fifth too, so some cancels are still late on a venue that is both at its limit and slow to end its takers.
`EarlyWithdrawalsTest.everyCancelLeavesByTheExpiryThoughQueriesSpendTheVenuesMessages` shows it, and is expected to fail.

**Test.** `EarlyWithdrawalsTest.everyCancelLeavesByTheExpiryThoughOtherOrdersSpendTheVenuesMessages`. The test of a tight limit now expects 40 to 50 children to stay, where it expected 90 to 100.
