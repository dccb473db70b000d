# A click aimed at Options sent the order

**Found by** a model-run tester of the console's fixes.

**How it showed.** With a ticket ready and the pointer on *Options*, a kill banner went and the page moved up a line. The click landed on the send button, and an order for 5,000 filled.

**Cause.** [The click guard](g4-rows-move-under-the-pointer.md) asked only whether another row or button had left the point. *Options*, fields, labels and links were neither, and nothing asked whether the target had itself just come.
Dialogs lie outside `#app`, so they had no guard at all.

**Fix.** One rule in `aim.js`: a press is refused if what it does at that point has changed in the last 0.6 s, whether something came or went. Every control counts, in dialogs too.
A control that moved but still covers the point takes the click.

**Cost.** The guard cannot tell what the person caused, apart from scrolling. So a click within 0.6 s of opening a dialog, a page or *Options* is refused too, and so is one on a list's first row as it appears.

**Tests.** In `MovedTargetTest`: `aBannerThatGoesDoesNotTurnAClickOnOptionsIntoAnOrder`, `aButtonDoesNotTakeAClickThatWasAimedAtNothing` and `aDialogsButtonDoesNotTakeTheClickOfAnother`.
