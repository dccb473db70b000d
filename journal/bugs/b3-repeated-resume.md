# A repeated resume overrode another operator's kill

**Found by** a model-run tester of the console.

**How it showed.** With one shard down, each resume was saved and answered 504. The console repeated it for 18 s, saved it 58 times, and lifted a kill that came meanwhile. A dialog that was left open lifted a newer kill too.

**Cause.** A repeat was a new request, and a resume did not say which kill it meant.

**Fix.** On the router's side, `Crossvenue-Decided` dates every repeat alike, and gives them one token, so the change is saved once. `Crossvenue-Seen` names the revision that the operator saw.

**Cost.** A client that sends neither header is as before: its repeat is a new decision.

**Test.** `LastWordTest.aRepeatedResumeIsSavedOnceAndLiftsNoLaterKill` and `aResumeLiftsOnlyTheKillThatItsOperatorSaw`, and `TimingHeadersTest`.

**In the console.** It sends both headers, with the revision that was on show when the dialog opened, and stops repeating once some shards have the change.
`ShardDownTest.aResumeIsSavedOnceAndOverridesNoLaterKill` and `HeldChangeTest.aResumeDialogThatWasLeftOpenLiftsNoNewerKill` show it in a browser.
