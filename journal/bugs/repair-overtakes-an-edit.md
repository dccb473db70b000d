# A repair of the desk overtook an operator's change

**Found by** a model-run tester's checker, once, in the plan `repair`. The cause was then found by reading, and shown in a test.

**How it showed.** An operator's last word got 409, "has overtaken it".

**Cause.** A repair counted as a change that was asked for when it was saved. It puts back older ones. A revocation that met a repair which gave that trader keys was dropped in the same way.

**Fix.** A repair only perhaps overtakes. So a kill or a revocation is saved, and an edit gets 503. Ignoring repairs would let a resume lift a switch that its operator had not seen.

**Cost.** An edit that states its decision still gets 409, since its repeat would have the same date.

**Test.** `LastWordTest.aRepairOfTheDeskDropsNoRevocationAndRefusesNoEditForGood`.
