package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.DeskRewind;
import io.crossvenue.core.desk.DeskStaging;
import io.crossvenue.core.desk.DeskSteps;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.position.PositionRewind;
import io.crossvenue.core.position.Renaming;
import java.util.Iterator;
import java.util.List;

/** The part of a ledger that holds the desk, and does to the rest what each revision requires. */
final class DeskRevisions {
    private final Ledger ledger;
    private Desk desk;
    private DeskStaging staging;

    DeskRevisions(Ledger ledger, Desk desk, DeskStaging staging) {
        this.ledger = ledger;
        this.desk = desk;
        this.staging = staging;
    }

    Desk desk() {
        return desk;
    }

    DeskStaging staging() {
        return staging;
    }

    boolean stage(DeskCommand.StageDesk stage) {
        DeskStaging before = staging;
        staging = staging.plus(stage.token(), stage.index(), stage.slice());
        return !staging.equals(before);
    }

    boolean adopt(DeskCommand.AdoptDesk adopt, long atMicros) {
        Desk whole = Desk.of(staging.joined(adopt.token(), adopt.slices()), desk);
        staging = DeskStaging.NONE;
        return replace(whole, whole.past().after(whole.past().lastSharedWith(desk.past())), atMicros);
    }

    boolean revise(Revision revision, long atMicros) {
        if (revision.number() != desk.revision() + 1) {
            return false;
        }
        if (!(revision.change() instanceof DeskChange.Staged staged)) {
            return replace(desk.after(revision), List.of(revision), atMicros);
        }
        Revision whole = revision.with(staging.joined(revision.token(), staged.slices()));
        Desk next = desk.after(whole);
        staging = DeskStaging.NONE;
        return replace(next, List.of(whole), atMicros);
    }

    boolean take(DeskStop stop, long atMicros) {
        Desk before = desk;
        Desk next = desk.under(DeskStop.plus(desk.stops(), stop));
        if (desk.past().madeBy(stop.token()) != null || next.stops().equals(before.stops())) {
            return false;
        }
        desk = next;
        ledger.sweeper().revised(before, next, List.of(), stop.by(), atMicros);
        sweepBreaches(before, next, true, atMicros); // Shard 0, which raises the alert otherwise, may be away.
        ledger.rulesChanged();
        return true;
    }

    /** @param news the revisions that the old desk lacks: at least one, and abridged if a whole desk is adopted */
    private boolean replace(Desk saved, List<Revision> news, long atMicros) {
        Desk before = desk;
        Desk next = saved.under(before.stops());
        desk = next;
        for (Revision revision : news) {
            ledger.integrity().revised(before, revision);
            if (revision.change() instanceof DeskChange.SetKill set
                    && !set.on()
                    && set.kill().scope() == Kill.Scope.VENUE) {
                ledger.liftQuarantine(set.kill().name(), revision.date(), atMicros);
            }
            if (ledger.ids().shard() == 0) {
                DeskChanges.each(revision.change(), DeskChange.Repaired.class)
                        .forEach(repair -> ledger.alert(new Note(atMicros, revision.by(), repair.note())));
            }
        }
        Revision newest = news.get(news.size() - 1);
        ledger.sweeper().revised(before, next, news, newest.by(), atMicros);
        sweepBreaches(before, next, ledger.ids().shard() == 0, atMicros);
        for (Order order : Relisting.displaced(ledger.orders(), before, next, newest)) {
            ledger.stop(order, Stop.RELISTED, newest.by(), atMicros);
        }
        if (ledger.rules().atLeast(LedgerRules.FROM_0_7_1)) {
            ledger.positions().noteFormerSymbols(before, next, ledger.lastNumber());
            ledger.positions().noteBookedFills(before, next);
        }
        if (ledger.rules().atLeast(LedgerRules.FROM_0_6)) {
            stepBooks(before, next, news, atMicros);
        } else {
            changeBooks(before, next, gone(before, next));
        }
        ledger.rulesChanged();
        return true;
    }

    private void sweepBreaches(Desk before, Desk next, boolean alerts, long atMicros) {
        List<Trader> breached = next.breachedSince(before);
        ledger.sweeper().breached(breached.stream().map(Trader::name).toList());
        if (alerts
                && breached.size() > DeskChanges.NAMED_ROWS_MAX
                && ledger.rules().atLeast(LedgerRules.FROM_0_7_1)) {
            String others = ". " + (breached.size() - 1) + " more traders are past theirs: see 'admin traders'";
            ledger.alert(new Note(atMicros, "loss limit", breached.get(0).describeBreach() + others));
        } else if (alerts) {
            breached.forEach(trader -> ledger.alert(new Note(atMicros, "loss limit", trader.describeBreach())));
        }
    }

    private void stepBooks(Desk before, Desk next, List<Revision> news, long atMicros) {
        if (ledger.rules().atLeast(LedgerRules.FROM_0_7)) {
            ledger.positions().ends.beginKeepingFreed(before.revision());
        }
        DeskRewind toFork = DeskSteps.rewind(before, next, news);
        if (toFork != null && ledger.rules().atLeast(LedgerRules.FROM_0_7)) {
            ledger.integrity().copyDropped(atMicros);
        }
        PositionRewind rewind = toFork == null ? null : new PositionRewind(ledger.positions(), toFork);
        Desk last = rewind == null ? before : rewind.takeBack();
        int followed = next.past().lastSharedWith(before.past());
        for (Iterator<Desk> steps = DeskSteps.between(before, last, next, news).iterator(); steps.hasNext(); ) {
            Desk step = steps.next();
            if (rewind != null && !steps.hasNext()) {
                rewind.finish(last, next, ledger.lastNumber())
                        .forEach(text -> ledger.alert(new Note(atMicros, DeskCopies.AUTHOR, text)));
            }
            new Renaming(ledger.positions())
                    .ofThoseListedElsewhere(last, step, ledger.lastNumber())
                    .ifPresent(text -> ledger.alert(new Note(atMicros, DeskCopies.AUTHOR, text)));
            ledger.positions().ends.keepFreed(last, step, followed, next.revision());
            // One that has left with no retirement was only in a dropped copy, and its positions stay.
            changeBooks(last, step, step.ends().retiredSince(last.ends()));
            last = step;
        }
        ledger.positions().ends.sweep(next);
    }

    private void changeBooks(Desk before, Desk next, List<String> retired) {
        gone(before, next).forEach(ledger::forget);
        ledger.positions().ends.deskChanged(before, next, retired);
    }

    private static List<String> gone(Desk before, Desk next) {
        return next.contractsChangedSince(before).stream()
                .filter(name -> next.contract(name) == null)
                .toList();
    }
}
