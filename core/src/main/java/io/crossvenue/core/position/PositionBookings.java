package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.SortedRows;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Books orders' trades and open sizes, adjustments and carried sizes into a shard's positions. */
public final class PositionBookings {
    private final Positions positions;
    private final PositionTable table;

    PositionBookings(Positions positions, PositionTable table) {
        this.positions = positions;
        this.table = table;
    }

    /** For the trades that the order is about to gain. */
    public HeldBefore heldBefore(Order order, Desk desk) {
        String trader = order.holder();
        String contract = positions.afterPicks.contractOf(order);
        TraderPosition held = positions.of(trader, contract);
        boolean retired = table.keepsRecords() && !held.hasTraded() && desk.contract(contract) == null;
        return new HeldBefore(
                order.terms(),
                retired ? positions.of(trader, PositionTable.RETIRED + contract) : held,
                venue -> table.keepsRecords()
                        && positions.start != null
                        && (!positions.start.carries(order)
                                || placedOn(venue, held, desk.adjustments().of(trader, contract))));
    }

    /** Whether carried size has been given this venue. Parts that offset each other get theirs by ordinary adjustments. */
    private static boolean placedOn(String venue, TraderPosition held, List<Adjustment> booked) {
        List<Adjustment> there =
                booked.stream().filter(each -> each.venue().equals(venue)).toList();
        long given = there.stream()
                .filter(Adjustment::carried)
                .mapToLong(Adjustment::size)
                .sum();
        long all = there.stream().mapToLong(Adjustment::size).sum();
        return given != 0 || (held.carried() == 0 && all != 0);
    }

    /** Books the desk's adjustments and the orders in memory, unless positions have already begun. Returns whether it did. */
    public boolean begin(PositionState.Start from, Desk desk, Supplier<List<Order>> inMemory) {
        if (positions.start != null) {
            return false;
        }
        positions.start = from;
        desk.adjustments().all().forEach(adjustment -> adjust(adjustment, 1, desk));
        positions.adjustments = new SortedRows<>(); // Their places among the orders' trades are not known.
        List<Order> orders = inMemory.get();
        if (table.keepsRecords()) {
            orders.forEach(order -> book(order, TraderPosition.unfilled(order), order.version(), desk));
            bookInTheirOrder(orders, from, desk);
        } else {
            orders.forEach(order -> book(order, TraderPosition.unfilled(order), from.carriedThrough(order), desk));
        }
        return true;
    }

    private void bookInTheirOrder(List<Order> orders, PositionState.Start from, Desk desk) {
        orders.stream()
                .flatMap(order -> OrderTrade.after(from.carriedThrough(order), order).stream())
                .sorted(Comparator.comparingLong(each -> each.fill().version()))
                .forEach(each -> trade(
                        each.order().holder(),
                        each.order().key().contract(),
                        desk,
                        position -> withTrades(position, List.of(each), desk)));
    }

    /** The trader holds this much in all. What the bookings do not explain is carried. */
    public void carry(String trader, String contract, long size, Desk desk) {
        table.change(
                trader,
                contract,
                settling(
                        trader,
                        contract,
                        desk,
                        position -> plusCarried(position, size - position.size(), contract, desk)));
    }

    private static TraderPosition plusCarried(TraderPosition position, long size, String name, Desk desk) {
        if (position.carried() == 0 && size == 0) {
            return position;
        }
        Contract contract = desk.contract(name);
        List<String> venues = contract == null
                ? TraderPosition.UNLISTED
                : desk.venues().stream()
                        .map(VenueTerms::name)
                        .filter(venue -> contract.on(venue) != null)
                        .toList();
        return position.perhapsCarriedOn(venues).plusCarried(size);
    }

    public void endCarrying() {
        PositionState.Start from = Objects.requireNonNull(positions.start);
        positions.start = new PositionState.Start(from.shard(), from.shards(), from.archivedThrough(), false);
    }

    /** Books what the order has gained. {@code old} is null for a new order, and for one that has come back from the archive */
    public void changed(@Nullable Order old, Order order, Desk desk) {
        if (positions.start != null) {
            book(
                    order,
                    TraderPosition.unfilled(order) - TraderPosition.unfilled(old),
                    old == null ? order.version() - 1 : old.version(),
                    desk);
        }
    }

    /** The same as {@link #changed}. It returns what it did, or null if that may be more than a result can hold. */
    public @Nullable PositionResult changedWithResult(@Nullable Order old, Order order, Desk desk) {
        long hashBefore = table.hash();
        int venuesBefore = table.venueCount();
        long settledBefore = positions.settlements.end().number();
        List<RowChange> changes = new ArrayList<>(1);
        table.recordInto(changes);
        changed(old, order, desk);
        table.recordInto(null);
        boolean mayHaveRetired = desk.contract(order.key().contract()) == null || isRenamed(order);
        return mayHaveRetired
                        || changes.size() > 1
                        || table.venueCount() != venuesBefore
                        || positions.settlements.end().number() != settledBefore
                ? null
                : new PositionResult(
                        hashBefore,
                        changes.isEmpty() ? null : changes.get(0),
                        positions.tradedMicros,
                        positions.tradedVersion);
    }

