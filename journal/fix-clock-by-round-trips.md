# Bounding a FIX engine's clock by round trips

## The problem

A FIX request is ordered against other senders' by its SendingTime, which is on the engine's clock. Up to 0.7.0 the router estimated that clock from the quickest message, and took a message that seemed prompt to have been sent as it arrived.
Three rounds of fixes added guards to that guess: a burst of 250 ms, a longest journey of 250 ms, a flag for slow links. Each left a case open. An order passed a cancel-all on a link with a steady delay under 250 ms, with a clock that was ahead, or before the first answer.

## The rule

The offset between the clocks has two bounds, and each is a proof for a clock that runs steadily.

- No message arrives before it was sent. Every message gives that bound.
- No answer is sent before its question. A TestRequest gives that bound, after the Logon and every 30 s.

A request's date begins at the lower bound, however prompt it seems. Each bound is the tightest of the last 30 to 90 s, which allows for drift.
A message from the future shows that the clock has jumped ahead. Until the next answer, requests then date from the last question that was answered, which needs no clock. An answer from before its question shows that the clock has been set back. A request that waited across either is dated by both offsets.

`staysBehind`, `slowLink`, the longest journey and the burst are deleted.

## Options

| Question | Option | Result |
|---|---|---|
| Requests before the first answer | Hold them for it | Not built. Every session's first orders would wait a round trip, and half a second if the engine does not answer. |
| | Date them from the connection's opening | Not built. An engine that never answers would lose its orders to any cancel-all since its Logon. |
| | Take the Logon as the answer to the connection's opening, and believe no clock to be behind | Chosen. |
| An order that a wide date puts before a cancel-all | Reject it | That rejects the first orders of an engine whose clock is behind. |
| | Read the clock, and try once more | Chosen, for cancels by ClOrdID too. Only a request that would be refused waits. |
| Which replacements wait for a reading | Those with a wide date | Every distant engine's would. |
| | Those that seem over 50 ms old | Chosen. |

The first version counted a second jump when the answer showed the clock further ahead than the held-up message had. That left a mass cancel needlessly in doubt, which `anEarlierLogonsCancelSparesALaterOnesOrdersWhateverItsClockSays` showed.

## What it costs

- One TestRequest after each Logon, and one every 30 s. An engine whose round trip is over 50 ms gets three in that time, and its mass cancels wait for one more.
- An engine that is slow to answer has wide dates. Its order is rejected if it follows another sender's cancel-all by less than that slowness.
- A mass cancel with a SendingTime in whole seconds no longer counts from its arrival, so other senders' orders of the last 2 s can leave it in doubt.

## What is left

No round trip can show these, and the known issues list them.

- The clock is set between two connections, and a request from the first is resent on the second.
- The clock jumps ahead by about as much as the link slows down, at the same moment. The next reading shows it only if the link has recovered or the jump was the larger.
- Before the first answer, the clock is ahead and the link was slow in its TCP handshake too.
