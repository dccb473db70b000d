# An operator could raise any trader's order

**Found by** a model-run tester of 0.7.0, on real processes.

**How it showed.** An operator's key amended a trader's bid from 100 at 0.47 to 1,000 at 0.70, and it filled.

**Cause.** An amendment shared a cancel's rule, by which an operator may name any order.

**Fix.** The leader refuses an amendment that raises the size or loosens the limit, unless it is the trader's own. Asking for less stays allowed, since it is a part of a cancel. So does any change to an operator's close, which cannot open a position.

**Cost.** None.

**Test.** `OperatorsCloseTest.anOperatorCanNarrowATradersOwnOrderAndNotWidenIt`.
