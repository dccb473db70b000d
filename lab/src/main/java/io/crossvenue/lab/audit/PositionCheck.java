package io.crossvenue.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the positions that the routers gave at the end of a run with the venues' records: each venue's size, the cash and
 * the fees, exactly. A position is left out only if a venue has a trade in it that the routers need not have heard of yet.
 */
final class PositionCheck {
    private final RunFacts run;
    private final Violations violations;
    private final Map<Holder, Sums> shown = new HashMap<>();
    private final Map<Holder, Sums> traded = new HashMap<>();
    private final Set<Holder> unsure = new HashSet<>();

    /** Those with a fill whose trader is not known, since its order was never acknowledged. */
    private final Set<String> unsureContracts = new HashSet<>();

    private final Map<String, Long> operatorsPayouts = new HashMap<>();
    private final Map<List<String>, Result> venuesResults = new HashMap<>();
    private final Set<String> retired = new HashSet<>();
    /** What each position's settlements add up to, as sales at their payouts. */
    private final Map<Holder, Sums> settled = new HashMap<>();

    private boolean read;
    private boolean settlementsRead;

    /** An empty contract stands for all those that have retired, which a broker has for all its accounts together. */
    record Holder(String trader, String account, String contract) {
        String name() {
            return (trader + " " + account).strip();
        }

        static Holder of(Line submit) {
            return new Holder(submit.key.split("/", 2)[0], submit.account, submit.contract);
        }
    }

    private record Result(long payout, long t) {}

    /** A venue where nothing is held has no entry. */
    private record Sums(Map<String, Long> byVenue, long cash, long fees) {
        static final Sums NONE = new Sums(Map.of(), 0, 0);

        static Sums of(String venue, long size, long price, long fee) {
            return new Sums(Map.of(venue, size), -Line.times(price, size) - fee, fee);
        }

        Sums negated() {
            Map<String, Long> opposite = new TreeMap<>(byVenue);
            opposite.replaceAll((venue, size) -> -size);
            return new Sums(opposite, -cash, -fees);
        }

        Sums plus(Sums other) {
            Map<String, Long> both = new TreeMap<>(byVenue);
            other.byVenue.forEach((venue, size) -> both.merge(venue, size, Long::sum));
            both.values().removeIf(size -> size == 0);
            return new Sums(both, cash + other.cash, fees + other.fees);
        }

        @Override
        public String toString() {
            return byVenue.entrySet().stream()
                            .map(part -> part.getKey() + " " + Line.contracts(part.getValue()))
                            .toList()
                    + " with cash " + Line.dollars(cash) + " and fees " + Line.dollars(fees);
        }
    }

    PositionCheck(RunFacts run, Violations violations) {
        this.run = run;
        this.violations = violations;
    }

    /** Takes a line of {@link Audit#POSITION_RECORD}. */
    void read(LineFields fields) {
        switch (fields.text("event")) {
            case "page" -> readPage(fields.text("trader"), fields.json());
            case "resolve" -> operatorsPayouts.put(fields.text("contract"), fields.money("payout"));
            case "settlements" -> readSettlements(fields.json());
            case "retire" -> retired.add(fields.text("contract"));
            default -> violations.add("positions-unread", fields.textOrEmpty("reason"));
        }
    }

    void resolved(String venue, LineFields fields) {
        venuesResults.put(
                List.of(venue, fields.text("contract")), new Result(fields.money("payout"), fields.whole("t", 0)));
    }

    void add(Parent parent) {
        if (parent.submit == null) {
            parent.children.stream()
                    .filter(child -> child.filled > 0)
                    .forEach(child -> unsureContracts.add(child.order.contract));
        } else if (!heardInFull(parent)) {
            unsure.add(Holder.of(parent.submit));
        } else if (parent.filled() > 0) {
            Holder holder = Holder.of(parent.submit);
            Sums sums = traded.getOrDefault(holder, Sums.NONE);
            for (Line fill : parent.standingFills()) {
                sums = sums.plus(Sums.of(fill.venue, parent.submit.buy ? fill.size : -fill.size, fill.price, fill.fee));
            }
            traded.put(holder, sums);
        }
    }

