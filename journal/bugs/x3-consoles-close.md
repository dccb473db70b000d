# The console's Close traded on terms that it had not shown

**Found by** a model-run tester of the console.

**How it showed.** It showed only the mark, sold 1,000 at 0.0369 on one Enter, and vanished alike whether all, part or none had closed. With two sides it traded one and reported only the other's refusal. It sent an old size, and one failed read ended it.

**Cause.** It sent the size and text that it had, and never looked at the book or at its orders.

**Fix.** The dialog follows the position and the book, and says what each limit would close. It checks both limits before it sends either. Any price, or sides that would close unevenly, need the button. It follows its orders to their ends, says what they closed, and stays while anything is held. Its reads outlast a failover.

**Cost.** An open dialog reads a position and a book about three times a second.

**Test.** `ClosePositionTest`, in a browser.
