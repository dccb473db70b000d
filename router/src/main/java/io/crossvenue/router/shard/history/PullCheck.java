package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.core.history.History;
import io.crossvenue.core.history.PossiblePull;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.router.clock.RouterContact;
import io.crossvenue.router.shard.leader.LeaderTerm;

/** Logs a {@link PossiblePull} after an outage, and ends it once every router has said that it made none. */
final class PullCheck {
    private static final long LOOK_NS = 50 * Time.MILLIS;
    /** Most doubts end sooner, by a venue's list or a router's return. */
    private static final long ALERT_AFTER_NS = 5_000 * Time.MILLIS;

    private final RouterContact contact;
    private final LeaderTerm term;
    private boolean looking;

    PullCheck(RouterContact contact, LeaderTerm term) {
        this.contact = contact;
        this.term = term;
    }

    /** Returns whether a pull is possible. */
    boolean majorityReturned() {
        return !contact.rulesOutAPull() && term.leader.propose(new HistoryCommand.MajorityReturned());
    }

    /** Call it when the ledger may have a new doubt, or an earlier leader's. */
    void watch() {
        if (!looking && !history().possiblePulls().isEmpty()) {
            look();
            term.after(ALERT_AFTER_NS, this::alertIfOrdersWait);
        }
    }

    private void look() {
        if (contact.rulesOutAPull()) {
            term.leader.propose(new HistoryCommand.NoRouterPulled());
        }
        looking = !history().possiblePulls().isEmpty();
        if (looking) {
            term.after(LOOK_NS, this::look);
        }
    }

    private void alertIfOrdersWait() {
        if (looking && term.leader.ahead().orders().open().anyMatch(history()::mayHaveBeenPulled)) {
            term.leader.propose(
                    new ShardCommand.Alert(
                            "router",
                            "orders from before the loss of the majority are paused, since a router that is still away may have pulled their children."
                                    + " If it did, run: crossvenue admin kill desk. If not, start it, or run: crossvenue admin unkill desk"));
        }
    }

    private History history() {
        return term.leader.ahead().history();
    }
}
