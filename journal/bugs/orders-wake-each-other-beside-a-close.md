# Two orders that waited for a close woke each other for ever

**Found by** campaign seed 42180080 at 77044e82.

**How it showed.** A leader decided the same few orders without end, until its log backed up and it stepped down. Orders ended late, and some filled after their expiry.

**Cause.** Each decision of a close woke every order that waited for that trader's closes. Each of those let an earlier, waiting close choose first, which was one more decision of a close.

**Fix.** Only a change to a close wakes them. The scripted case then showed a second fault: an order gave up its share of the position while it was being planned, so that earlier close took it. It now keeps the share until its decision is over.

**Test.** `ClosingTest.twoOrdersThatWaitForACloseDoNotWakeEachOtherThroughAnEarlierOne` never ends without the first fix, and fails without the second. The seed passes at 77044e82 with only the first.
