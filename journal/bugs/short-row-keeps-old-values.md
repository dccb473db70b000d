# A sheet's row that ended early kept the old values

**Found by** a model-run tester (the operator's tools).

**How it showed.** A row with a new symbol and no last comma kept its old `opposite`, so a buy of YES reached the venue as a sell. A trader likewise kept a limit that was meant to be cleared.

**Cause.** A missing cell was read as a missing column, which keeps what the desk has.

**Fix.** A row that ends before the last column that has a meaning refuses the file. Padding it was rejected, since the file may have been cut off.

**Cost.** Such sheets need their commas.

**Test.** `DeskCsvTest.aMistakeIsNamedWithItsLine`.
