package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.core.Time;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.platform.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns what Kalshi says of orders and fills into the router's terms, and learns from it on the way. */
final class OrderNews {
    private static final int FILL_IDS_KEPT = 20_000;

    /** An answer that trails its order's end by more counts as lost, so that it cannot hold up a trader's cancel or an expiry. */
    static final long PROOF_AWAITED_NS = 1_000 * Time.MILLIS;

    private final Loop loop;
    private final KnownChildren children;
    private final OrderGroups groups;

    /** The account's latest fills, other shards' too, so that a list of fills costs nothing more when none was missed. */
    private final Set<String> fillIds = new LinkedHashSet<>();

    OrderNews(Loop loop, KnownChildren children, OrderGroups groups) {
        this.loop = loop;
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

    KnownChildren.Known learn(KalshiOrder order) {
        KnownChildren.Known child =
                children.found(order.clientId(), order.orderId(), order.state().ended());
        child.rested |= order.state() == ChildState.WORKING;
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

    private String reason(KalshiOrder order) {
        KnownChildren.Known child = learn(order);
        if (!order.unexplained()) {
            return order.reason();
        } else if (child.removedHere > 0) {
            return VenueReport.Found.REQUESTED;
        } else if (!order.endedAsItWasMade() || child.rested) {
            return VenueReport.Found.UNEXPLAINED;
        }
        // Kalshi does not say how exact a read's times are. Only the session that sent the child would have seen it
        // rest.
        return child.sentHere ? "" : VenueReport.Found.UNEXPLAINED_AT_ONCE;
    }

    /** Whether the answer to a cancel may yet prove that this session removed the order. The router must not hear of its end until then. */
    boolean proofAwaited(KalshiOrder order) {
        KnownChildren.Known child = learn(order);
        if (!reason(order).equals(VenueReport.Found.UNEXPLAINED) || child.cancelsUnanswered == 0) {
            return false;
        }
        child.proofDueNs = Objects.requireNonNullElse(child.proofDueNs, loop.nowNs() + PROOF_AWAITED_NS);
        return loop.nowNs() - child.proofDueNs < 0;
    }

    ListedChild listed(KalshiOrder order) {
        return new ListedChild(
                learn(order).childId,
                order.ticker(),
                order.side(),
                !order.state().ended(),
                proofAwaited(order) ? ListedChild.CAUSE_AWAITED : reason(order),
                order.filled(),
                order.state() == ChildState.CANCELLED ? 0 : order.filled() + order.left());
    }

    /** Tells the router if somebody has made the order smaller at Kalshi. It must hear that before it hears of the order's end. */
    void reportIfSmaller(KalshiOrder order, long atMicros, OrderSession.Listener router) {
        KnownChildren.Known child = learn(order);
        boolean cancelled = order.state() == ChildState.CANCELLED;
        long size = order.filled() + (cancelled ? child.removedHere : order.left());
        if ((!cancelled || child.removedHere > 0) && (child.size == 0 || size < child.size)) {
            child.size = size;
            router.report(new VenueReport.Reduced(child.childId, atMicros, size));
        }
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
                reason(order));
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
