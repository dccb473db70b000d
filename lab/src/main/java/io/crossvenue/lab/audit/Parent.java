package io.crossvenue.lab.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that the records say about one order id. */
final class Parent {
    private static final Pattern CHILD_ID = Pattern.compile("(?=.{1,32}$)[^-]+-[1-9][0-9]*");

    final String id;
    /** In the order in which venues read them. */
    final List<Child> children = new ArrayList<>();
    /** In the order heard. */
    final List<Line> reports = new ArrayList<>();
    /** Cancels, queries and replies that were kept back, including those about children that never arrived. */
    final List<Line> requests = new ArrayList<>();
    /** Null if it was never acknowledged. */
    @Nullable
    Line submit;

    private final Violations violations;

    Parent(List<Line> lines, Violations violations) {
        this.violations = violations;
        id = lines.get(0).orderId();
        Map<String, Child> byId = new HashMap<>();
        for (Line line : lines) {
            switch (line.kind) {
                case SUBMIT -> addSubmit(line);
                case REPORT -> reports.add(line);
                case CHILD -> addChild(line, byId);
                case CANCEL, CANCEL_READ, QUERY, WITHHELD -> requests.add(line);
                default -> addOutcome(line, byId.get(line.id));
            }
        }
        children.sort(Comparator.comparingLong(child -> child.order.t));
        reports.sort(Comparator.comparingLong(report -> report.t));
        for (Line request : requests) {
            Child child = byId.get(request.id);
            if (child != null && request.kind == Line.Kind.QUERY) {
                child.queries++;
            }
        }
        if (submit != null && submit.amount != 0) {
            AmountCheck.size(this, submit);
        }
    }

    long filled() {
        return children.stream().mapToLong(child -> child.filled).sum();
    }

    List<Line> fills() {
        return children.stream().flatMap(child -> child.fills.stream()).toList();
    }

    List<Line> corrections() {
        return children.stream().flatMap(child -> child.corrections.stream()).toList();
    }

    /** The fills that were not busted, each with its latest figures. */
    List<Line> standingFills() {
        Map<List<String>, Line> standing = new HashMap<>();
        Stream.concat(fills().stream(), corrections().stream())
                .forEach(trade -> standing.compute(
                        List.of(trade.id, trade.key), (fill, old) -> trade.sizeChange < 0 ? null : trade));
        return List.copyOf(standing.values());
    }

    List<Line> requests(Line.Kind kind, String childId) {
        return requests.stream()
                .filter(request -> request.kind == kind && request.id.equals(childId))
                .toList();
    }

    /** Those that read one of its children, or were asked about one. */
    Set<String> venues() {
        return Stream.concat(children.stream().map(child -> child.order), requests.stream())
                .map(line -> line.venue)
                .collect(Collectors.toSet());
    }

    /** A slow answer can be older than the reports that were heard while it was on its way, so it dates from its request. */
    String lastStatus() {
        return reports.stream()
                .reduce((newest, next) -> knownFrom(next) >= knownFrom(newest) ? next : newest)
                .map(report -> report.status)
                .orElse("unheard");
    }

    private static long knownFrom(Line report) {
        return report.began == Line.NEVER ? report.t : report.began;
    }

    boolean settledByHand() {
        return reports.stream().anyMatch(report -> report.byHand);
    }

    /** The first report of a final state. */
    @Nullable
    Line ending() {
        return reports.stream().filter(Line::isFinal).findFirst().orElse(null);
    }

    private void addSubmit(Line line) {
        if (submit == null) {
            submit = line;
        } else {
            violations.add("order-has-two-keys", id + ": " + submit.key + " and " + line.key);
        }
    }

    private void addChild(Line order, Map<String, Child> byId) {
        Child child = new Child(order);
        children.add(child);
        Child earlier = byId.put(order.id, child);
        if (earlier != null) {
            violations.add("duplicate-child", earlier + ", and again at " + order.venue);
            child.repeat = true;
        }
        if (!CHILD_ID.matcher(order.id).matches()) {
            violations.add("bad-child-id", child.toString());
        }
    }

    private void addOutcome(Line line, @Nullable Child child) {
        if (child == null || !child.order.venue.equals(line.venue)) {
            // A venue may answer a query about a child that it never saw.
            if (line.kind != Line.Kind.ANSWERED) {
                violations.add("bad-record", line.venue + " has no order line before the outcome of " + line.id);
            }
        } else if (line.kind == Line.Kind.FILL) {
            child.fills.add(line);
            child.filled += line.size;
            if (child.filled > child.size && !child.repeat) {
                violations.add(
                        "bad-record",
                        child + " has filled " + Line.contracts(child.filled) + " of " + Line.contracts(child.size));
            }
        } else if (line.kind == Line.Kind.REDUCE) {
            child.size = Math.min(child.size, line.size);
            child.reductions.add(line);
        } else if (line.kind == Line.Kind.REST) {
            child.restedAt = line.t;
        } else if (line.kind == Line.Kind.CORRECTION) {
            child.corrections.add(line);
        } else if (line.kind == Line.Kind.DONE) {
            child.done = line;
        } else {
            child.answeredAt = Math.min(child.answeredAt, line.t);
        }
    }

    /** One new-order message that a venue read, and what became of it. */
    static final class Child {
        final Line order;
        final List<Line> fills = new ArrayList<>(2);
        final List<Line> corrections = new ArrayList<>(0);
        final List<Line> reductions = new ArrayList<>(0);

        @Nullable
        Line done;

        boolean repeat;

        /** After any reductions. */
        long size;

        long filled;
        long queries;
        long restedAt = Line.NEVER;
        long answeredAt = Long.MAX_VALUE;

        Child(Line order) {
            this.order = order;
            size = order.size;
        }

        /** When it left its router. If its message does not say, when its venue read it. */
        long sentAt() {
            return order.began == Line.NEVER ? order.t : order.began;
        }

        /** When the venue's engine took it, which can be long after the venue read it. */
        long arrivedAt() {
            return restedAt != Line.NEVER ? restedAt : done == null ? Spans.FOR_EVER : done.t;
        }

        /** Its place among its order's children, from 1. It is 0 if its id is malformed. */
        int number() {
            String digits = order.id.substring(order.id.lastIndexOf('-') + 1);
            return digits.matches("[0-9]{1,9}") ? Integer.parseInt(digits) : 0;
        }

        @Override
        public String toString() {
            return order.id + " at " + order.venue;
        }
    }
}
