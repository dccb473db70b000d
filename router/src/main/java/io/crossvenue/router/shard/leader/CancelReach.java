package io.crossvenue.router.shard.leader;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.cancel.CancelAllBars;
import io.crossvenue.core.cancel.EngineTime;
import io.crossvenue.core.cancel.MassCancel;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.FixOrigin.SessionLogon;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.LastWord;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which orders a cancel-all ends: those dated before the earliest time at which it may have been sent, and just after.
 * One margin cannot both end every earlier order and spare every order that came 150 ms later, since dates err either way. So there
 * are two: it ends orders up to the first, and is not confirmed if it leaves one up to the second.
 *
 * @param leavesDoubt it spares an open order that may have come before it too, so it must not be confirmed
 */
public record CancelReach(CancelCommand.CancelAll command, boolean leavesDoubt) {
    /** It leaves 50 ms of the promised 150 for the errors of two dates. */
    private static final long REACH_MICROS = 100_000;

    /** A date that spans more than this is vague. */
    private static final long EXACT_MICROS = 60_000;

    /** The search for an order in doubt runs on the leader's thread. If it would take more steps, the doubt stays. */
    private static final int SEARCHED_MAX = 4_000;

    /** The epoch is that of its FIX session, if it has one. */
    public static CancelReach of(
            Ledger ledger, Call.CancelAll call, ChangeDate date, @Nullable SessionEpoch epoch, long nowMicros) {
        CancelAllBars bars = ledger.cancels().cancelAlls();
        String trader = call.orders().trader();
        // An error of the clocks must leave no earlier order alive. But a very old cancel may be the repeat of one that
        // has been forgotten, and must then spare even the orders that followed at once.
        long errorMicros = bars.mayHaveForgotten(trader, date, nowMicros) ? 0 : LastWord.TOLERANCE_MICROS;
        MassCancel cancel = new MassCancel(
                call.orders(),
                reachMicros(date, errorMicros),
                nowMicros,
                call.behind(),
                epoch == null ? null : new SessionLogon(epoch.session().senderCompId(), epoch.logon()),
                call.name().resent(),
                ledger.desk().kills().contains(new Kill(Kill.Scope.TRADER, trader)),
                call.name().sent(),
                date);
        // A repeat stops nothing more, so it leaves the doubt of its first attempt.
        CancelAllBars.Bar bar = new CancelAllBars.Bar(call.orders(), date, call.name());
        CancelAllBars.Bar attempt = bars.firstAttemptOf(bar);
        ChangeDate first = attempt.date();
        boolean takenOver = epoch != null && ledger.epochs().isTakenOver(epoch);
        MassCancel saved = cancel.datedAs(attempt, reachMicros(first, errorMicros));
        boolean leavesDoubt = anyUnstopped(
                ledger,
                trader,
                takenOver ? 0 : sparesFromMicros(saved, attempt),
                order -> saved.sparesInDoubt(order, first.latestMicros() + errorMicros, takenOver));
        return new CancelReach(
                new CancelCommand.CancelAll(cancel, date, call.name()),
                leavesDoubt || (cancel.resent() && bars.has(bar) && firstSparedAnEarlierOrder(ledger, saved, first)));
    }

    /** No order that had entered before this time is spared in doubt. */
    private static long sparesFromMicros(MassCancel saved, CancelAllBars.Bar attempt) {
        ChangeDate date = attempt.date();
        EngineTime sent = attempt.name().sent();
        if (attempt.name().resent() && sent != null && sent.number() != null) {
            // A replay's date is too late by as much as its engine's clock has been set back.
            return date.earliestMicros() - CancelAllBars.KEPT_MICROS;
        }
        return date.latestMicros() - sentMicros(date) > EXACT_MICROS
                ? date.earliestMicros() - LastWord.TOLERANCE_MICROS
                : saved.sparesAfterMicros();
    }

    /** The first attempt's Logon is not stored, so only the orders that it left show that it had been taken over. */
    private static boolean firstSparedAnEarlierOrder(Ledger ledger, MassCancel copy, ChangeDate first) {
        return anyUnstopped(
                ledger,
                copy.orders().trader(),
                0,
                order -> copy.selectsFromBefore(order, first.earliestMicros())
                        && ledger.kills().stopOf(order) == null);
    }

    /** A stated decision has no error of its own. */
    private static long reachMicros(ChangeDate date, long errorMicros) {
        return sentMicros(date) + (date.source() < 0 ? errorMicros : Math.min(errorMicros, REACH_MICROS));
    }

    /** A client that says when it decided is believed. */
    private static long sentMicros(ChangeDate date) {
        return date.source() < 0 ? date.latestMicros() : date.earliestMicros();
    }

    private static boolean anyUnstopped(Ledger ledger, String trader, long sinceMicros, Predicate<Order> inDoubt) {
        Iterator<Order> newest =
                ledger.orders().indexesOf(trader).below(Long.MAX_VALUE, true).iterator();
        for (int searched = 0; newest.hasNext(); searched++) {
            Order order = newest.next();
            if (order.createdAtMicros() < sinceMicros) {
                return false;
            } else if (searched == SEARCHED_MAX || (order.stop() == null && inDoubt.test(order))) {
                return true;
            }
        }
        return false;
    }
}
