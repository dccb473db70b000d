package io.crossvenue.router;

/**
 * How much a leader lets new orders queue for its thread.
 *
 * @param inFlood so many may wait in a flood
 * @param burst so many may always come at once otherwise; more are a flood, unless the leader is fast or new
 * @param backlog a leader's first so many orders may all wait, since it inherits all that came while there was none
 * @param usualPerSec a longer queue is still no flood if its orders came no faster than this
 * @param waitMaxMillis an order that has waited longer is refused, while its front still listens
 * @param dismissAfterMillis a flood's refusals become final once many are of orders that it first refused this long ago
 */
public record QueueLimits(
        int inFlood, int burst, int backlog, int usualPerSec, long waitMaxMillis, long dismissAfterMillis) {
    public static final QueueLimits DEFAULT = new QueueLimits(128, 1_500, 10_000, 2_000, 3_000, 2_000);
}
