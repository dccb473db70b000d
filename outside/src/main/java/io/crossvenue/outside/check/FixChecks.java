package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Execution;
import io.crossvenue.outside.record.OrderView;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What a stock FIX engine hears across dropped connections and dead routers. */
final class FixChecks {
    /** Length, number, the marks of a repeat, sending times, and the cursor. */
    private static final Set<Integer> OF_THE_SESSION = Set.of(9, 34, 43, 97, 52, 122, 527);

    private FixChecks() {}

    static void answers(History history, Tally tally) {
        for (OrderHistory order : history.orders()) {
            if (order.fixSent.isEmpty()) {
                continue;
            }
            boolean answered = order.fixHeard.stream().anyMatch(Fix::answersOrder);
            tally.expect(answered, "neither entered nor refused", order, order.fixHeard);
            boolean refused = order.fixHeard.stream().anyMatch(heard -> heard.has(35, "9") || heard.has(35, "j"));
            if (!refused && order.fixSent.stream().anyMatch(sent -> sent.has(35, "F"))) {
                tally.expectInTime(
                        order.calls(Action.SWEEP).isEmpty(), "its cancel was neither refused nor carried out", order);
            }
        }
    }

    static void complete(History history, Tally tally) {
        Set<String> traders = history.all(Fix.class).stream().map(Fix::trader).collect(Collectors.toSet());
        for (OrderHistory order : history.entered()) {
            OrderView closing = order.closing;
            if (closing == null || !traders.contains(order.intent.trader())) {
                continue;
            }
            Set<Execution> booked = order.reports().stream()
                    .filter(report -> report.has(150, "F"))
                    .map(FixChecks::fill)
                    .collect(Collectors.toSet());
            tally.expect(
                    booked.equals(new HashSet<>(closing.fills())),
                    "other fills over FIX",
                    order,
                    booked,
                    closing.fills());
            long busts = order.reports().stream()
                    .filter(report -> report.has(150, "H"))
                    .map(report -> report.tag(17))
                    .distinct()
                    .count();
            tally.expect(
                    busts == closing.corrections().size(), "other busts over FIX", order, busts, closing.corrections());
            String status =
                    Map.of("filled", "2", "cancelled", "4", "expired", "C").get(closing.status());
            if (status != null) {
                Set<String> ends = order.reports().stream()
                        .filter(Fix::reportsEnd)
                        .map(report -> report.tag(39))
                        .collect(Collectors.toSet());
                tally.expect(ends.equals(Set.of(status)), "another end over FIX", order, ends, closing.status());
            }
        }
    }

    static void repeatsMarked(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            Set<String> execIds = new HashSet<>();
            for (Fix report : order.reports()) {
                if (!report.has(150, "I") && !execIds.add(report.tag(17))) {
                    tally.expect(report.has(97, "Y") || report.has(43, "Y"), "an unmarked repeat", report);
                }
            }
        }
    }

    static void oneStory(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            Map<String, Map<Integer, String>> stories = new HashMap<>();
            for (Fix report : order.reports()) {
                Map<Integer, String> story = new HashMap<>(report.tags());
                story.keySet().removeAll(OF_THE_SESSION);
                Map<Integer, String> first = stories.putIfAbsent(report.tag(17), story);
                if (first != null && !report.has(150, "I")) {
                    tally.expect(story.equals(first), "one ExecID with two sets of fields", first, story);
                }
            }
        }
    }

    static void sums(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            for (Fix report : order.reports()) {
                long leaves = Long.parseLong(report.tag(151));
                long rest = Long.parseLong(report.tag(38)) - Long.parseLong(report.tag(14));
                boolean cutShort = report.has(39, "4") || report.has(39, "C");
                tally.expect(leaves == (cutShort ? 0 : rest), "LeavesQty is not what is left", report);
                if (report.has(150, "D")) {
                    tally.expect(!report.tag(378).isEmpty(), "a restatement with no reason", report);
                }
            }
        }
    }

    static void goesForward(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            List<Fix> reports = order.reports().stream()
                    .filter(report -> !report.has(43, "Y"))
                    .toList();
            for (int i = 1; i < reports.size(); i++) {
                Fix before = reports.get(i - 1);
                Fix after = reports.get(i);
                if (before.logon() == after.logon()) {
                    boolean shrank =
                            Long.parseLong(after.tag(14)) < Long.parseLong(before.tag(14)) && !after.has(150, "H");
                    boolean reopened = before.reportsEnd() && !after.reportsEnd();
                    tally.expect(!shrank && !reopened, "went back within a session", before, after);
                }
            }
        }
    }

    static void valid(History history, Tally tally) {
        for (Fix message : history.all(Fix.class)) {
            tally.expect(!message.has(35, "3"), "one side rejected a message", message);
        }
    }

    /** A fill's ExecID is its child's id, a colon, and the venue's execution id. */
    static Execution fill(Fix report) {
        String execId = report.tag(17).substring(report.tag(17).indexOf(':') + 1);
        return new Execution(
                Execution.FILL,
                report.tag(198),
                execId,
                Long.parseLong(report.tag(32)),
                new BigDecimal(report.tag(31)),
                new BigDecimal(report.tag(12)));
    }
}
