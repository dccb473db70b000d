# A long upload undid another operator's change

**Found by** a model-run tester (storage).

**How it showed.** With no fault, a limit or a demotion that was answered during an upload was put back by it.

**Cause.** Each step was guarded by the desk that the step before had returned, which could hold other changes. Its rows had been worked out before the first.

**Fix.** A step goes ahead only if the desk still has the rows that it was worked out from. Guarding every step by the upload's own last version was rejected: on a busy desk, any change would stop every long upload.

**Cost.** Such an upload answers 504, and must be sent again.

**Test.** `DeskEditorTest.anUploadUndoesNoChangeThatComesBetweenItsSteps`.
