package io.crossvenue.core.ledger;

import io.crossvenue.core.cancel.MassCancel;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The part of a ledger that stops the orders which a kill switch or a mass cancel covers. */
final class KillSweeper {
    /** A slice of a sweep looks at no more orders than this, however few of them its switch covers. */
    private static final int VISITS_MAX = 4_000;

    /** Stands for whoever may have thrown a switch in revisions that history no longer has. */
    private static final String BEYOND_HISTORY = "lost desk changes";

    private final Ledger ledger;
    private KillSweeps kills;

    KillSweeper(Ledger ledger, KillSweeps kills) {
        this.ledger = ledger;
        this.kills = kills;
    }

    KillSweeps state() {
        return kills;
    }

    /** Returns whether that is new. */
    boolean slice(DeskCommand.SliceKills slice) {
        KillSweeps before = kills;
        kills = new KillSweeps(true, kills.sweeps(), kills.lossesSliced() || slice.losses());
        return !kills.equals(before);
    }

    /** Covers no order that enters later. */
    void cancel(MassCancel cancel) {
        String trader = cancel.orders().trader();
        if (ledger.orders().indexesOf(trader).openAbove(0, leaseOf(cancel)) != SortedLongs.NONE) {
            kills = kills.plus(new KillSweeps.Sweep(
                    new Kill(Kill.Scope.TRADER, trader), "", 0, ledger.lastNumber(), cancel, false, List.of()));
        }
    }

    /** These traders have broken their limits on daily loss. They share a sweep, since every order is checked against each sweep. */
    void breached(List<String> traders) {
        if (!ledger.rules().atLeast(LedgerRules.FROM_0_7_1)) {
            traders.forEach(
                    trader -> kills = kills.plus(KillSweeps.Sweep.ofBreaches(List.of(trader), ledger.lastNumber())));
            return;
        }
        List<String> withOrders = traders.stream()
                .filter(trader -> ledger.orders().indexesOf(trader).openAbove(0, "") != SortedLongs.NONE)
                .sorted()
                .toList();
        if (!withOrders.isEmpty()) {
            kills = kills.plus(KillSweeps.Sweep.ofBreaches(withOrders, ledger.lastNumber()));
        }
    }

    /** In older logs, a lapse looked through all its trader's orders. */
    private String leaseOf(@Nullable MassCancel cancel) {
        return cancel != null && ledger.rules().atLeast(LedgerRules.FROM_0_6)
                ? cancel.orders().lease()
                : "";
    }

    /** History was lost, so every open order is stopped. */
    void lost(String by, long atMicros) {
        if (kills.lossesSliced()) {
            kills = kills.plus(Kill.DESK, by, ledger.lastNumber());
        } else {
            stopAll(order -> true, by, atMicros);
        }
    }

    /**
     * No order is entered under a switch that is on, and none loses its stop, so only a new switch has work to do.
     *
     * @param news the revisions that lie between the two desks, as far as history has them
     */
    void revised(Desk before, Desk next, List<Revision> news, String by, long atMicros) {
        List<Kill> thrown =
                next.kills().stream().filter(kill -> isNew(kill, before)).toList();
        if (kills.sliced()) {
            thrown.forEach(kill -> kills = kills.plus(kill, by, ledger.lastNumber()));
            if (ledger.rules().atLeast(LedgerRules.FROM_0_4)) {
                missed(before, next, news);
            }
        } else if (!thrown.isEmpty()) {
            stopAll(order -> next.killOf(order.key()) != null, by, atMicros);
        }
    }

    /** A shard that copies the whole desk also acts on each switch that went on and off again meanwhile. */
    private void missed(Desk before, Desk next, List<Revision> news) {
        if (!news.isEmpty()
                && news.get(0).number() > before.revision() + 1
                && before.revision() > 0
                && !next.past().hasEveryEditAfter(before.revision())) {
            kills = kills.plus(Kill.DESK, BEYOND_HISTORY, ledger.lastNumber());
        }
        for (Revision revision : news) {
            DeskChanges.each(revision.change(), DeskChange.SetKill.class)
                    .filter(set -> set.on() && isNew(set.kill(), before))
                    .forEach(set -> kills = kills.plus(set.kill(), revision.by(), ledger.lastNumber()));
            DeskChanges.each(revision.change(), DeskChange.MissedKill.class)
                    .filter(late -> isNew(late.kill(), before))
                    .forEach(late -> kills = kills.plus(late.kill(), revision.by(), lastBefore(late.liftedAtMicros())));
        }
    }

    private long lastBefore(long micros) {
        return ledger.orders()
                .open()
                .filter(order -> order.createdAtMicros() < micros)
                .mapToLong(Order::number)
                .max()
                .orElse(0);
    }

    private static boolean isNew(Kill kill, Desk before) {
        return kill.scope() != Kill.Scope.VENUE && !before.kills().contains(kill);
    }

    /** In one step. */
    private void stopAll(Predicate<Order> covered, String by, long atMicros) {
        for (Order order : ledger.orders().open().filter(covered).toList()) {
            ledger.stop(order, Stop.KILL_SWITCH, by, atMicros);
        }
    }

    /** Takes the next slice, which stops at most this many orders. Returns whether there was one. */
    boolean sweep(int most, long atMicros) {
        if (!kills.pending()) {
            return false;
        }
        OrderTable orders = ledger.orders();
        KillSweeps.Sweep sweep = kills.sweeps().get(0);
        TraderOrders theirs = sweep.kill().scope() == Kill.Scope.TRADER
                ? orders.indexesOf(sweep.kill().name())
                : null;
        long number = sweep.after();
        for (int visits = 0, stops = 0; number < sweep.through(); visits++) {
            Order next = theirs == null
                    ? orders.openAfter(number)
                    : orders.byNumber(theirs.openAbove(number, leaseOf(sweep.cancel())));
            if (next == null || next.number() > sweep.through()) {
                number = sweep.through();
            } else if (visits == VISITS_MAX || stops >= most) {
                break;
            } else {
                number = next.number();
                if (sweep.covers(next) && ledger.stop(next, sweep.reason(), sweep.by(), atMicros)) {
                    stops++;
                }
            }
        }
        kills = kills.advanced(number);
        return true;
    }
}
