package io.crossvenue.core.lead.release;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Order;
import java.util.function.ObjIntConsumer;

/** Releases a leader's stops and sliced orders when their time comes. */
public final class OrderReleases {
    private final StopTriggers stops;
    private final SliceTimers slices;

    /** @param checkDistance throws the refusal of an order whose limit reaches too far past the price that triggered it */
    public OrderReleases(
            Proposals proposals,
            Liquidity liquidity,
            Decisions decisions,
            Time time,
            ObjIntConsumer<Order> checkDistance) {
        stops = new StopTriggers(proposals, liquidity, decisions, time, checkDistance);
        slices = new SliceTimers(proposals, liquidity, time);
    }

    /** Follows an order as it is made, changed and finished. A standby does so too. */
    public void follow(Order order) {
        ExtraTerms extra = order.terms().options().extra();
        if (extra.stopPrice() != 0) {
            stops.follow(order);
        }
        if (extra.sliceMillis() != 0) {
            slices.follow(order);
        }
    }

    /** Releases what is due of a new order, so that its first children share its entry. */
    public void arrive(Order order) {
        if (order.awaitsTrigger()) {
            stops.arrive(order);
        } else if (order.terms().options().extra().sliceMillis() != 0) {
            slices.release(order);
        }
    }

    /** Until now no book is watched and no timer is set. */
    public void start() {
        stops.start();
        slices.start();
    }

    public void close() {
        stops.close();
    }
}
