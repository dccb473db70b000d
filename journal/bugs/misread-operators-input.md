# Four kinds of an operator's input were misread in silence

**Found by** a model-run tester (the operator's tools).

**How it showed.** `10.000` became a limit of 10. An unquoted comma shifted a row if every row had one. A key that a spreadsheet had rounded was taken. `--taker ,` made a venue free.

**Cause.** Each was a guess: that a file with commas has decimal points, that the shortest row has the right width, that any long text is a key, and that an empty list means no terms.

**Fix.** Each is refused. A point is trusted only outside whole-number columns, and only if no cell has a decimal comma.

**Cost.** A sheet whose rows all have more cells than its headings must be mended.

**Test.** `DeskCsvTest` and `DeskCommandsTest`.
