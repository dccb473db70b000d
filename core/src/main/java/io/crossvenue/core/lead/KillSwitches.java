package io.crossvenue.core.lead;

import io.crossvenue.core.ledger.Command;

/** Has the ledger stop the orders that a kill switch covers, a few at a time and as fast as they end. */
final class KillSwitches {
    private static final int ORDERS_PER_STEP = 8;

    private final Proposals proposals;
    private final PacedJobs jobs;
    private boolean underWay;
    private boolean inStep;

    KillSwitches(Proposals proposals, PacedJobs jobs) {
        this.proposals = proposals;
        this.jobs = jobs;
    }

    /** Starts on any switch that has been thrown, under this leader or an earlier one. Never call it from a command. */
    void follow() {
        if (!underWay && proposals.ledger().kills().pending()) {
            underWay = true;
            jobs.run(this::step);
        }
    }

    void changed(long order) {
        if (inStep) {
            jobs.actedOn(order);
        }
    }

    private boolean step() {
        inStep = true;
        proposals.propose(new Command.SweepKills(ORDERS_PER_STEP));
        inStep = false;
        underWay = proposals.ledger().kills().pending();
        return underWay;
    }
}
