package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnSizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps an eye on the books for orders that wait for size, and on the clock for their expiry. */
final class RestingOrders {
    /** Book changes are gathered for this long, so that a hot contract is not planned at the rate of its feed. */
    private static final long GATHER_NS = Time.MILLIS;

    /** Claims run out and venues come back without any book changing, so every order is also looked at this often. */
    private static final long ROUND_NS = 250 * Time.MILLIS;

    private static final long NO_ORDER = Long.MIN_VALUE;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Routing routing;
    private final Time time;
    private final LongConsumer attend;
    private final Expiries expiries;
    private final Map<String, OnContract> contracts = new LinkedHashMap<>();
    private final Map<Long, Place> places = new HashMap<>();
    private final Set<OnContract> changed = new LinkedHashSet<>();
    private boolean started;

    /** An order's place in price and time order: the bolder its limit, the lower its rank. */
    private record Place(long rank, long order) {}

    private final class OnContract implements Book.Watcher {
        final String name;
        final NavigableSet<Place> buys = queue();
        final NavigableSet<Place> sells = queue();
        /** Those that have size at no venue. */
        final NavigableSet<Place> freeBuys = queue();

        final NavigableSet<Place> freeSells = queue();
        final OrderWalk<Place> attendFree =
                new OrderWalk<>(time, List.of(freeBuys, freeSells), RestingOrders.this::attend);
        final OrderWalk<Place> attendAll = new OrderWalk<>(time, List.of(buys, sells), RestingOrders.this::attend);
        /** Starts again at each change, so that new size is offered to the boldest orders first. */
        final OrderWalk<Place> reviewFirst = new OrderWalk<>(time, List.of(buys, sells), RestingOrders.this::review);
        /** Runs to its end, so that a long queue's last orders get their turn however often the books change. */
        final OrderWalk<Place> reviewAll = new OrderWalk<>(time, List.of(buys, sells), RestingOrders.this::review);

        /** Those that never take, and must stay short of the other side. */
        final NavigableSet<Place> postedBuys = queue();

        final NavigableSet<Place> postedSells = queue();
        final OrderWalk<Place> guardPosted =
                new OrderWalk<>(time, List.of(postedBuys, postedSells), RestingOrders.this::guard);

        final OwnSizes ownSizes;
        Time.Alarm round = Time.Alarm.NONE;
        boolean roundDue;
        /** The best limits as costs, which every book change is compared with. */
        long boldestBuy = NO_ORDER;

        long boldestSell = NO_ORDER;

        OnContract(String name) {
            this.name = name;
            ownSizes = liquidity.ownSizes(name);
        }

        long boldest(Side side) {
            return side == Side.BUY ? boldestBuy : boldestSell;
        }

        void move(Side side, @Nullable Place from, @Nullable Place to) {
            if (from != null) {
                side(side).remove(from);
            }
            if (to != null) {
                side(side).add(to);
            }
            boldestBuy = buys.isEmpty() ? NO_ORDER : -buys.first().rank;
            boldestSell = sells.isEmpty() ? NO_ORDER : -sells.first().rank;
        }

        NavigableSet<Place> free(Side side) {
            return side == Side.BUY ? freeBuys : freeSells;
        }

        NavigableSet<Place> posted(Side side) {
            return side == Side.BUY ? postedBuys : postedSells;
        }

        NavigableSet<Place> side(Side side) {
            return side == Side.BUY ? buys : sells;
        }

        @Override
        public void levelChanged(Book book, Side maker, int price, long size) {
            Side taker = maker.opposite();
            if (size > 0 && taker.cost(price) <= boldest(taker)) {
                markChanged(this);
            }
            if (boldest(maker) != NO_ORDER) {
                ownSizes.eachOver(
                        book.venue(),
                        maker,
                        price,
                        size,
                        child -> liquidity.gateway(book).doubt(child));
            }
        }

        @Override
        public void stateChanged() {
            attendAll.start();
        }
    }

    RestingOrders(Proposals proposals, Liquidity liquidity, Routing routing, Time time, LongConsumer attend) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.routing = routing;
        this.time = time;
        this.attend = attend;
        expiries = new Expiries(time, attend);
    }

    /** Follows an order as it is made, amended and finished. */
    void follow(Order order) {
        if (!OrderWork.patient(order.terms())) {
            return;
        }
        liquidity.resized(order);
        Side side = order.terms().yesSide();
        Place place =
                order.isFinal() ? null : new Place(-side.cost(order.terms().yesLimit()), order.number());
        Place old = place == null ? places.remove(order.number()) : places.put(order.number(), place);
        if (old == null && place == null) {
            return;
        }
        OnContract contract = contracts.computeIfAbsent(order.key().contract(), this::watch);
        if (old == null) {
            expiries.add(order.number(), order.terms().expireAtMicros());
        } else {
            contract.free(side).remove(old);
            contract.posted(side).remove(old);
        }
        if (place != null && order.terms().options().postOnly()) {
            contract.posted(side).add(place);
        }
        if (place != null && order.free() > 0) {
            contract.free(side).add(place);
        }
        if (Objects.equals(old, place)) {
            return;
        }
        contract.move(side, old, place);
        if (place != null) {
            return;
        }
        expiries.remove(order.number());
        if (contract.buys.isEmpty() && contract.sells.isEmpty()) {
            contracts.remove(contract.name);
            contract.round.cancel();
            if (started) {
                liquidity.books(contract.name).forEach(book -> book.watch(null));
            }
        }
    }

    /** Until now no book is watched, so that a new leader's time goes to inheriting orders. */
    void start() {
        started = true;
        expiries.start();
        contracts.values().forEach(this::round);
    }

    void close() {
        contracts.keySet().forEach(name -> liquidity.books(name).forEach(book -> book.watch(null)));
    }

    private OnContract watch(String name) {
        OnContract contract = new OnContract(name);
        if (started) {
            round(contract);
        }
        return contract;
    }

    private void round(OnContract contract) {
        liquidity.books(contract.name).forEach(book -> book.watch(contract));
        contract.round = time.after(ROUND_NS, () -> {
            contract.attendFree.start();
            contract.roundDue = true;
            markChanged(contract);
            round(contract);
        });
    }

    private void markChanged(OnContract contract) {
        if (changed.add(contract) && changed.size() == 1) {
            time.after(GATHER_NS, this::reviewChanged);
        }
    }

    private void reviewChanged() {
        for (OnContract contract : changed) {
            if (!contract.postedBuys.isEmpty() || !contract.postedSells.isEmpty()) {
                contract.guardPosted.start();
            }
            if (contract.roundDue) {
                contract.reviewAll.start();
            }
            if (!contract.roundDue || contract.reviewAll.isUnderWay()) {
                contract.reviewFirst.restart();
            }
            contract.roundDue = false;
        }
        changed.clear();
    }

    private boolean review(Place place) {
        return routing.recalls.review(proposals.order(place.order));
    }

    private boolean guard(Place place) {
        return routing.recalls.guard(proposals.order(place.order));
    }

    private boolean attend(Place place) {
        attend.accept(place.order);
        return true;
    }

    private static NavigableSet<Place> queue() {
        return new TreeSet<>(Comparator.comparingLong(Place::rank).thenComparingLong(Place::order));
    }
}
