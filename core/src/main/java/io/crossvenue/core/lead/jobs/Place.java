package io.crossvenue.core.lead.jobs;

import io.crossvenue.core.order.Order;

/** An order's place in price and time order: the bolder its limit, the lower its rank. */
public record Place(long rank, long order) implements Comparable<Place> {
    public static Place of(Order order) {
        return new Place(-order.terms().yesSide().cost(order.terms().yesLimit()), order.number());
    }

    @Override
    public int compareTo(Place other) {
        return rank != other.rank ? Long.compare(rank, other.rank) : Long.compare(order, other.order);
    }
}
