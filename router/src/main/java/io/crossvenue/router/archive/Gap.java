package io.crossvenue.router.archive;

import io.crossvenue.replication.NextStep;
import java.util.List;

/**
 * Finished orders that are in neither the ledger nor this replica's archive. It cannot tell a repeat from a new order
 * until it has them.
 *
 * @param copying whether a peer in reach has some of them
 * @param unheard the routers that have not said what they hold
 */
public record Gap(boolean copying, List<Integer> unheard) {
    boolean isLoss() {
        return !copying && unheard.isEmpty();
    }

    /** For a replica's status. */
    public String waitingFor(int self) {
        if (copying) {
            return "the finished orders to be copied";
        } else if (!unheard.isEmpty()) {
            return NextStep.after("finished orders that its archive lacks", NextStep.start(unheard));
        }
        return NextStep.after(
                "finished orders that no archive has any more; without them, repeating one of those submits would trade again",
                NextStep.acceptLoss(self));
    }
}
