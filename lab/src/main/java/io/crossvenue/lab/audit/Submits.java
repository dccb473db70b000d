package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Line.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Joins each submit with its answers, and passes the acknowledged ones on to meet their orders' lines. */
final class Submits {
    private final LinePartitions byOrder;
    private final Figures figures;
    private final Orphans orphans;
    private final Violations violations;

    Submits(LinePartitions byOrder, Figures figures, Orphans orphans, Violations violations) {
        this.byOrder = byOrder;
        this.figures = figures;
        this.orphans = orphans;
        this.violations = violations;
    }

    /** Takes all the lines of one key. */
    void join(List<Line> lines) {
        if (lines.get(0).kind == Kind.EXECUTION) {
            if (lines.size() > 1) {
                violations.add(
                        "bad-record", "execId used twice at " + lines.get(0).key.replace('\n', ' '));
            }
            return;
        }
        lines.sort(Comparator.comparingLong(line -> line.t));
        Line submit = lines.stream()
                .filter(line -> line.kind == Kind.SUBMIT)
                .findFirst()
                .orElse(null);
        if (submit == null) {
            violations.add("bad-record", "key " + lines.get(0).key + " is answered but was never submitted");
            return;
        }
        boolean refused = false;
        boolean inDoubt = false;
        List<String> orderIds = new ArrayList<>(1);
        for (Line line : lines) {
            switch (line.kind) {
                case SUBMIT -> checkSameTerms(submit, line);
                case REFUSED -> refused = true;
                case IN_DOUBT -> inDoubt = true;
                case CANCEL_DUE -> submit.cancelAt = submit.cancelAt == Line.NEVER ? line.t : submit.cancelAt;
                default -> {
                    submit.ackedAt = orderIds.isEmpty() ? line.t : submit.ackedAt;
                    if (!orderIds.contains(line.id)) {
                        orderIds.add(line.id);
                    }
                }
            }
        }
        if (orderIds.isEmpty()) {
            figures.addUnacknowledged(submit, refused);
            if (!refused && !inDoubt) {
                violations.add("no-outcome", submit.key + " was neither acknowledged nor refused");
            }
            if (!refused) {
                orphans.mayBeExplainedBy(submit);
            }
            return;
        }
        if (orderIds.size() > 1) {
            violations.add("key-has-two-orders", submit.key + ": " + String.join(" and ", orderIds));
        }
        if (refused) {
            violations.add("refused-yet-saved", submit.key + " was refused, and is also order " + orderIds.get(0));
        }
        submit.id = orderIds.get(0);
        byOrder.add(submit);
    }

    private void checkSameTerms(Line first, Line again) {
        if (!first.contract.equals(again.contract)
                || first.buy != again.buy
                || first.size != again.size
                || first.price != again.price) {
            violations.add("bad-record", "key " + first.key + " is used again with other terms");
        }
    }
}
