# A balancer's 503 was taken for "nothing was saved"

**Found by** a model-run tester of the clients, by reading.

**How it showed.** After a 503 from something that is no router, a refusal at the next router was reported as final, though the first attempt may have been passed on. Seen against stand-ins.

**Cause.** Only a router's 503 promises that nothing was saved. The command line went by the status alone, and so did the console if the body was JSON.

**Fix.** A 503 without a router's body leaves a doubt.

**Cost.** None.

**Tests.** `a503ThatIsNotARoutersLeavesADoubt`, in `CommandOutcomeTest` and `HeldChangeTest`.
