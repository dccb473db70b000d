# A second kill was taken for a repeat of the first

**Found by** a model-run tester of the fixes to the desk's controls.

**How it showed.** Kill, resume and kill within a second, each with `Crossvenue-Decided` in whole seconds. The second kill got 200, and the desk traded.

**Cause.** The two kills had the same token, and a known token was answered with its old revision.

**Fix.** The repeat of a kill or a revocation that has since been undone gets 409. Saving it again would let a true repeat undo a later resume.

**Tests.** `LastWordTest.aKillThatLooksLikeARepeatIsNotConfirmedOnceItHasBeenLifted`.
