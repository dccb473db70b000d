package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.VenueReport;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns what Kalshi says of orders and fills into the router's terms, and learns from it on the way. */
final class OrderNews {
    private static final int FILL_IDS_KEPT = 20_000;

    private final KnownChildren children;
    private final OrderGroups groups;
    private final CancelCauses causes;

    /** The account's latest fills, other shards' too, so that a list of fills costs nothing more when none was missed. */
    private final Set<String> fillIds = new LinkedHashSet<>();

    OrderNews(KnownChildren children, OrderGroups groups, CancelCauses causes) {
        this.causes = causes;
        this.children = children;
        this.groups = groups;
    }

    /** Null unless the order is this session's, and in a state that is known here. */
    @Nullable
    KalshiOrder read(JsonNode json) {
        if (children.isOurs(json)) {
            return KalshiOrder.of(json);
        }
        groups.spent.usedByAnother(json.path("order_group_id").asText(""));
        return null;
    }

    /** Runs the task once all has been read that could explain why these orders were cancelled. Usually that is at once. */
    void onceExplained(Collection<KalshiOrder> orders, Runnable then) {
        causes.lookUp(
                orders.stream()
                        .filter(order -> reason(order, learn(order)).equals(VenueReport.Found.UNEXPLAINED))
                        .map(KalshiOrder::ticker)
                        .toList(),
                then);
    }

    KnownChildren.Known learn(KalshiOrder order) {
        KnownChildren.Known child =
                children.found(order.clientId(), order.orderId(), order.state().ended());
        if (children.hasEnded(child)) {
            groups.spent.ended(order.group(), child.childId);
        } else if (!order.group().isEmpty()) {
            groups.spent.rests(order.group(), child.childId);
        }
        return child;
    }

    void allRestingListed() {
        groups.spent.allRestingListed();
    }

    private String reason(KalshiOrder order, KnownChildren.Known child) {
        if (order.reason().equals(VenueReport.Found.UNEXPLAINED)
                && (child.cancelSent || groups.mayHaveCancelled(order))) {
            return child.cancelSent ? VenueReport.Found.REQUESTED : OrderRefusals.FENCED;
        }
        return order.reason();
    }

    /** Like the methods below, it is called from {@link #onceExplained}. */
    private String finalReason(KalshiOrder order) {
        String reason = reason(order, learn(order));
        return reason.equals(VenueReport.Found.UNEXPLAINED) ? causes.reason(order) : reason;
    }

    /** For an order from a read, which unlike the stream names no close as a cause. The router knows its own cancels. */
    boolean causeAwaited(KalshiOrder order) {
        return finalReason(order).equals(VenueReport.Found.UNEXPLAINED)
                && !learn(order).cancelAsked
                && causes.mayYetShowAClose(order);
    }

    ListedChild listed(KalshiOrder order) {
        return new ListedChild(
                learn(order).childId,
                order.ticker(),
                order.side(),
                !order.state().ended(),
                causeAwaited(order) ? ListedChild.CAUSE_AWAITED : finalReason(order),
                order.filled(),
                order.state() == ChildState.CANCELLED ? 0 : order.filled() + order.left());
    }

    VenueReport.Found found(KalshiOrder order, long atMicros, long queryId, long asOfMicros) {
        return new VenueReport.Found(
                learn(order).childId,
                atMicros,
                queryId,
                asOfMicros,
                order.state(),
                order.filled(),
                List.of(),
                VenueReport.Trouble.NONE,
                finalReason(order));
    }

    /** Kalshi gives a fill without its order's total or state. */
    static VenueReport.Found filled(KnownChildren.Known child, JsonNode json, long nowMicros) {
        Execution fill = KalshiOrder.fill(json);
        long atMicros = fill.venueAtMicros() == 0 ? nowMicros : fill.venueAtMicros();
        return new VenueReport.Found(
                child.childId,
                atMicros,
                0,
                atMicros,
                ChildState.WORKING,
                0,
                List.of(fill),
                VenueReport.Trouble.NONE,
                "");
    }

    boolean hasHeard(JsonNode fill) {
        return fillIds.contains(KalshiOrder.fillId(fill));
    }

    void heard(JsonNode fill) {
        if (fillIds.add(KalshiOrder.fillId(fill)) && fillIds.size() > FILL_IDS_KEPT) {
            fillIds.remove(fillIds.iterator().next());
        }
    }
}
