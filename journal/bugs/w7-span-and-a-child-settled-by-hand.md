# Adjoining exports both missed the fill of a child that was settled by hand

**Found by** a model-run tester of the desk's books.

**How it showed.** A bid filled while its venue was cut off, and was settled as unfilled. Its span was exported with no row, and the fill later came with a date in that span.

**Cause.** `UnheardFills` counted only the children that orders wait for.

**Fix.** It counts strays too, until their venues have told of their ends or have answered that they do not have them. A stray stores its trader and that answer, so it holds back no other trader's export, and a new leader need not ask again.

**Cost.** While such a venue stays away, spans that end after the child was sent get 503, for up to a week. An export by cursor works.

**Test.** `ExportReadsTest.aChildThatWasSettledByHandHoldsItsTradersSpanBackUntilItsVenueAnswers`.
