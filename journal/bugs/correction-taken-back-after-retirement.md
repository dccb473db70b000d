# A venue that took its correction back after a retirement raised no alert

**Found by** a model-run tester of [the fix for corrections after retirement](correction-after-retirement.md).

**How it showed.** A venue paid 1, the contract retired, the venue corrected to 0, and an operator booked that. The venue then went back to 1. Nothing said so, and the settlements paid 0.

**Cause.** `ReportedResults` passed over a report that equalled the venue's saved one. No report is saved after a retirement, so that was still the first 1.

**Fix.** Once a result has been corrected since the retirement, each report is compared with what stands.

**Test.** `ContractLifeTest.aVenuesCorrectionAfterRetirementRaisesAnAlertAndCanBeBooked`.
