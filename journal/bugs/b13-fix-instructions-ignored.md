# B13: FIX instructions were ignored

**Found by** a model-run tester of the clients.

**How it showed.** A replacement past its ValidUntilTime was applied. PriceType, Currency, SecurityExchange, PositionEffect and others were ignored.

**Cause.** The list of refused fields was written from memory, and a replacement had no deadline.

**Fix.** ValidUntilTime is a replacement's deadline on the leader. Every field that the FIX 4.4 dictionary allows in D or G is now read, refused, or listed in the test as harmless. A cancel's other fields only describe its order, so none refuses it.

**Cost.** An engine that sent such a field must drop it.

**Tests.** `StandardFieldsTest`, and `RequestOrderTest.aReplacementPastItsValidUntilTimeIsRefused`.
