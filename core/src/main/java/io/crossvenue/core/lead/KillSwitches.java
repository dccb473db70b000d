package io.crossvenue.core.lead;

import io.crossvenue.core.lead.expiry.NearestFirst;
import io.crossvenue.core.lead.jobs.PacedJobs;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.order.Order;
import org.jspecify.annotations.Nullable;

/**
 * Stops the orders that a kill switch or a mass cancel covers, a few at a time. The ledger's sweep goes by age, and misses none. A faster
 * search runs ahead of it, and once that has been through the book, the orders nearest the market go first.
 */
final class KillSwitches {
    private static final int ORDERS_PER_STEP = 8;
    private static final int SEARCHED_PER_STEP = 128;

    private final Proposals proposals;
    private final PacedJobs jobs;
    private final NearestFirst found;
    /** The number of the last order searched. */
    private long searched;

    private boolean searching = true;
    private boolean underWay;
    private boolean inStep;
    private boolean sweepsTurn;

    KillSwitches(Proposals proposals, PacedJobs jobs, NearestFirst found) {
        this.proposals = proposals;
        this.jobs = jobs;
        this.found = found;
    }

    /** Starts on any switch that has been thrown, under this leader or an earlier one. Never call it from a command. */
    void follow() {
        if (!underWay && proposals.ledger().kills().pending()) {
            underWay = true;
            jobs.run(this::step);
        }
    }

    /** Another switch may have been thrown. */
    void searchAgain() {
        searched = 0;
        searching = true;
        found.clear();
    }

    void changed(long order) {
        if (inStep) {
            jobs.actedOn(order);
        }
    }

    private boolean step() {
        // The search may be past a new cancel's orders, and bots cancel too often for it to start again each time.
        sweepsTurn = !sweepsTurn;
        if (sweepsTurn && proposals.ledger().kills().cancelShares()) {
            sweep();
        } else if (searching) {
            search();
        } else if (found.isEmpty()) {
            sweep();
        } else {
            stop(proposals.ledger().orders().byNumber(found.take()));
        }
        underWay = proposals.ledger().kills().pending();
        if (!underWay) {
            searchAgain();
        }
        return underWay;
    }

    private void search() {
        for (int visits = 0; visits < SEARCHED_PER_STEP && searching; visits++) {
            Order next = proposals.ledger().orders().openAfter(searched);
            searching = next != null;
            if (next != null) {
                searched = next.number();
                if (proposals.ledger().kills().by(next) != null && !found.keep(searched)) {
                    stop(next);
                    return;
                }
            }
        }
        // So a trader's few orders do not wait for a search of the whole book.
        sweep();
    }

    private void stop(@Nullable Order order) {
        if (order != null && proposals.ledger().kills().by(order) != null) {
            jobs.attend(order.number());
        }
    }

    private void sweep() {
        inStep = true;
        proposals.propose(new DeskCommand.SweepKills(ORDERS_PER_STEP));
        inStep = false;
    }
}
