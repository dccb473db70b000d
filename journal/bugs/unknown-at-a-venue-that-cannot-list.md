# A forgotten order at a venue that cannot list was called unknown

**Found by** a model-run developer, while mending [the same for a venue that is away](unknown-while-a-venue-is-waived.md).

**How it showed.** After a restore and a waiver, a read or cancel of an order that still rested at that venue got 404, unless another venue had shown the loss.

**Cause.** The doubt ended once no list was to come, to spare such desks a week with no 404. But the venue that cannot list may be the only one that could have shown the loss.

**Fix.** That exception is gone. The answer is a 504 with `"lost": true`, as late submits already got.

**Cost.** A desk with such a venue calls no order unknown for `retentionDays` after each start with no witness. That includes its first start, which looks just like [a restore of its first folders](a7-first-folders-reuse-ids.md).
A mistyped `clientOrderId` gets the 504 meanwhile, or a BusinessMessageReject over FIX.

**Test.** `VenueAwayAtStartTest.norAfterTheWaiverOfAVenueThatCannotListThoughNoLossShows`.