    /** Call it once every order has been added. */
    void check() {
        Map<Holder, Sums> expected = new HashMap<>();
        traded.forEach((holder, sums) -> expected.merge(shownUnder(holder), paidOut(holder, sums), Sums::plus));
        Set<Holder> leftOut = unsure.stream().map(this::shownUnder).collect(Collectors.toSet());
        if (!Collections.disjoint(unsureContracts, retired)) {
            unsureContracts.add("");
        }
        Stream.concat(expected.keySet().stream(), shown.keySet().stream())
                .distinct()
                .filter(holder -> read && !leftOut.contains(holder) && !unsureContracts.contains(holder.contract))
                .forEach(holder -> compare(
                        holder, shown.getOrDefault(holder, Sums.NONE), expected.getOrDefault(holder, Sums.NONE)));
        Stream.concat(traded.keySet().stream(), settled.keySet().stream())
                .distinct()
                .filter(holder -> settlementsRead
                        && !unsure.contains(holder)
                        && !unsureContracts.contains(holder.contract)
                        && resultsAreDue(holder.contract))
                .forEach(this::compareSettlements);
    }

    private boolean resultsAreDue(String contract) {
        return operatorsPayouts.containsKey(contract)
                || venuesResults.entrySet().stream()
                        .noneMatch(
                                each -> each.getKey().get(1).equals(contract) && each.getValue().t > run.heardUntil());
    }

    private void compareSettlements(Holder holder) {
        Sums held = traded.getOrDefault(holder, Sums.NONE);
        Sums due = paidOut(holder, held).plus(held.negated());
        Sums rows = settled.getOrDefault(holder, Sums.NONE);
        if (!rows.equals(due)) {
            violations.add(
                    "wrong-settlement",
                    holder.name() + " in " + holder.contract + " was paid " + rows + ", but venues have " + due);
        }
    }

    private void readSettlements(JsonNode line) {
        settlementsRead = true;
        for (JsonNode row : line.path("rows")) {
            LineFields fields = new LineFields(row);
            settled.merge(
                    new Holder(fields.text("trader"), fields.text("account"), fields.text("contract")),
                    Sums.NONE.plus(new Sums(
                            Map.of(fields.text("venue"), -fields.sizeChange("size")), fields.money("cash"), 0)),
                    Sums::plus);
        }
    }

    private void compare(Holder holder, Sums ours, Sums theirs) {
        if (!ours.equals(theirs)) {
            violations.add(
                    "wrong-position",
                    holder.name() + " in "
                            + (holder.contract.isEmpty() ? "retired contracts" : holder.contract) + " shows " + ours
                            + ", but venues have " + theirs);
        }
    }

    private void readPage(String trader, JsonNode page) {
        read = true;
        page.path("positions")
                .forEach(row -> shown.put(
                        new Holder(
                                trader,
                                row.path("account").asText(""),
                                row.path("contract").asText()),
                        sums(row)));
        shown.put(new Holder(trader, "", ""), sums(page.path("retired")));
    }

    private static Sums sums(JsonNode row) {
        LineFields parts = new LineFields(row.path("byVenue"));
        Map<String, Long> byVenue = new HashMap<>();
        parts.json().fieldNames().forEachRemaining(venue -> byVenue.put(venue, parts.sizeChange(venue)));
        LineFields fields = new LineFields(row);
        return Sums.NONE.plus(new Sums(byVenue, fields.money("cash"), fields.money("fees")));
    }

    /** Whether its trader was told of all its trades, or must have been. */
    private boolean heardInFull(Parent parent) {
        boolean allDue = Stream.concat(parent.fills().stream(), parent.corrections().stream())
                .allMatch(trade -> trade.t <= run.heardUntil());
        return (allDue && parent.ending() != null)
                || (!parent.settledByHand()
                        && parent.reports.stream()
                                .anyMatch(report -> report.size == parent.filled()
                                        && report.corrections
                                                >= parent.corrections().size()));
    }

    private Holder shownUnder(Holder holder) {
        return retired.contains(holder.contract) ? new Holder(holder.trader, "", "") : holder;
    }

    /** A venue's result that is not yet due counts only if the routers show that venue's part as paid. */
    private Sums paidOut(Holder holder, Sums held) {
        Sums paid = held;
        for (Map.Entry<String, Long> part : held.byVenue.entrySet()) {
            Result result = venuesResults.get(List.of(part.getKey(), holder.contract));
            Long payout = operatorsPayouts.get(holder.contract);
            if (payout == null
                    && result != null
                    && (result.t <= run.heardUntil()
                            || !shown.getOrDefault(holder, Sums.NONE).byVenue.containsKey(part.getKey()))) {
                payout = result.payout;
            }
            paid = payout == null ? paid : paid.plus(Sums.of(part.getKey(), -part.getValue(), payout, 0));
        }
        return paid;
    }
}
