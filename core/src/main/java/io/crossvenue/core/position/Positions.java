package io.crossvenue.core.position;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of a ledger that books every trade into its trader's position. Positions outlive the orders that made them, and
 * stay until their contracts retire.
 *
 * <p>Releases before 0.5.0 kept only a net size, in the archive. A shard that comes from one <b>carries</b> those sizes over once.
 */
public final class Positions {
    private final PositionTable table;
    private PositionState.@Nullable Start start;

    public Positions(PositionState state) {
        table = new PositionTable(state);
        start = state.start();
    }

    /** A quick copy. */
    public Positions(Positions other) {
        table = new PositionTable(other.table);
        start = other.start;
    }

    /** The state without its rows, which {@link PositionState#with} adds. */
    public PositionState smallParts() {
        return table.smallParts(start);
    }

    /** Of one trader, or of all if the name is empty. */
    public PositionView view(String trader) {
        return table.view(trader);
    }

    public TraderPosition of(String trader, String contract) {
        return table.get(trader, contract);
    }

    public DeskHolding in(String contract) {
        return table.in(contract);
    }

    /** The whole desk's position, which is all that the venue sees. */
    public long onVenue(String contract, String venue) {
        return table.onVenue(contract, venue);
    }

    /** Those in which anyone has a position. */
    public List<String> contracts() {
        return table.contracts();
    }

    /** About how much of the heap they take. */
    public long bytes() {
        return table.bytes();
    }

    /** Whether they count every trade. */
    public boolean complete() {
        return start != null && !start.carrying();
    }

    public void requireComplete() {
        if (!complete()) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE,
                    "positions are still being carried over from the earlier release; try again shortly");
        }
    }

    /** How they began. Throws a {@link Refusal} until they are complete. */
    public PositionState.Start start() {
        requireComplete();
        return Objects.requireNonNull(start);
    }

    /** Names a position in the contract that no result has paid out. Empty if there is none. */
    public Optional<String> unpaid(String contract, Resolution results) {
        requireComplete();
        for (String trader : in(contract).traders()) {
            Valuation held = Valuation.of(contract, of(trader, contract), results, Valuation.NO_MARK);
            Optional<String> part = held.size() != 0
                    ? Optional.of(Sizes.text(held.size()))
                    : held.byVenue().entrySet().stream()
                            .filter(each -> each.getValue() != 0)
                            .map(each -> Sizes.text(each.getValue()) + " on " + each.getKey())
                            .findFirst();
            if (part.isPresent()) {
                return Optional.of(trader + " holds " + part.get());
            }
        }
        return Optional.empty();
    }

    /** Books the desk's adjustments and the orders in memory, unless positions have already begun. Returns whether it did. */
    public boolean begin(PositionState.Start from, Desk desk, Supplier<List<Order>> inMemory) {
        if (start != null) {
            return false;
        }
        start = from;
        desk.adjustments().all().forEach(adjustment -> adjust(adjustment, 1, desk));
        inMemory.get()
                .forEach(order -> book(
                        order, TraderPosition.unfilled(order), archived(order) ? from.archivedThrough() : 0, desk));
        return true;
    }

    /** The trader holds this much in all. What the bookings do not explain is carried. */
    public void carry(String trader, String contract, long size) {
        table.change(trader, contract, position -> position.plusCarried(size - position.size()));
    }

    public void endCarrying() {
        PositionState.Start from = Objects.requireNonNull(start);
        start = new PositionState.Start(from.shard(), from.shards(), from.archivedThrough(), false);
    }

    /** Books what the order has gained. {@code old} is null for a new order, and for one that has come back from the archive */
    public void changed(@Nullable Order old, Order order, Desk desk) {
        if (start != null) {
            book(
                    order,
                    TraderPosition.unfilled(order) - TraderPosition.unfilled(old),
                    old == null ? order.version() - 1 : old.version(),
                    desk);
        }
    }

    /** Books new adjustments, and retires the positions in the contracts that have left the desk. */
    public void deskChanged(Desk before, Desk next, List<String> retired) {
        next.ends().freedSince(before.ends()).forEach(table::forgetRetired);
        // Adjustments also go when a retired name is freed, and by then they are part of a lasting total.
        List<Adjustment> gone = new ArrayList<>(before.adjustments().notIn(next.adjustments()));
        Collections.reverse(gone);
        gone.stream()
                .filter(lost -> before.contract(lost.contract()) != null && next.contract(lost.contract()) != null)
                .forEach(lost -> adjust(lost, -1, next));
        next.adjustments().notIn(before.adjustments()).forEach(added -> adjust(added, 1, next));
        retired.forEach(contract -> retireIfGone(contract, next));
    }

    /** Books the order's trades that are newer than the version. */
    private void book(Order order, long opened, long bookedThrough, Desk desk) {
        int firstFill = firstAfter(order.fills(), Fill::version, bookedThrough);
        int firstCorrection =
                firstAfter(order.corrections(), each -> each.trade().version(), bookedThrough);
        boolean traded = firstFill < order.fills().size()
                || firstCorrection < order.corrections().size();
        if (opened != 0 || traded) {
            change(
                    order.key().trader(),
                    order.key().contract(),
                    desk,
                    position -> archived(order)
                            ? position.plusCarried(order.netYesSince(bookedThrough))
                            : withTrades(position.plusOpen(order.terms(), opened), order, firstFill, firstCorrection));
        }
        if (traded) {
            retireIfGone(order.key().contract(), desk);
        }
    }

    private static TraderPosition withTrades(TraderPosition before, Order order, int firstFill, int firstCorrection) {
        TraderPosition position = before;
        for (int i = firstFill; i < order.fills().size(); i++) {
            position = position.plus(Booking.of(order.terms(), order.fills().get(i)));
        }
        for (int i = firstCorrection; i < order.corrections().size(); i++) {
            Correction correction = order.corrections().get(i);
            position = position.corrected(
                    Booking.standing(order, correction, i), Booking.standing(order, correction, i + 1));
        }
        return position;
    }

    /** Books an adjustment of this shard's, or takes it back if the sign is negative. */
    private void adjust(Adjustment adjustment, int sign, Desk desk) {
        if (start != null && OrderIds.shardOfContract(adjustment.contract(), start.shards()) == start.shard()) {
            Booking trade = Booking.of(adjustment);
            boolean adds = (sign > 0) != adjustment.isUndo();
            change(
                    adjustment.trader(),
                    adjustment.contract(),
                    desk,
                    position -> (adds ? position.plus(trade) : position.corrected(trade, trade.busted()))
                            .plusCarried(adjustment.carried() ? -sign * adjustment.size() : 0));
            retireIfGone(adjustment.contract(), desk);
        }
    }

    private void change(String trader, String contract, Desk desk, UnaryOperator<TraderPosition> change) {
        table.change(trader, contract, change);
        if (desk.contract(contract) == null) {
            table.changeRetired(trader, contract, change);
        }
    }

    /** A trade that is booked or busted after its contract has retired goes straight into the lasting total. */
    private void retireIfGone(String contract, Desk desk) {
        if (desk.contract(contract) == null) {
            table.retire(contract, desk.ends().lastResults(contract));
            if (desk.ends().retired(contract) == null) {
                table.forgetRetired(contract);
            }
        }
    }

    private boolean archived(Order order) {
        return start != null && start.carries(order);
    }

    private static <T> int firstAfter(List<T> trades, ToLongFunction<T> versionOf, long version) {
        int first = trades.size();
        while (first > 0 && versionOf.applyAsLong(trades.get(first - 1)) > version) {
            first--;
        }
        return first;
    }
}
