# A venue's result that went 1, 0, 1 stayed at 0

**Found by** a model-run tester of earlier leads.

**How it showed.** With slow syncs, a venue took its correction back after 0.4 s. The position's cash stayed at −41.68 for 58.32.

**Cause.** The leader stopped comparing a book once the desk agreed with it, though its own request for the other payout was still on its way.

**Fix.** Whenever a contract's results change in the desk, its books are compared again. That also covers an earlier leader's request.

**Cost.** None.

**Test.** `ContractLifeTest.aResultThatItsVenuePutsBackStandsHoweverSoonThatIs`.
