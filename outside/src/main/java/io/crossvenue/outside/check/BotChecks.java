package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Event.Outage;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.Terms;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A bot's ways out. They stop the orders that they should, and no others. */
final class BotChecks {
    private static final long LEASE = Terms.LEASE_MS * 1_000L;
    private static final long LAPSE_LAG_MAX = Micros.SECOND;

    private BotChecks() {}

    /** All of one trader's attempts state one decision. */
    static void cancelAll(History history, Tally tally) {
        for (String trader : history.subjectsOf(Action.CANCEL_ALL)) {
            List<Call> attempts = callsOf(history, Action.CANCEL_ALL, trader);
            attempts.stream().filter(Call::succeeded).findFirst().ifPresent(saved -> {
                for (OrderHistory order : history.ordersOf(trader)) {
                    if (order.intent.t() > saved.t()) {
                        expectSpared(tally, order);
                    } else if (order.calls(Action.SUBMIT).stream().allMatch(submit -> submit.sent() > saved.t())) {
                        tally.expect(!order.entered(), "entered after the cancel that overtook it", order, saved);
                    } else {
                        expectStopped(history, tally, order, saved.t(), "outlived the cancel of all");
                    }
                }
            });
        }
    }

    static void lease(History history, Tally tally) {
        for (String trader : history.subjectsOf(Action.RENEW)) {
            List<Call> renewals = callsOf(history, Action.RENEW, trader);
            long safeUntil = renewals.stream()
                    .mapToLong(renewal -> renewal.sent() + (renewal.succeeded() ? LEASE : 0))
                    .max()
                    .orElseThrow();
            long due = renewals.stream().mapToLong(Call::t).max().orElseThrow() + LEASE + LAPSE_LAG_MAX;
            boolean keptTrying = IntStream.range(1, renewals.size())
                    .allMatch(i -> renewals.get(i).sent() - renewals.get(i - 1).sent() <= LEASE / 4);
            for (OrderHistory order : history.ordersOf(trader)) {
                for (Sighting seen : order.sightings) {
                    if (keptTrying && seen.heard() < safeUntil) {
                        tally.expectInTime(!"lease".equals(seen.order().reason()), "lapsed too early", order, seen);
                    }
                }
                expectStopped(history, tally, order, due, "outlived its lease");
            }
        }
    }

    /** The sweep at the end of the run cancels it rightly. */
    private static void expectSpared(Tally tally, OrderHistory order) {
        for (Call submit : order.calls(Action.SUBMIT)) {
            tally.expect(submit.status() != 409, "refused, though it followed the cancel", order, submit);
        }
        for (Sighting seen : order.sightings) {
            if (order.calls(Action.SWEEP).stream().allMatch(sweep -> sweep.sent() > seen.heard())) {
                tally.expect(
                        !"trader".equals(seen.order().reason()),
                        "cancelled, though it followed the cancel",
                        order,
                        seen);
            }
        }
    }

    private static void expectStopped(History history, Tally tally, OrderHistory order, long due, String otherwise) {
        List<Outage> outages = history.all(Outage.class);
        for (Sighting seen : order.askedAfter(due)) {
            if (!QuorumChecks.mayStop(outages, due, seen.asked())) {
                tally.expectInTime(!history.routing(seen), otherwise, order, seen);
            }
        }
    }

    /** In the order of sending. */
    private static List<Call> callsOf(History history, Action action, String trader) {
        return history.calls(action).stream()
                .filter(call -> call.subject().equals(trader))
                .sorted(Comparator.comparingLong(Call::sent))
                .toList();
    }
}
