# Shutting out one child at Kalshi ended its neighbours' orders

**Found by** two model-run testers, on real processes.

**How it showed.** Eight orders rested at Kalshi, and another trader's child got no answer. If Kalshi then paused for 3 s, or had stalled for 4 to 7 s, up to all eight ended as `operator`.

**Causes.** At Kalshi only the answer to our own cancel proves that no person made it. The router threw that proof away in two ways.

1. It triggered the group 500 ms after the neighbours' cancels had left, even if each had been refused or was unread. The trigger's answer names no orders.
2. It sent those cancels into the stall that had made the child overdue. The session ended after 5 s, Kalshi then carried them out, and their answers had nowhere to go.

**Fix.** The 500 ms are deleted: a fence closes only when every child behind it has ended or is itself overdue. And the adapter reports a resting child as overdue only once Kalshi has answered the request for the group's successor, which shows that the trading host works. Nothing is cancelled if the child has turned up by then.

Counting the trigger as proof was rejected, since [that guess has hidden a person's cancel before](kalshi-later-group-hides-a-cancel.md).

**Cost.** A lost resting child is shut out one round trip later, and not at all while Kalshi refuses or ignores cancels. It keeps its size meanwhile, so its late arrival is safe.

**What is left.** A stall that begins within the commit between that answer and the cancels, and lasts over 5 s, still loses their answers. So does any other recall that is sent into such a stall.

**Test.** `KalshiFaultsTest.aHaltOrAStallEndsNoOrderThatSharesAGroupWithAnUnansweredChild`.