    /** Whether these have the rows that the result began from. */
    public boolean canAdopt(PositionResult result) {
        return table.hash() == result.hashBefore;
    }

    public void adopt(PositionResult result) {
        if (result.change != null) {
            table.adopt(result.change);
        }
        positions.tradedMicros = result.tradedMicros;
        positions.tradedVersion = result.tradedVersion;
    }

    /** Books the order's trades that are newer than the version. */
    private void book(Order order, long opened, long bookedThrough, Desk desk) {
        List<OrderTrade> trades = OrderTrade.after(bookedThrough, order);
        String trader = order.holder();
        String contract = order.key().contract();
        if (!trades.isEmpty() && isRenamed(order)) {
            change(trader, contract, desk, position -> position.plusOpen(order.terms(), opened));
            trade(trader, positions.afterPicks.contractOf(order), desk, position -> withTrades(position, trades, desk));
            positions.forgetThrough(positions.tradedMicros);
        } else if (!trades.isEmpty()) {
            trade(
                    trader,
                    contract,
                    desk,
                    position -> withTrades(position.plusOpen(order.terms(), opened), trades, desk));
        } else if (opened != 0) {
            change(trader, contract, desk, position -> position.plusOpen(order.terms(), opened));
        }
    }

    private boolean isRenamed(Order order) {
        return !positions.afterPicks.contractOf(order).equals(order.key().contract());
    }

    private TraderPosition withTrades(TraderPosition before, List<OrderTrade> trades, Desk desk) {
        TraderPosition position = before;
        for (OrderTrade trade : trades) {
            boolean carried = positions.start != null && positions.start.carries(trade.order(), trade.fill());
            position = (carried
                            ? plusCarried(
                                    position,
                                    trade.posting().size(),
                                    trade.order().key().contract(),
                                    desk)
                            : position.after(trade.posting(), trade.fill().atMicros()))
                    .bookedAt(trade.fill().atMicros());
            if (table.keepsRecords()) {
                positions.tradedMicros = trade.fill().atMicros();
                positions.tradedVersion =
                        Math.max(positions.tradedVersion, trade.fill().version());
            }
        }
        return position;
    }

    /** Books an adjustment of this shard's, or takes it back if the sign is negative. */
    void adjust(Adjustment adjustment, int sign, Desk desk) {
        if (!positions.isOfShard(desk, adjustment.contract())) {
            return;
        }
        if (positions.losses != null) {
            positions.losses =
                    positions.losses.adjusted(adjustment, sign, desk.ends().lastResults(adjustment.contract()));
        }
        Booking trade = Booking.of(adjustment);
        Posting posting = (sign > 0) != adjustment.isUndo()
                ? Posting.of(trade)
                : Posting.undoing(trade, positions.adjustments.get(adjustment.originalId()));
        trade(adjustment.holder(), adjustment.contract(), desk, position -> {
            if (sign > 0 && table.keepsRecords()) {
                positions.adjustments = positions.adjustments.with(Collections.singletonMap(
                        adjustment.id(),
                        new BookedAdjustment(
                                adjustment.id(),
                                positions.tradedVersion,
                                ++positions.adjustmentCount,
                                position.basisOn(trade.venue()),
                                position.basis())));
            }
            return plusCarried(
                            position.after(posting),
                            adjustment.carried() ? -sign * adjustment.size() : 0,
                            adjustment.contract(),
                            desk)
                    .bookedAt(adjustment.atMicros());
        });
    }

    /** A position that has retired comes back for the trade, and retires again unless that leaves it with unpaid size. */
    private void trade(String holder, String contract, Desk desk, UnaryOperator<TraderPosition> change) {
        boolean gone = desk.contract(contract) == null;
        if (gone && table.keepsRecords()) {
            positions.ends.finishForgetting(contract, desk);
            table.revive(holder, contract, positions.sweeps.valued(holder, contract, desk));
        }
        change(holder, contract, desk, settling(holder, contract, desk, change));
        if (gone) {
            if (Holders.isCustomer(holder)) {
                table.retire(holder, contract, positions.sweeps.valued(holder, contract, desk));
            }
            positions.ends.retireTraders(contract, desk);
        }
    }

    /** The same change, which also makes the settlements for any size that it adds under a result. */
    private UnaryOperator<TraderPosition> settling(
            String holder, String contract, Desk desk, UnaryOperator<TraderPosition> change) {
        Resolution paid = positions.settles ? positions.sweeps.paid(holder, contract, desk) : Resolution.NONE;
        return paid.isEmpty()
                ? change
                : was -> {
                    TraderPosition now = change.apply(was);
                    positions.settlements.book(new PositionKey(holder, contract), was, paid, now, paid);
                    return now;
                };
    }

    private void change(String trader, String contract, Desk desk, UnaryOperator<TraderPosition> change) {
        table.change(trader, contract, change);
        if (!table.keepsRecords() && desk.contract(contract) == null) {
            table.changeRetired(trader, contract, change);
        }
    }
}
