package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.history.HistoryIntegrity;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.OrderIds;

/** Joins a ledger to its {@link HistoryIntegrity}, which knows neither the ledger nor its commands. */
record HistoryOwner(Ledger ledger) implements HistoryIntegrity.Owner {
    @Override
    public OrderIds ids() {
        return ledger.ids();
    }

    @Override
    public Desk desk() {
        return ledger.desk();
    }

    @Override
    public long lastNumber() {
        return ledger.lastNumber();
    }

    @Override
    public void skipTo(long count) {
        // Cursors are compared with the number at which a loss is declared, so that must be past every version.
        ledger.skipTo(ledger.rules().atLeast(LedgerRules.FROM_0_6) ? Math.max(count, ledger.version() + 1) : count);
    }

    @Override
    public void stopOpenOrders(String by, long atMicros) {
        ledger.sweeper().lost(by, atMicros);
    }

    @Override
    public void alert(Note alert) {
        ledger.alert(alert);
    }

    @Override
    public void rulesChanged() {
        ledger.rulesChanged();
    }
}
