package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Event.Outage;
import io.crossvenue.outside.record.Micros;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Deadlines and timestamps, against the client's own clock. A majority of the routers must have the right time. */
final class TimeChecks {
    /** The log's clock follows the majority's by messages, so it may trail the true time a little. */
    private static final long LAG_MAX = Micros.SECOND;

    private TimeChecks() {}

    static void enterBy(History history, Tally tally) {
        for (OrderHistory order : history.orders()) {
            String enterBy = order.terms.enterBy();
            boolean gone = order.calls.stream().anyMatch(call -> call.status() == 410);
            if (enterBy == null) {
                if (gone) {
                    tally.expect(!order.entered(), "entered after a 410", order);
                }
                continue;
            }
            long deadline = Micros.parse(enterBy);
            boolean sentLate = order.intent.t() > deadline + LAG_MAX + history.clockSlack;
            tally.expect(!(gone && order.entered()), "entered after a 410", order);
            tally.expectInTime(!(sentLate && order.entered()), "entered after a 410, or when first sent late", order);
            if (order.closing != null) {
                tally.expect(
                        Micros.parse(order.closing.createdAt()) <= deadline,
                        "created after enterBy",
                        enterBy,
                        order.closing);
            }
        }
    }

    /** A cancel takes time to reach a venue, so a fill may follow the expiry by as long as trading may stop. */
    static void expiryHolds(History history, Tally tally) {
        List<Outage> outages = history.all(Outage.class);
        for (OrderHistory order : history.entered()) {
            String expireAt = order.terms.expireAt();
            if (expireAt != null) {
                for (VenueChild.Line fill : order.venueFills()) {
                    tally.expectInTime(
                            QuorumChecks.mayStop(outages, Micros.parse(expireAt), fill.t()),
                            "filled after its expiry",
                            order.terms,
                            fill);
                }
            }
        }
    }

    /** No outage excuses a venue that takes expiries. One is known by the expiry on any child of the desk. */
    static void venueExpiry(History history, Tally tally) {
        Set<String> taking = history.venues.children.stream()
                .filter(child -> child.order.expireTime() > 0)
                .map(child -> child.venue)
                .collect(Collectors.toSet());
        for (OrderHistory order : history.entered()) {
            String expireAt = order.terms.expireAt();
            for (VenueChild child : order.children) {
                if (taking.contains(child.venue) && child.restedAt != VenueChild.NEVER) {
                    boolean carried = child.order.expireTime() > 0;
                    tally.expect(
                            carried == (expireAt != null), "an expiry is missing, or was made up", order.terms, child);
                    tally.expectInTime(
                            expireAt == null || child.endedAt <= Micros.parse(expireAt) + LAG_MAX,
                            "outlived its order's expiry",
                            order.terms,
                            child);
                }
            }
        }
    }

    static void majorityTime(History history, Tally tally) {
        long slack = history.clockSlack;
        for (OrderHistory order : history.orders()) {
            String enterBy = order.terms.enterBy();
            for (Call call : order.calls) {
                if (call.status() == 410 && (enterBy != null || !call.dismissed())) {
                    tally.expect(
                            enterBy != null && call.t() + slack >= Micros.parse(enterBy),
                            "410 before enterBy",
                            order.terms,
                            call);
                }
            }
            long expired = order.firstHeard(view -> view.status().equals("expired"), report -> report.has(39, "C"));
            if (expired != VenueChild.NEVER) {
                String expireAt = order.terms.expireAt();
                tally.expect(
                        expireAt != null && expired + slack >= Micros.parse(expireAt),
                        "expired early",
                        order.terms,
                        Micros.format(expired));
            }
            if (order.closing != null) {
                long created = Micros.parse(order.closing.createdAt());
                String otherwise = "createdAt is not between its submit and its answer";
                Object[] evidence = {
                    order,
                    order.closing.createdAt(),
                    Micros.format(order.intent.t()),
                    Micros.format(order.acknowledgedAt())
                };
                tally.expectInTime(created >= order.intent.t() - LAG_MAX - slack, otherwise, evidence);
                tally.expect(created <= order.acknowledgedAt() + slack, otherwise, evidence);
            }
        }
    }
}
