package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.gateway.LastAnswer;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sums up a shard for an operator. */
public final class HealthCheck {
    private static final long UNKNOWN_AFTER_NS = 100 * Time.MILLIS;
    private static final int LISTED_MAX = 100;

    private HealthCheck() {}

    /** Tell it only once all that has been proposed is committed. */
    public static ShardHealth of(Ledger committed, Leader leader, Market market, int router, long wallMicros) {
        List<ShardHealth.UnknownChild> unknown = new ArrayList<>();
        for (VenueTerms venue : committed.desk().venuesInUse()) {
            Gateway gateway = leader.gateway(venue.name());
            gateway.waitingChildIds()
                    .filter(id -> gateway.waitedNs(id) >= UNKNOWN_AFTER_NS)
                    .map(id -> unknown(committed, gateway, id, wallMicros))
                    .filter(Objects::nonNull)
                    .forEach(unknown::add);
        }
        unknown.sort(
                Comparator.comparingLong(ShardHealth.UnknownChild::ageMillis).reversed());
        List<Note> alerts = new ArrayList<>(committed.alerts());
        Collections.reverse(alerts);
        return new ShardHealth(
                committed.ids().shard(),
                router,
                committed.orders().openCount(),
                committed.orders().pausedCount(),
                committed
                        .orders()
                        .paused()
                        .limit(LISTED_MAX)
                        .map(order -> new ShardHealth.PausedOrder(
                                order.id(), order.key().trader(), order.key().contract()))
                        .toList(),
                committed.desk().venuesInUse().stream()
                        .map(venue -> venue(committed, leader, market, venue.name()))
                        .toList(),
                unknown.size(),
                unknown.stream().limit(LISTED_MAX).toList(),
                alerts,
                leader.ahead().history().loss(),
                leader.ahead().history().restart().awaited(),
                leader.ahead().history().outages().held(),
                leader.unknownSymbols().limit(LISTED_MAX).toList(),
                leader.crossedListings().limit(LISTED_MAX).toList(),
                committed.desk().version(),
                committed.desk().kills());
    }

    /** Null unless the committed ledger has it as an unsettled child of an open order. */
    private static ShardHealth.@Nullable UnknownChild unknown(
            Ledger committed, Gateway gateway, String childId, long wallMicros) {
        Order order = committed.orders().byNumber(committed.ids().number(OrderIds.parentOf(childId)));
        Child child = order == null || order.isFinal() ? null : order.child(childId);
        if (order == null || child == null || child.settled()) {
            return null;
        }
        // A child never heard of has been unknown since before this leader, too.
        long sinceMillis = child.state() == ChildState.PENDING ? (wallMicros - child.createdAtMicros()) / 1_000 : 0;
        LastAnswer last = gateway.lastAnswer(childId);
        return new ShardHealth.UnknownChild(
                childId,
                order.key().trader(),
                order.key().contract(),
                child.venue(),
                child.atRisk(),
                Math.max(sinceMillis, gateway.waitedNs(childId) / Time.MILLIS),
                gateway.asked(childId),
                last == null ? null : last.said(),
                last == null ? 0 : gateway.ageNs(last) / Time.MILLIS);
    }

    private static ShardHealth.Venue venue(Ledger committed, Leader leader, Market market, String name) {
        Gateway gateway = leader.gateway(name);
        boolean halted = market.feed(name).halted() || leader.liquidity.refusesAsHalted(market.feed(name));
        return new ShardHealth.Venue(
                name,
                gateway.loggedOn(),
                market.feed(name).live(),
                whyStopped(committed, name, halted),
                halted,
                gateway.alarms().trouble(),
                gateway.alarms().takesChildren(),
                gateway.recentRoundTripNs() / 1_000,
                gateway.watched(),
                gateway.childrenSent(),
                gateway.alarms().rejects());
    }

    /** A cause that an operator must lift comes first. */
    private static String whyStopped(Ledger committed, String venue, boolean halted) {
        if (!committed.quarantine(venue).isEmpty()) {
            return committed.quarantine(venue);
        } else if (committed.desk().venueKilled(venue)) {
            return "the kill switch is on";
        }
        return halted ? "the venue has halted trading" : "";
    }
}
