# A close and its trader's other order chased each other

**Found by** a model-run tester of routing.

**How it showed.** The two orders had 46 to 451 children between two venues before they came to rest.

**Cause.** An order prefers to rest where the desk already has a child. So it always wanted the venue to which the close had just moved.

**Fix.** It first prefers a venue that no close would have to leave.

**Cost.** It may rest on a venue where it stands less far ahead.

**Test.** `RestingClosesTest.anotherOrderOfItsTradersRestsWhereTheCloseNeedNotLeave`.
