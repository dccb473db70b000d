package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnOrders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Keeps an eye on the books for orders that wait for size, and on the clock for their expiry. */
final class RestingOrders {
    /** Book changes are gathered for this long, so that a hot contract is not planned at the rate of its feed. */
    private static final long GATHER_NS = Time.MILLIS;

    /** Claims run out and venues come back without any book changing, so every order is also looked at this often. */
    private static final long ROUND_NS = 250 * Time.MILLIS;

    /** The wall clock can jump, so a long wait for an expiry is made of short ones. */
    private static final long EXPIRY_STEP_MICROS = 5_000_000;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Routing routing;
    private final Time time;
    private final LongConsumer attend;
    private final Map<String, OnContract> contracts = new LinkedHashMap<>();
    private final Map<Long, Place> places = new HashMap<>();
    private final Set<OnContract> changed = new LinkedHashSet<>();

    /** An order's place in price and time order: the bolder its limit, the lower its rank. */
    private record Place(long rank, long order) {}

    private final class OnContract implements Book.Watcher {
        final String name;
        final NavigableSet<Place> buys = queue();
        final NavigableSet<Place> sells = queue();
        Time.Alarm round = Time.Alarm.NONE;

        OnContract(String name) {
            this.name = name;
        }

        NavigableSet<Place> side(Side side) {
            return side == Side.BUY ? buys : sells;
        }

        @Override
        public void levelChanged(Book book, Side maker, int price, long size) {
            Side taker = maker.opposite();
            if (size > 0
                    && !side(taker).isEmpty()
                    && taker.cost(price) <= -side(taker).first().rank) {
                markChanged(this);
            }
            if (!side(maker).isEmpty()) {
                doubtOwn(book, maker, price, size);
            }
        }

        @Override
        public void stateChanged() {
            Stream.concat(buys.stream(), sells.stream()).forEach(place -> attend.accept(place.order));
        }
    }

    RestingOrders(Proposals proposals, Liquidity liquidity, Routing routing, Time time, LongConsumer attend) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.routing = routing;
        this.time = time;
        this.attend = attend;
    }

    /** Follows an order as it is made, amended and finished. */
    void follow(Order order) {
        if (!OrderWork.patient(order.terms())) {
            return;
        }
        Side side = order.terms().yesSide();
        Place place =
                order.isFinal() ? null : new Place(-side.cost(order.terms().yesLimit()), order.number());
        Place old = place == null ? places.remove(order.number()) : places.put(order.number(), place);
        if (Objects.equals(old, place)) {
            return;
        }
        OnContract contract = contracts.computeIfAbsent(order.key().contract(), this::watch);
        if (old == null) {
            awaitExpiry(order.number(), order.terms().expireAtMicros());
        } else {
            contract.side(side).remove(old);
        }
        if (place != null) {
            contract.side(side).add(place);
        } else if (contract.buys.isEmpty() && contract.sells.isEmpty()) {
            contracts.remove(contract.name);
            contract.round.cancel();
            liquidity.books(contract.name).forEach(book -> book.watch(null));
        }
    }

    void close() {
        contracts.keySet().forEach(name -> liquidity.books(name).forEach(book -> book.watch(null)));
    }

    private OnContract watch(String name) {
        OnContract contract = new OnContract(name);
        round(contract);
        return contract;
    }

    private void round(OnContract contract) {
        liquidity.books(contract.name).forEach(book -> book.watch(contract));
        contract.round = time.after(ROUND_NS, () -> {
            for (Side side : Side.values()) {
                contract.side(side).stream()
                        .filter(place -> proposals.order(place.order).free() > 0)
                        .forEach(place -> attend.accept(place.order));
            }
            markChanged(contract);
            round(contract);
        });
    }

    private void markChanged(OnContract contract) {
        if (changed.add(contract) && changed.size() == 1) {
            time.after(GATHER_NS, this::review);
        }
    }

    private void review() {
        for (OnContract contract : changed) {
            for (Side side : Side.values()) {
                for (Place place : contract.side(side)) {
                    if (!routing.recalls.review(proposals.order(place.order))) {
                        break;
                    }
                }
            }
        }
        changed.clear();
    }

    private void doubtOwn(Book book, Side maker, int price, long size) {
        for (OwnOrders.Own own : liquidity.own(book.contract()).restingAt(book.venue(), maker, price)) {
            if (size < liquidity.sizeOf(own)) {
                liquidity.gateway(book).doubt(own.id());
            }
        }
    }

    private void awaitExpiry(long order, long expireAtMicros) {
        long leftMicros = expireAtMicros - time.wallMicros();
        if (expireAtMicros == 0 || !places.containsKey(order)) {
            return;
        }
        if (leftMicros <= 0) {
            attend.accept(order);
        }
        long stepMicros = leftMicros <= 0 ? EXPIRY_STEP_MICROS : Math.min(leftMicros, EXPIRY_STEP_MICROS);
        time.after(stepMicros * 1_000, () -> awaitExpiry(order, expireAtMicros));
    }

    private static NavigableSet<Place> queue() {
        return new TreeSet<>(Comparator.comparingLong(Place::rank).thenComparingLong(Place::order));
    }
}
