package io.crossvenue.lab.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that no reduce-only order took its trader's or its account's position past zero, on a venue or on all together. A bust counts against a close
 * only once the router has had the time to hear of it and to withdraw the close's child.
 */
final class ClosingCheck {
    private final RunFacts run;
    private final Violations violations;
    private final Map<PositionCheck.Holder, List<Trade>> trades = new HashMap<>();

    /** An operator's word may have been wrong. */
    private final Set<PositionCheck.Holder> settledByHand = new HashSet<>();

    /**
     * @param bustToldAt when a report first showed the bust, which proves that the router had heard of it
     * @param committedAt from when the router could do no more to prevent the fill
     */
    private record Trade(Line submit, Line child, Line fill, long bustedAt, long bustToldAt, long committedAt) {}

    ClosingCheck(RunFacts run, Violations violations) {
        this.run = run;
        this.violations = violations;
    }

    void add(Parent parent) {
        Line submit = parent.submit;
        if (submit == null || !run.hasCloses) {
            return;
        }
        if (parent.settledByHand()) {
            settledByHand.add(PositionCheck.Holder.of(submit));
        }
        for (Parent.Child child : parent.children) {
            for (Line fill : child.fills) {
                long bustedAt = child.corrections.stream()
                        .filter(each -> each.sizeChange < 0 && each.key.equals(fill.key))
                        .mapToLong(bust -> bust.t)
                        .min()
                        .orElse(Spans.FOR_EVER);
                trades.computeIfAbsent(PositionCheck.Holder.of(submit), holder -> new ArrayList<>())
                        .add(new Trade(
                                submit,
                                child.order,
                                fill,
                                bustedAt,
                                toldAt(parent, bustedAt),
                                committedAt(parent, child, fill)));
            }
        }
    }

    /** The first report since the bust that takes off all that had been busted by its time. */
    private static long toldAt(Parent parent, long bustedAt) {
        return parent.reports.stream()
                .filter(report -> report.t >= bustedAt
                        && report.sizeChange
                                <= parent.corrections().stream()
                                        .filter(each -> each.t <= report.t)
                                        .mapToLong(each -> each.sizeChange)
                                        .sum())
                .mapToLong(report -> report.t)
                .findFirst()
                .orElse(Spans.FOR_EVER);
    }

    private static long committedAt(Parent parent, Parent.Child child, Line fill) {
        return child.order.ioc
                ? child.sentAt()
                : parent.requests(Line.Kind.CANCEL_READ, child.order.id).stream()
                        .mapToLong(cancel -> cancel.t)
                        .reduce(fill.t, Math::min);
    }

    void check() {
        trades.forEach((holder, all) -> all.stream()
                .filter(trade -> trade.submit.reduceOnly && !settledByHand.contains(holder))
                .forEach(close -> check(close, all)));
    }

    private void check(Trade close, List<Trade> all) {
        long there = 0;
        long net = 0;
        for (Trade other : all) {
            long size = other.fill.t <= close.fill.t ? closable(close, other) : 0;
            there += other.fill.venue.equals(close.fill.venue) ? size : 0;
            net += size;
        }
        long left = close.submit.closesNet() ? Math.min(there, net) : there;
        if (left < 0) {
            violations.add(
                    "closed-past-zero",
                    close.child.id + " at " + close.fill.venue + " went " + Line.contracts(-left) + " past zero "
                            + (there < 0 ? "there" : "on all venues together") + " at t=" + close.fill.t);
        }
    }

    /** What an earlier trade added to the size that the close could have. */
    private long closable(Trade close, Trade other) {
        if (other.submit.buy != close.submit.buy) {
            return mustAllowForBust(close, other) ? 0 : other.fill.size;
        }
        return other.bustedAt > close.fill.t ? -other.fill.size : 0;
    }

    private boolean mustAllowForBust(Trade close, Trade busted) {
        return Math.min(busted.bustToldAt, busted.bustedAt + RunFacts.HEARD_WITHIN_MICROS) < close.submit.t
                || couldWithdrawFor(close, busted.bustToldAt)
                        > run.venue(close.fill.venue).retryMicros()
                || couldWithdrawFor(close, busted.bustedAt) > RunFacts.HEARD_WITHIN_MICROS;
    }

    /** For how long since then the shard and the venue were both at work, before it was too late to prevent the close's fill. */
    private long couldWithdrawFor(Trade close, long since) {
        Spans time = Spans.of(since, close.committedAt).without(run.venue(close.fill.venue).away);
        return Math.max(
                run.outages.faultless(close.submit, time), run.outages.routing(close.submit, close.fill.venue, time));
    }
}
