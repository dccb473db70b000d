# B14: an engine whose checkpoint was dropped never heard of its fill

**Found by** a model-run reader of our own documents.

**How it showed.** While an engine was away, 64 others of its trader logged on. It came back to no report of its fill.

**Cause.** The oldest checkpoint was dropped, and nothing stood in for it.

**Fix.** One more record for the trader covers the cursors of all that were dropped, and any unknown SenderCompID starts from it. Refusing the 65th would have locked out a program that takes a new one each time.

**Cost.** Such a program gets a longer opening at each Logon, marked PossResend, unless it brings a cursor.

**Tests.** `StockEngineTest.anEngineWhoseCheckpointWasDroppedStillHearsOfItsFill`.
