package io.crossvenue.lab.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Checks an order in dollars against the venues' fills. A bust or a lower price frees nothing, so every fill counts as it was made. */
final class AmountCheck {
    private AmountCheck() {}

    /** Gives the submit the size by which the other checks judge it: what it bought, and what the rest would buy at its limit. */
    static void size(Parent parent, Line submit) {
        Line ending = parent.ending();
        long rest = Math.max(0, submit.amount - spent(parent)) / submit.price * Line.CONTRACT;
        submit.size = parent.filled() + (ending != null && ending.status.equals("filled") ? 0 : Math.max(1, rest));
    }

    static void check(Parent parent, Line submit, long slackMicros, Violations violations) {
        long spent = spent(parent);
        String figures = parent.id + " spent " + Line.dollars(spent) + " of " + Line.dollars(submit.amount);
        Line ending = parent.ending();
        if (spent > submit.amount) {
            violations.add("amount-exceeded", figures);
        } else if (ending != null
                && ending.status.equals("filled")
                && !parent.settledByHand()
                && (spent == 0 || submit.amount - mostSpent(parent, ending.t + slackMicros) >= submit.price)) {
            violations.add("final-status", figures + " and is filled, though the rest buys a contract at its limit");
        }
    }

    private static long spent(Parent parent) {
        return parent.fills().stream().mapToLong(AmountCheck::cost).sum();
    }

    /** A router may have heard of any of the corrections that were made by then, so each fill counts at its dearest. */
    private static long mostSpent(Parent parent, long t) {
        Map<List<String>, Long> dearest = new HashMap<>();
        Stream.concat(
                        parent.fills().stream(),
                        parent.corrections().stream().filter(line -> line.sizeChange == 0 && line.t <= t))
                .forEach(trade -> dearest.merge(List.of(trade.id, trade.key), cost(trade), Math::max));
        return dearest.values().stream().mapToLong(cost -> cost).sum();
    }

    private static long cost(Line trade) {
        return Line.times(trade.price, trade.size) + trade.fee;
    }
}
