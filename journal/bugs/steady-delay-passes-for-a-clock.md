# A FIX link that held up every message passed for a slow clock

**How it showed.** In a test, each of an engine's messages took 2 s, its Logon included. Its order entered after another sender's later cancel-all, and its mass cancel ended that sender's later order.

**Cause.** The router learned the engine's clock from the quickest message, so a steady delay became part of the offset. The known issues listed that as a limit, but a round trip can tell the two apart.

**Fix.** When more than 250 ms of the offset is unproven, the session sends a TestRequest. An answer cannot have been sent before its question, which proves a part of the offset.
If over 250 ms is still unproven, it counts as the link's, and each request's date runs from its SendingTime to its arrival.

**Cost.** An engine whose clock is that far behind gets one more TestRequest. On a slow link, a mass cancel or a replacement waits up to half a second for a reading of the clock.

**What is left, by choice.** None of these is a proof, so the known issues keep a row for them.

| Left | What closing it would cost |
|---|---|
| Requests that come before the first answer | An engine with a slow clock would have its first orders delayed or refused. |
| An engine's clock that is ahead by as much as its link is slow | Every session would get a TestRequest after its Logon. |
| A steady delay of under 250 ms | Every distant engine's replacements would wait for a round trip. |

**Tests.** `SlowLinkTest`. Its first two fail without the fix.

**What the fix broke,** found by a second reader. It asked once a minute, so one slow answer stood for that long. An engine whose clock was 10 s behind answered after 5 s, on a quick link. Its next order was refused as overtaken by a cancel-all that had come before it.
A slow answer is now followed by another question at once, up to three in a minute. `anEngineThatWasTooBusyToAnswerAtOnceLosesNoLaterOrder` holds that.
