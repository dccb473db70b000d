# A killed trader's bot kept the operator from closing its position

**Found by** a model-run tester of earlier leads.

**How it showed.** A killed bot cancelled all ten times a second, or kept submitting over its rate. `close --trader` failed three times in a row, and 100 stayed held.

**Cause.** Past the kill switch, the close was treated as the trader's own order. So the trader's bars and message rate applied to it, and the trader could cancel it.

**Fix.** No bar of the trader's applies to a close. It counts against the operator's own rate, and takes the operator's turn in a flood. While the switch is on, the trader's cancel-alls spare it, and the trader's cancels and amendments of it are refused.
The note that every close already had is its mark, so closes from 0.5.0 are covered too.

**Cost.** A killed trader's cancel-all is confirmed although the close works on.

**Test.** `OperatorsCloseTest`.
