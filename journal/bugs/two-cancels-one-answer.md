# One of two cancels of an order got no answer

**Found by** a model-run reader of the FIX code, as a lead.

**How it showed.** In a test: a second cancel with the same OrderID went ahead after its half second, while the first still waited. Both were refused, and only one refusal was sent.

**Cause.** A session expected one cancel for each name of an order, so the second took the place of the first.

**Fix.** It keeps each cancel until that one is answered. It costs nothing.

**Test.** `RequestOrderTest.twoCancelsOfOneOrderThatBothWaitAreBothAnswered`.
