# A sheet with too many rows was saved in part

**Found by** a model-run tester (the operator's tools).

**How it showed.** Of 201,000 traders, 199,500 were saved, and the answer said to send it again. With 1.9 million, planning the steps held the API's workers for minutes.

**Cause.** The desk's bound was checked only for each step, on the leader.

**Fix.** A sheet is refused at its 200,001st row, and an upload checks the bound for the whole file before it plans any step.

**Cost.** None.

**Test.** `DeskEditorTest.aSheetThatWouldOverfillTheDeskSavesNoRow`.
