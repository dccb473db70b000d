package io.crossvenue.lab.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that no reduce-only order took its trader's position on a venue past zero. The router cannot have allowed for a bust
 * that it had yet to hear of, so that alone does not count.
 */
final class ClosingCheck {
    private final RunFacts run;
    private final Violations violations;
    private final Map<Stake, List<Trade>> trades = new HashMap<>();

    /** An operator's word may have been wrong. */
    private final Set<PositionCheck.Holder> settledByHand = new HashSet<>();

    private record Stake(PositionCheck.Holder holder, String venue) {}

    private record Trade(Line submit, Line child, Line fill, long bustedAt) {}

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
                trades.computeIfAbsent(
                                new Stake(PositionCheck.Holder.of(submit), fill.venue), stake -> new ArrayList<>())
                        .add(new Trade(submit, child.order, fill, bustedAt));
            }
        }
    }

    void check() {
        trades.forEach((stake, all) -> all.stream()
                .filter(trade -> trade.submit.reduceOnly && !settledByHand.contains(stake.holder))
                .forEach(close -> check(close, all)));
    }

    private void check(Trade close, List<Trade> all) {
        long left = all.stream()
                .filter(other -> other.fill.t <= close.fill.t)
                .mapToLong(other -> closable(close, other))
                .sum();
        if (left < 0) {
            violations.add(
                    "closed-past-zero",
                    close.child.id + " at " + close.fill.venue + " went " + Line.contracts(-left) + " past zero at t="
                            + close.fill.t);
        }
    }

    /** What an earlier trade added to the size that the close could have. */
    private static long closable(Trade close, Trade other) {
        if (other.submit.buy != close.submit.buy) {
            return other.bustedAt < close.submit.t - RunFacts.HEARD_WITHIN_MICROS ? 0 : other.fill.size;
        }
        return other.bustedAt > close.fill.t ? -other.fill.size : 0;
    }
}
