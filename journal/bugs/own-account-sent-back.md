# A FIX engine that sent the router's own account name back named another customer

**Found by** a model-run tester of [the fix for exact names](account-is-not-exact.md), which caused it. It was never released.

**How it showed.** On an ISO-8859-1 session the router reports `иван` in UTF-8. A mass cancel with those bytes cancelled nothing, and an order was booked to a garbled new customer.

**Cause.** The bytes were valid in both charsets. The old code always chose UTF-8, and the fix always chose ISO-8859-1. Each is wrong for some name.

**Fix.** Such an account is rejected, with the advice to log on with UTF-8. The cancel of one order still takes it, since the order says which reading is meant.

**Test.** `CharsetTest.aBrokersAccountIsNeverGuessedAndGuardsItsCancel`.
