# `--venues ,` meant every venue

**Found by** a model-run tester of the clients.

**How it showed.** `--venues "$A,$B"` with both unset traded everywhere.

**Cause.** picocli drops empty names, and an empty list meant no choice.

**Fix.** The command splits the list itself, and refuses an empty name. `--url ,` is refused too.

**Cost.** `--venues alder,` is now refused.

**Test.** `CommandOutcomeTest.anEmptyNameAmongTheVenuesSendsNothing`.
