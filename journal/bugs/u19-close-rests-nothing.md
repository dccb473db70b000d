# A close rested nothing, and gave a false reason

**Found by** a model-run tester of routing.

**How it showed.** A trader held 10 on a venue that rests nothing under 20, and 8 on another. The close rested neither.

**Cause.** Only the largest part that any venue could take was tried. Parts that cash allows went the same way.

**Fix.** Each venue's part is tried, largest first, and the reason goes by those parts.

**Cost.** None.

**Test.** `RestingClosesTest.aPartThatIsTooSmallForItsVenueKeepsNoOtherPartFromResting`.
