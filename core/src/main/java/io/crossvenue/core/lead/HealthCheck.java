package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.settle.Gateway;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Sums up a shard for an operator. */
public final class HealthCheck {
    private static final long UNKNOWN_AFTER_NS = 100 * Time.MILLIS;
    private static final int LISTED_MAX = 100;

    private HealthCheck() {}

    public static ShardHealth of(Ledger committed, Leader leader, Market market, int router, long wallMicros) {
        List<ShardHealth.UnknownChild> unknown = new ArrayList<>();
        int paused = 0;
        for (Order order : committed.orders().open().toList()) {
            paused += order.status() == Status.PAUSED ? 1 : 0;
            for (Child child : order.children()) {
                Gateway gateway = leader.gateway(child.venue());
                long waitedNs = child.settled() ? -1 : gateway.waitedNs(child.id());
                if (waitedNs >= UNKNOWN_AFTER_NS) {
                    // A child never heard of has been unknown since before this leader, too.
                    long sinceMillis =
                            child.state() == ChildState.PENDING ? (wallMicros - child.createdAtMicros()) / 1_000 : 0;
                    unknown.add(new ShardHealth.UnknownChild(
                            child.id(),
                            order.key().trader(),
                            order.key().contract(),
                            child.venue(),
                            child.atRisk(),
                            Math.max(sinceMillis, waitedNs / Time.MILLIS),
                            gateway.asked(child.id())));
                }
            }
        }
        unknown.sort(
                Comparator.comparingLong(ShardHealth.UnknownChild::ageMillis).reversed());
        List<Note> alerts = new ArrayList<>(committed.alerts());
        Collections.reverse(alerts);
        return new ShardHealth(
                committed.ids().shard(),
                router,
                committed.orders().openCount(),
                paused,
                committed.desk().venues().stream()
                        .map(venue -> venue(committed, leader, market, venue.name()))
                        .toList(),
                unknown.size(),
                unknown.stream().limit(LISTED_MAX).toList(),
                alerts,
                committed.history().loss(),
                committed.history().restart().unchecked(),
                leader.unknownSymbols().limit(LISTED_MAX).toList());
    }

    private static ShardHealth.Venue venue(Ledger committed, Leader leader, Market market, String name) {
        Gateway gateway = leader.gateway(name);
        return new ShardHealth.Venue(
                name,
                gateway.loggedOn(),
                market.feed(name).live(),
                committed.halt(name).isEmpty() && committed.desk().venueKilled(name)
                        ? "the kill switch is on"
                        : committed.halt(name),
                gateway.timing().measuredRoundTripNs() / 1_000,
                gateway.watched());
    }
}
