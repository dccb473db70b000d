/**
 * Gets orders off their venues in time. It foresees how the cancels of expiring orders would queue, and starts them
 * early enough.
 *
 * <h2>When a child ends</h2>
 *
 * <p>A child is never sent after its order's end, even if its commit was slow. The venue is given that time wherever it
 * can keep it, as a last time of entry or as an expiry. The time is put on the venue's clock and rounded down, so a
 * child can end early by the trip from its venue, and by 50 ms more if that clock is over 100 ms off. If a venue takes
 * whole seconds, an order with under a second to live rests elsewhere or only takes.
 *
 * <p>An order leaves out a venue that its child could not reach in time, going by the venue's quicker round trips. A
 * venue that keeps the child's end needs a whole round trip, and any other needs half of one. A quiet venue that was
 * slow is timed again with a query every half second. After a minute with no child it counts as near, so its next child
 * can be late.
 *
 * <p>On a venue that keeps no expiries, a resting child is cancelled 100 ms before the expiry, and its order no longer
 * rests there. What the trip to that venue takes beyond 25 ms is added, up to a second in all. If a timer or a commit
 * of the leader's was over 50 ms late in the last 10 s, three times that is added too, up to 2.5 s.
 * Orders are withdrawn
 * early when the venue's configured message limit could not cancel them all within 250 ms. A withdrawn order goes on
 * taking, moves to a venue that takes expiries if one has room, and rests again if the crowd shrinks.
 */
package io.crossvenue.core.lead.expiry;
