package io.crossvenue.venue.kalshi;

import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.child.VenueFill;
import io.crossvenue.venue.record.RecordReplay;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Reply;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The account's orders and fills, by Kalshi's ids. Like Kalshi, it drops the oldest that have ended. */
public final class AccountOrders implements RecordReplay.Witness {
    private static final int KEPT = 200_000;

    /** The session of an order whose client id names none. */
    static final String NO_SESSION = "account";

    final NavigableMap<Long, Placed> byArrival = new TreeMap<>();
    final NavigableMap<Long, Traded> fills = new TreeMap<>();
    private final Context context;
    private long droppedThrough;

    /** An order. A restart forgets its group. */
    record Placed(VenueChild child, String group) {
        String orderId() {
            return Ids.ORDER.of(child.arrival());
        }

        /** The record has a client id of the form SESSION:ID as its two parts. */
        String clientId() {
            return child.session().equals(NO_SESSION) ? child.id() : child.session() + ":" + child.id();
        }
    }

    record Traded(Placed order, VenueFill fill) {}

    /** Kalshi's ids are UUIDs. Here each holds its kind and a number. */
    enum Ids {
        USER,
        MARKET,
        ORDER,
        GROUP;

        String of(long number) {
            return new UUID((long) name().hashCode() << 32 | 0x4000, number | Long.MIN_VALUE).toString();
        }
    }

    public AccountOrders(Context context) {
        this.context = context;
    }

    @Override
    public void arrived(VenueChild child) {
        add(new Placed(child, ""));
    }

    @Override
    public void traded(VenueChild child, VenueFill fill) {
        fills.put(fill.number(), new Traded(of(child), fill));
        if (fills.size() > KEPT) {
            fills.pollFirstEntry();
        }
    }

    /** Each new order is the occasion to look at two old ones, so that those which rest for long are dropped too in the end. */
    void add(Placed order) {
        byArrival.put(order.child.arrival(), order);
        for (int i = 0; i < 2 && byArrival.size() > KEPT; i++) {
            Map.Entry<Long, Placed> old = byArrival.higherEntry(droppedThrough);
            droppedThrough = old.getKey() > order.child.arrival() - KEPT ? 0 : old.getKey();
            if (droppedThrough != 0 && old.getValue().child.history().state() != Reply.State.WORKING) {
                byArrival.remove(droppedThrough);
            }
        }
    }

    /** The child had not reached the engine before a restart, and never will. */
    @Override
    public void lost(VenueChild child) {
        byArrival.remove(child.arrival());
    }

    Placed of(VenueChild child) {
        return byArrival.getOrDefault(child.arrival(), new Placed(child, ""));
    }

    @Nullable
    Placed find(String orderId) {
        try {
            Placed order = byArrival.get(UUID.fromString(orderId).getLeastSignificantBits() & Long.MAX_VALUE);
            return order != null && order.orderId().equals(orderId) ? order : null;
        } catch (IllegalArgumentException e) {
            return null;
        }
    }

    /** The time for which reads hold. */
    long asOfMicros() {
        return context.clock().seal() - Math.round(context.settings().statusLagMs() * 1_000);
    }
}
