# Of two held replacements, the later was refused

**Found by** a model-run reader of the fix for [a clock that was set back](engines-clock-set-back.md).

**How it showed.** Two sessions replaced one order 300 ms apart, and both messages were held up. The earlier was saved, and the later was refused as overtaken.

**Cause.** That fix stored every replacement's date as running up to its arrival. From its own bytes, a message that was held up cannot be told from a prompt one whose clock was set back.

**Fix.** The session asks. A replacement that seems over 50 ms old waits for the answer to a TestRequest (`ClockProbe`). If that answer's SendingTime is current, the replacement was held up, and keeps its narrow date.
If it seems as old, or none comes in 500 ms, the date runs up to the arrival as before. Going back to the narrow date for all would have brought the silent undo back.

The first version failed the tester's case for the clock's step, on real processes: its engine stamps a Heartbeat and the replacement 2 s back, but answers TestRequests with the true time. So a session whose messages
have seemed old for over 250 ms is not asked, and keeps the wide date. What is left is a clock that goes back and forward again around one replacement, within one round trip. That is byte for byte a hold-up.

**Cost.** One round trip to the engine for each late replacement; those that come together share it.
If the engine does not answer, or its link is still slow, the later of two can still be refused, and is told so.

**Tests.** `RequestOrderTest.theLaterOfTwoHeldReplacementsFromDifferentSessionsStands`, and `aReplacementFromAClockThatWasSetBackIsNotUndoneByAnOlderOne` with and without an answer, and the test after it.
