# A close that a reload cut short looked complete

**Found by** a model-run tester, who reloaded the page during the close of 800 long and 800 short.

**How it showed.** The banner said "Close your position ... has ended, and closed 80 of 80". The other 1,520 were never sent.

**Cause.** The record of doubts knew only the one order that was under way.

**Fix.** It also keeps the size that later orders were to take, and the outcome says that none was sent for it.

**Test.** `ClosePositionTest.aCloseThatAReloadCutsShortSaysWhatItNeverSent`.
