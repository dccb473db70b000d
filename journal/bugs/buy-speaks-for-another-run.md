# `buy` said "never will be" for other runs too

**Found by** a model-run tester of the command line, as a lead.

**How it showed.** By reading: two runs of `buy --id mine` are left in doubt, and a third uses the options that the first advised. It gets 410, "never entered, and never will be", while the second run's submit, with its later deadline, can still enter.

**Cause.** A 410 speaks for one `enterBy`, and each run has its own.

**Fix.** With `--id`, the error says that it does not cover a run that began in the last 30 s, and what to do. Any older run's submit has lapsed, since each says when it was decided.
Waiting those 30 s before every such answer was weighed. It would stall each script that meets a 410, for a case that takes three runs and two faults. HTTP has no tombstone that could keep the other run out.

**Test.** `CommandOutcomeTest.aLateOrdersRefusalDoesNotSpeakForAnotherRunWithItsId`.
