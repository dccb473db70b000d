# Giving carried size its venue changed earlier days

**Found by** a model-run tester of the operator's tools.

**How it showed.** A day's empty cost and profit became −60.00 and 0.00.

**Cause.** A statement judged every day by today's carried size.

**Fix.** It goes by the carried size at the span's end.

**Cost.** None.

**Test.** `BooksTest.givingCarriedSizeItsVenueChangesNoEarlierDay`.
