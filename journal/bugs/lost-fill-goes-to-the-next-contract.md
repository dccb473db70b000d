# `reconcile --book` gave a lost fill to the next contract with its symbol

**Found by** a model-run tester, on real processes.

**How it showed.** A restore lost a purchase of APRIL. APRIL was retired, and MAY was listed under its symbol. `--book` gave the trader 100 of MAY.

**Cause.** The command finds a symbol's contract by today's listings, and nothing recorded who had it before.

**Fix.** A shard records each symbol that one of its contracts loses, with the number of its newest order then (`FormerSymbols`). It does not confirm a lost child under that symbol whose order may be as old. The fill is listed as left, with the earlier contract's name. Order numbers serve in place of times, since a restored shard skips past all that it may have lost.

Booking it to the earlier contract would be a guess: the restore may have lost the very edit that moved the symbol, and then the fill is the later one's.

**Cost.** A row for each lost symbol, until its contract's name is freed. Symbols that moved before the upgrade have none.

**Test.** `LostHistoryTest.aLostChildsFillsDoNotPassOnceAnotherContractHasTakenTheirSymbol`, by a retirement and by an edit.
