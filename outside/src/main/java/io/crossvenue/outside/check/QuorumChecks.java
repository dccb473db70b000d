package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Event.Intent;
import io.crossvenue.outside.record.Event.Outage;
import io.crossvenue.outside.record.Micros;
import java.util.List;
import java.util.stream.Stream;

/** Without a majority nothing is decided, and with one the desk trades. */
final class QuorumChecks {
    /** A child that committed just before the outage may still be on its way. */
    private static final long IN_FLIGHT = Micros.SECOND;

    private static final long FAILOVER_MAX = 5 * Micros.SECOND;
    private static final long RESTART_MAX = 30 * Micros.SECOND;

    private QuorumChecks() {}

    static void refuses(History history, Tally tally) {
        for (Outage outage : history.all(Outage.class)) {
            for (Call call : history.all(Call.class)) {
                // Books and keys' own details need no leader. Every call with a subject does.
                if (!call.subject().isEmpty() && call.sent() > outage.t() && call.t() < outage.until()) {
                    tally.expect(!call.succeeded(), "answered with no majority", call);
                }
            }
            for (OrderHistory order : history.orders()) {
                if (order.intent.t() > outage.t() && order.intent.t() < outage.until()) {
                    tally.expect(order.acknowledgedAt() >= outage.until(), "acknowledged with no majority", order);
                }
            }
            List<VenueChild> sent = history.venues.children.stream()
                    .filter(child -> child.order.t() > outage.t() + IN_FLIGHT
                            && child.order.t() < outage.until() - history.clockSlack)
                    .toList();
            tally.expectInTime(
                    sent.isEmpty(),
                    "children left with no majority",
                    sent.size(),
                    sent.stream().findFirst());
        }
    }

    /** No operator helps in a run, so this also shows that none was needed. */
    static void keepsTrading(History history, Tally tally) {
        List<Long> acknowledgements =
                history.entered().stream().map(OrderHistory::acknowledgedAt).toList();
        expectNoGap(history, tally, acknowledgements, "no order was acknowledged");
        List<Long> arrivals =
                history.venues.children.stream().map(child -> child.order.t()).toList();
        expectNoGap(history, tally, arrivals, "no child reached a venue");
    }

    /** Whether a failover, or an outage and the restart after it, explains that nothing was done in this time. */
    static boolean mayStop(List<Outage> outages, long from, long until) {
        return until - from <= FAILOVER_MAX
                || outages.stream().anyMatch(outage -> disturbs(outage, from) && disturbs(outage, until));
    }

    static boolean disturbs(Outage outage, long time) {
        return time > outage.t() - FAILOVER_MAX && time < outage.until() + RESTART_MAX;
    }

    private static void expectNoGap(History history, Tally tally, List<Long> times, String otherwise) {
        List<Intent> intents = history.all(Intent.class);
        List<Outage> outages = history.all(Outage.class);
        long previous = intents.get(0).t();
        long end = intents.get(intents.size() - 1).t();
        for (long time : Stream.concat(times.stream().filter(t -> t < end), Stream.of(end))
                .sorted()
                .toList()) {
            long from = previous;
            if (time > from) {
                tally.expectInTime(mayStop(outages, from, time), otherwise, Micros.format(from), Micros.format(time));
                previous = time;
            }
        }
    }
}
