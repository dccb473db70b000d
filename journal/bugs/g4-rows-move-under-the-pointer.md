# A click landed on a row that had just moved there

**Found by** a model-run tester of the console.

**How it showed.** When a banner or another operator's change arrived, Kill cedar opened birch, Resume T2 opened T3, and Kill turned into Resume.

**Cause.** A panel was frozen only while the button was down in it. The change comes before the press, or from outside the panel.

**Fix.** `aim.js` notes the place of every row and button at each frame that changes the page. A press is refused, with a notice, if one that does something else left that point in the last 0.6 s. The freeze is deleted.
Refusing every row that is itself young was the other option, but it would refuse a first row, which has replaced nothing.

**Cost.** In a fast blotter or book, a click may need repeating. Scrolling the blotter holds its rows still.

**Test.** `MovedTargetTest`, which stops the page's clock so that it times nothing.

**Later.** That was too narrow. [Every control now counts, and so does one that has only just come](readers-1-a-click-on-options-sent-the-order.md).
