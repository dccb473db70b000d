package io.crossvenue.lab.audit;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Compares the prices and fees that a trader was shown with the venues' own, and with what it was shown before. */
final class MoneyChecks {
    private final RunFacts run;
    private final Violations violations;

    /** A figure that a report does not give is {@link Line#UNKNOWN}, and agrees with any. */
    private record Money(long size, long value, long fees) {
        static Money of(List<Line> fills) {
            return new Money(
                    fills.stream().mapToLong(fill -> fill.size).sum(),
                    fills.stream()
                            .mapToLong(fill -> Line.times(fill.price, fill.size))
                            .sum(),
                    fills.stream().mapToLong(fill -> fill.fee).sum());
        }

        static Money filled(Line report) {
            return new Money(report.size, report.value, report.fee);
        }

        static Money traded(Line report) {
            return report.corrections == 0
                    ? filled(report)
                    : new Money(report.size + report.sizeChange, report.tradedValue, report.tradedFee);
        }

        /** Other checks compare sizes. A value may come from an average, which is rounded to a millionth. */
        boolean contradicts(Money other) {
            return size == other.size
                    && (apart(value, other.value, (size + Line.CONTRACT - 1) / Line.CONTRACT)
                            || apart(fees, other.fees, 0));
        }

        private static boolean apart(long one, long other, long most) {
            return one != Line.UNKNOWN && other != Line.UNKNOWN && Math.abs(one - other) > most;
        }

        @Override
        public String toString() {
            return Line.contracts(size) + " for " + text(value) + " with fees of " + text(fees);
        }

        private static String text(long micros) {
            return micros == Line.UNKNOWN ? "?" : Line.dollars(micros);
        }
    }

    MoneyChecks(RunFacts run, Violations violations) {
        this.run = run;
        this.violations = violations;
    }

    void check(Parent parent) {
        List<Money> finals = parent.reports.stream()
                .filter(Line::isFinal)
                .map(Money::filled)
                .distinct()
                .toList();
        if (finals.isEmpty()) {
            return;
        }
        for (Money first : finals) {
            for (Money later : finals) {
                if (first.contradicts(later)) {
                    violations.add("final-changed", parent.id + ": " + first + ", then " + later);
                    return;
                }
            }
        }
        // An operator's fills stand in the order for good. Only its corrections bring it to the venues' figures.
        if (parent.settledByHand() || agree(parent, "filled", finals.stream(), Money.of(parent.fills()))) {
            checkTraded(parent);
        }
    }

    private void checkTraded(Parent parent) {
        List<Line> trades = Stream.concat(parent.fills().stream(), parent.corrections().stream())
                .toList();
        if (trades.stream().anyMatch(trade -> trade.t > run.heardUntil())) {
            return;
        }

        long most = parent.reports.stream()
                .max(Comparator.comparingLong(report -> report.corrections))
                .orElseThrow()
                .corrections;
        if (most >= parent.corrections().size()) {
            Stream<Money> shown = parent.reports.stream()
                    .filter(report -> report.corrections == most)
                    .map(Money::traded);
            agree(parent, "traded", shown, Money.of(parent.standingFills()));
        }
    }

    private boolean agree(Parent parent, String what, Stream<Money> shown, Money theirs) {
        Money wrong = shown.filter(theirs::contradicts).findFirst().orElse(null);
        if (wrong != null) {
            violations.add("final-total", parent.id + " " + what + " " + wrong + ", but venues have " + theirs);
        }
        return wrong == null;
    }
}
