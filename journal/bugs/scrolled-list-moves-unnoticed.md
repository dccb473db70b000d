# A click in a list that was scrolled to its end cancelled another order

**Found by** a model-run tester of the clients.

**How it showed.** An order below the pointer ended, the list shrank, and every row moved down. The click and Delete cancelled the neighbour, three times of three.

**Cause.** Any change of a scroll position counted as the person's own, also when the browser clamped it.

**Fix.** It counts as theirs only just after a wheel, touch or key, or while a scrollbar may be held, and only if the list kept its length.

**Cost.** A click is refused for 0.6 s if rows came or went during a scroll.

**Test.** `MovedTargetTest.aListThatShrinksWhileScrolledToItsEndDoesNotHandItsClickToAnotherOrder`.
