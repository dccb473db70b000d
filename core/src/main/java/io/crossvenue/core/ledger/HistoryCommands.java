package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.history.HistoryIntegrity;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.OrderIds;

/** Joins a ledger to its {@link HistoryIntegrity}, which knows neither the ledger nor its commands. */
record HistoryCommands(Ledger ledger) implements HistoryIntegrity.Owner {
    static boolean apply(HistoryIntegrity history, OrderTable orders, Command.OfHistory command, long atMicros) {
        if (command instanceof Command.CancelChild cancel) {
            return history.cancel(orders.byNumber(cancel.order()), cancel.childId());
        } else if (command instanceof Command.BeginChecks begin) {
            return history.begin(begin.sinceMicros());
        } else if (command instanceof Command.Restarted start) {
            return history.restarted(
                    start.serial(), start.lastEntryMicros(), start.venues(), start.closed(), start.copied(), atMicros);
        } else if (command instanceof Command.ArchiveLost archive) {
            return history.archiveLost(archive.through(), archive.venues(), atMicros);
        } else if (command instanceof Command.NameForgotten forgotten) {
            return history.nameForgotten(forgotten.orderIds(), atMicros);
        } else if (command instanceof Command.Unlisted) {
            return history.unnamed(atMicros);
        } else if (command instanceof Command.DropForgotten) {
            return history.dropForgotten();
        } else if (command instanceof Command.Listed listed) {
            return history.listed(listed.venue(), listed.throughMicros());
        } else if (command instanceof Command.AwaitNewVenues) {
            return history.awaitNewVenues();
        } else if (command instanceof Command.Reopened) {
            return history.reopened();
        } else if (command instanceof Command.Waive waive) {
            return history.waive(waive.venue(), waive.by(), atMicros);
        } else if (command instanceof Command.UnloggedCancel cancel) {
            return history.unlogged(cancel.venue(), cancel.childId(), atMicros);
        }
        Command.HistoryLost lost = (Command.HistoryLost) command;
        return history.lost(lost.serial(), lost.order(), lost.evidence(), atMicros);
    }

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
        ledger.skipTo(count);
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
