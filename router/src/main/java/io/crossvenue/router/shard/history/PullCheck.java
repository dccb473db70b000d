package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.core.history.History;
import io.crossvenue.core.history.PossiblePull;
import io.crossvenue.core.history.RouterSeat;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.router.clock.RouterContact;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.List;

/** Logs a {@link PossiblePull} after an outage, and ends it once every data folder from before then has said that it holds none. */
final class PullCheck {
    private static final long LOOK_NS = 50 * Time.MILLIS;
    /** Most doubts end sooner, by a venue's list or a router's return. */
    private static final long ALERT_AFTER_NS = 5_000 * Time.MILLIS;

    private final RouterContact contact;
    private final LeaderTerm term;
    private boolean looking;
    private boolean alertDue;

    PullCheck(RouterContact contact, LeaderTerm term) {
        this.contact = contact;
        this.term = term;
    }

    /** Returns whether a pull is possible. */
    boolean majorityReturned() {
        List<RouterSeat> heard = contact.withoutAPull();
        boolean possible = (heard.isEmpty() || !heard.containsAll(history().routers()))
                && term.leader.propose(new HistoryCommand.MajorityReturned());
        alertSoon();
        return possible;
    }

    /** Call it once any outage before this term has been logged. */
    void watch() {
        if (!looking) {
            looking = true;
            look();
            alertSoon();
        }
    }

    private void look() {
        if (contact.anyPulls() && term.lacksMajority()) {
            term.stepDown(); // Some venues refuse the pull while this leader has the session.
        }
        List<RouterSeat> heard = contact.withoutAPull();
        if (!heard.isEmpty()
                && !(heard.equals(history().routers())
                        && history().possiblePulls().isEmpty())) {
            term.leader.propose(new HistoryCommand.NoRouterPulled(heard));
        }
        term.after(LOOK_NS, this::look);
    }

    private void alertSoon() {
        if (!alertDue && !history().possiblePulls().isEmpty()) {
            alertDue = true;
            term.after(ALERT_AFTER_NS, this::alertIfOrdersWait);
        }
    }

    private void alertIfOrdersWait() {
        alertDue = false;
        if (!history().possiblePulls().isEmpty()
                && term.leader.ahead().orders().open().anyMatch(history()::mayHaveBeenPulled)) {
            term.leader.propose(
                    new ShardCommand.Alert(
                            "router",
                            "orders from before the loss of the majority are paused, since a router that is away, or has another disk or address, may have pulled their children."
                                    + " If it did, run: crossvenue admin kill desk. If not, start it, or run: crossvenue admin unkill desk"));
        }
    }

    private History history() {
        return term.leader.ahead().history();
    }
}
