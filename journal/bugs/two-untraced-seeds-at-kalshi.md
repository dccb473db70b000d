# Seeds 1382 and 3073: a fill after an expiry, and a broken limit

**Found by** a draft of the campaign, which [noted them with no cause](../leads/venues.md). Both replay at `0b972b5a1` without that draft. Both causes were mended soon after that commit, for other seeds.

## 1382: no leader beside a hung disk

**How it showed.** Two resting children filled 1.3 and 1.7 s after their orders' ends, at a venue that keeps no expiries.

**Cause.** Of five replicas, the leader died while a follower's disk hung. The three sound ones all had to vote alike, so only the one with the longest log could win. The other two got pre-votes from each other and from the hung one, and started four terms in turn. Each doubled the winner's patience too, so it first stood after 3.3 s. Until then nobody could cancel.

**Fix.** [`af3cd321b`](missed-elections-delay-a-leader.md). With that change alone, the seed passes at `0b972b5a1`.

**Test.** `HungDiskTest.ofFiveTheSoundReplicaWithTheLongestLogSoonFollowsADeadLeader` scripts it, in 36 histories. The slowest elects its leader after 544 ms. With that change undone, 11 of the first 28 took over a second, and up to 3.3 s.

## 3073: an untrue step of size

**How it showed.** A sale with a limit of 0.6783 filled 0.01 at 0.71, and paid a fee of a cent.

**Cause.** The simulator's operator had declared that listing whole, while its venue went on filling hundredths and rounding each fill's fee to a cent. The promises [assume a true step](../../docs/promises.md#what-is-assumed), and no price is safe against a dollar's fee for each contract.

**Fix.** None in the router, which booked the fill. `602924730` stopped [that draw](../simulator-draws.md). With that change alone, the seed passes at `0b972b5a1`.

**Test.** `FractionsTest.aFractionOfAWholeListingWhoseFeeBreaksTheLimitIsBookedAndQuarantinesItsVenue` shows what the router does then.
