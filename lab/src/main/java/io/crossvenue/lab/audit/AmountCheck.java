package io.crossvenue.lab.audit;

/** Checks an order in dollars against the venues' fills. A bust frees nothing, so every fill counts as it was made. */
final class AmountCheck {
    private AmountCheck() {}

    /** Gives the submit the size by which the other checks judge it: what it bought, and what the rest would buy at its limit. */
    static void size(Parent parent, Line submit) {
        Line ending = parent.ending();
        long rest = Math.max(0, submit.amount - spent(parent)) / submit.price * Line.CONTRACT;
        submit.size = parent.filled() + (ending != null && ending.status.equals("filled") ? 0 : Math.max(1, rest));
    }

    static void check(Parent parent, Line submit, Violations violations) {
        long spent = spent(parent);
        String figures = parent.id + " spent " + Line.dollars(spent) + " of " + Line.dollars(submit.amount);
        Line ending = parent.ending();
        if (spent > submit.amount) {
            violations.add("amount-exceeded", figures);
        } else if (ending != null
                && ending.status.equals("filled")
                && !parent.settledByHand()
                && parent.corrections().stream().allMatch(correction -> correction.sizeChange < 0)
                && (spent == 0 || submit.amount - spent >= submit.price)) {
            violations.add("final-status", figures + " and is filled, though the rest buys a contract at its limit");
        }
    }

    private static long spent(Parent parent) {
        return parent.fills().stream()
                .mapToLong(fill -> Line.times(fill.price, fill.size) + fill.fee)
                .sum();
    }
}
