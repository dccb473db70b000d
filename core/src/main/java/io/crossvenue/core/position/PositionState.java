package io.crossvenue.core.position;

import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's {@link Positions} as a snapshot stores them, so components are only ever added, at the end.
 *
 * @param start null until positions are kept
 * @param venues the list by which the rows name their venues
 * @param hash of all rows and retired totals, so that replicas can compare them without reading them
 * @param adjustments those of the desk's that the shard has booked since it began to keep records
 * @param settlements the rows that the ledger holds, oldest first
 * @param settlementsEnd null until the shard makes settlements
 * @param customers in the order of their names
 * @param losses null under the rules of releases up to 0.7.0
 * @param paidMarkets null under the rules of releases up to 0.7.0
 * @param bookedFillsUnchecked see {@link Positions#bookedFillsUnchecked}
 */
public record PositionState(
        @Nullable Start start,
        List<String> venues,
        long hash,
        List<OfTrader> traders,
        Marks marks,
        List<BookedAdjustment> adjustments,
        List<RemovedSymbols.Row> removedSymbols,
        List<OlderTrades.Row> olderTrades,
        List<PendingRelistings.Row> relistings,
        List<SettlementPage> settlements,
        @Nullable SettlementMark settlementsEnd,
        FreedPositions freed,
        AfterPicks afterPicks,
        List<OfCustomer> customers,
        List<Sweep> sweeps,
        LossBook.@Nullable Rows losses,
        PaidMarkets.@Nullable State paidMarkets,
        List<FormerSymbols.Row> formerSymbols,
        boolean bookedFillsUnchecked) {
    public static final PositionState NONE = new PositionState(
            null,
            List.of(),
            0,
            List.of(),
            Marks.NONE,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            null,
            FreedPositions.NONE,
            AfterPicks.NONE,
            List.of(),
            List.of(),
            null,
            null,
            List.of(),
            false);

    public PositionState {
        formerSymbols = Objects.requireNonNullElse(formerSymbols, List.of());
        customers = Objects.requireNonNullElse(customers, List.of());
        sweeps = Objects.requireNonNullElse(sweeps, List.of());
        freed = Objects.requireNonNullElse(freed, FreedPositions.NONE);
        afterPicks = Objects.requireNonNullElse(afterPicks, AfterPicks.NONE);
        settlements = Objects.requireNonNullElse(settlements, List.of());
        relistings = Objects.requireNonNullElse(relistings, List.of());
        olderTrades = Objects.requireNonNullElse(olderTrades, List.of());
        removedSymbols = Objects.requireNonNullElse(removedSymbols, List.of());
        marks = Objects.requireNonNullElse(marks, Marks.NONE);
        adjustments = Objects.requireNonNullElse(adjustments, List.of());
    }

    /**
     * How far the books have come.
     *
     * @param recordsSinceMicros since when each booking records what was held before it; 0 under the rules of releases up to 0.5.0
     * @param tradedMicros when the last fill or correction was booked
     * @param tradedVersion and in which version
     * @param adjustments how many have been booked
     * @param forgottenMicros the last booking or result of any position that has been dropped with its contract's name
     */
    public record Marks(
            long recordsSinceMicros, long tradedMicros, long tradedVersion, long adjustments, long forgottenMicros) {
        static final Marks NONE = new Marks(0, 0, 0, 0, 0);
    }

    /**
     * How positions began on a shard.
     *
     * @param shards how many the cluster was made with
     * @param archivedThrough orders that had ended by this version had left memory, so only their net size is known
     * @param carrying those sizes have yet to be read from the archive
     */
    public record Start(int shard, int shards, long archivedThrough, boolean carrying) {
        /** The archive's sizes count the order's trades through this version. */
        long carriedThrough(Order order) {
            return carries(order) ? archivedThrough : 0;
        }

        /** Whether this trade of the order counts only as carried size. A correction does not once the size has been given its venue. */
        boolean carries(Order order, Fill trade) {
            return carries(order) && trade.heldOverall() == null;
        }

        /** Whether the order's fills count only as carried size. */
        boolean carries(Order order) {
            return order.isFinal() && order.ended().version() <= archivedThrough;
        }
    }

    /** A row for each of the contracts. */
    public record OfTrader(String trader, List<String> contracts, List<byte[]> rows, RetiredTotal retired) {
        @Override
        public boolean equals(Object other) {
            return other instanceof OfTrader that
                    && trader.equals(that.trader)
                    && contracts.equals(that.contracts)
                    && Arrays.deepEquals(rows.toArray(), that.rows.toArray())
                    && retired.equals(that.retired);
        }

        @Override
        public int hashCode() {
            return trader.hashCode();
        }
    }

    /** The same for a customer, whose retired total is in its broker's. */
    public record OfCustomer(String holder, List<String> contracts, List<byte[]> rows) {
        OfTrader asTrader() {
            return new OfTrader(holder, contracts, rows, RetiredTotal.NONE);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof OfCustomer that && asTrader().equals(that.asTrader());
        }

        @Override
        public int hashCode() {
            return holder.hashCode();
        }
    }

    /** With the view's rows. */
    PositionState with(
            PositionView view,
            List<OlderTrades.Row> older,
            FreedPositions withRows,
            List<SettlementPage> pages,
            @Nullable LossBook book,
            PaidMarkets.@Nullable State paid,
            FormerSymbols former) {
        List<OfTrader> all = new ArrayList<>();
        new TreeMap<>(view.traders)
                .forEach((trader, own) -> all.add(new OfTrader(trader, own.contracts(), own.rows(), own.retired())));
        return new PositionState(
                start,
                venues,
                hash,
                all,
                marks,
                List.copyOf(view.adjustments.values()),
                removedSymbols,
                older,
                relistings,
                pages,
                settlementsEnd,
                withRows,
                afterPicks,
                view.customers.stored(),
                sweeps,
                book == null ? null : book.rows(),
                paid,
                List.copyOf(former.all()),
                bookedFillsUnchecked);
    }

    /** With other values for the two parts that can have millions of rows. */
    public PositionState with(List<OfCustomer> otherCustomers, List<SettlementPage> pages) {
        return new PositionState(
                start,
                venues,
                hash,
                traders,
                marks,
                adjustments,
                removedSymbols,
                olderTrades,
                relistings,
                pages,
                settlementsEnd,
                freed,
                afterPicks,
                otherCustomers,
                sweeps,
                losses,
                paidMarkets,
                formerSymbols,
                bookedFillsUnchecked);
    }
}
