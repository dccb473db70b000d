package io.crossvenue.core.position;

import io.crossvenue.core.desk.Resolution;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Holds a shard's positions by trader, with each contract's sums and a hash of the whole. */
final class PositionTable {
    /** An array's header and padding, and the references to a row in its portfolio and its contract. */
    private static final int ROW_OVERHEAD_BYTES = 36;

    private static final int RECENT_SLOTS = 256;

    /**
     * Statements need a retired position until its contract's name is freed. It is kept under this prefix, which no name has
     * and which sorts before all of them.
     */
    static final String RETIRED = " ";

    private final List<String> venues;
    private final Map<String, Portfolio> traders = new HashMap<>();
    private final Map<String, DeskHolding> contracts = new HashMap<>();
    private long hash;
    private long bytes;

    // An order's fills soon follow it, so the rows that were written last are kept decoded, each in its trader's slot.
    private final byte[][] recentRows = new byte[RECENT_SLOTS][];
    private final TraderPosition[] recent = new TraderPosition[RECENT_SLOTS];

    PositionTable(PositionState state) {
        venues = new ArrayList<>(state.venues());
        Map<String, DeskHolding.Builder> sums = new HashMap<>();
        for (PositionState.OfTrader stored : state.traders()) {
            List<String> shared = new ArrayList<>(stored.contracts().size());
            for (int i = 0; i < stored.contracts().size(); i++) {
                DeskHolding.Builder sum =
                        sums.computeIfAbsent(stored.contracts().get(i), name -> new DeskHolding.Builder(name, venues));
                byte[] row = stored.rows().get(i);
                shared.add(sum.contract);
                count(stored.trader(), sum.contract, row, 1);
                sum.add(stored.trader(), PositionFormat.read(row, venues));
            }
            traders.put(stored.trader(), new Portfolio(shared, stored.rows(), stored.retired()));
            hash += hashOf(stored.trader(), stored.retired());
        }
        sums.forEach((contract, sum) -> keep(contract, sum.build()));
    }

    /** It shares every row. */
    PositionTable(PositionTable other) {
        venues = new ArrayList<>(other.venues);
        other.traders.forEach((trader, own) -> traders.put(trader, own.share()));
        contracts.putAll(other.contracts);
        hash = other.hash;
        bytes = other.bytes;
    }

    TraderPosition get(String trader, String contract) {
        Portfolio own = traders.get(trader);
        return read(trader, own == null ? null : own.get(contract));
    }

    DeskHolding in(String contract) {
        return contracts.getOrDefault(contract, DeskHolding.NONE);
    }

    long onVenue(String contract, String venue) {
        return in(contract).totals().sizeOn(venues.indexOf(venue));
    }

    List<String> contracts() {
        return contracts.keySet().stream()
                .filter(name -> !name.startsWith(RETIRED))
                .toList();
    }

    long bytes() {
        return bytes + (long) contracts.size() * RunningTotals.bytes(venues);
    }

    PositionState smallParts(PositionState.@Nullable Start start) {
        return new PositionState(start, List.copyOf(venues), hash, List.of());
    }

    /** Of one trader, or of all if the name is empty. */
    PositionView view(String trader) {
        Portfolio own = traders.get(trader);
        return new PositionView(
                venues,
                trader.isEmpty() ? traders : own == null ? Map.of() : Map.of(trader, own),
                trader.isEmpty() ? contracts : Map.of());
    }

    void change(String trader, String contract, UnaryOperator<TraderPosition> change) {
        Portfolio own = changeable(trader);
        byte[] old = own.get(contract);
        TraderPosition was = read(trader, old);
        TraderPosition now = change.apply(was);
        byte[] row = now.isEmpty() ? null : PositionFormat.write(now, venues);
        own.put(contract, row);
        recentRows[slotOf(trader)] = row;
        recent[slotOf(trader)] = now;
        count(trader, contract, old, -1);
        count(trader, contract, row, 1);
        sum(trader, contract, was, now);
    }

    /** Moves what each trader made in the contract into that trader's lasting total. */
    void retire(String contract, Resolution results) {
        String keptAs = RETIRED + contract;
        for (String trader : in(contract).traders()) {
            TraderPosition last = get(trader, contract);
            change(trader, keptAs, kept -> kept.hasTraded() ? kept : last);
            RetiredTotal made = RetiredTotal.of(Valuation.of(contract, last, results, Valuation.NO_MARK));
            changeable(trader).retire(made);
            hash += hashOf(trader, made);
            change(trader, contract, TraderPosition::onlyOpenOrders);
        }
        keep(contract, in(contract).onlyOpenOrders());
    }

    void changeRetired(String trader, String contract, UnaryOperator<TraderPosition> change) {
        change(trader, RETIRED + contract, kept -> kept.hasTraded() ? change.apply(kept) : kept);
    }

    void forgetRetired(String contract) {
        String keptAs = RETIRED + contract;
        in(keptAs).traders().forEach(trader -> change(trader, keptAs, kept -> TraderPosition.NONE));
        contracts.remove(keptAs);
    }

    private TraderPosition read(String trader, byte @Nullable [] row) {
        int slot = slotOf(trader);
        return row != null && row == recentRows[slot] ? recent[slot] : PositionFormat.read(row, venues);
    }

    private static int slotOf(String trader) {
        return trader.hashCode() & (RECENT_SLOTS - 1);
    }

    private Portfolio changeable(String trader) {
        return traders.compute(trader, (name, own) -> own == null ? Portfolio.empty() : own.changeable());
    }

    private void sum(String trader, String contract, TraderPosition was, TraderPosition now) {
        keep(contract, in(contract).after(trader, was, now, venues));
    }

    private void keep(String contract, DeskHolding holding) {
        if (holding.isEmpty()) {
            contracts.remove(contract);
        } else {
            contracts.put(contract, holding);
        }
    }

    private void count(String trader, String contract, byte @Nullable [] row, int sign) {
        if (row != null) {
            hash += sign * (31L * trader.hashCode() + contract.hashCode() | 1) * Arrays.hashCode(row);
            bytes += sign * ((long) row.length + ROW_OVERHEAD_BYTES);
        }
    }

    /** The hash of a sum of totals is the sum of their hashes. */
    private static long hashOf(String trader, RetiredTotal total) {
        return (trader.hashCode() | 1)
                * (total.cashMicros()
                        + 31 * (total.feesMicros() + 31 * (total.realizedMicros() + 31 * total.uncosted())));
    }
}
