package io.crossvenue.core.position;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.SortedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Some traders' positions as they stood at one moment. Any thread may read it. */
public final class PositionView {
    final List<String> venues;
    final Map<String, Portfolio> traders;
    final SortedRows<BookedAdjustment> adjustments;

    /** In a view of all traders, each contract's totals. Two lists are quicker to copy than a map. */
    final List<String> contractNames;

    final List<DeskHolding> holdings;

    /** Hears one trader's position in one contract. */
    interface Visitor<C> {
        void visit(String trader, C contract, TraderPosition position);
    }

    PositionView(
            List<String> venues,
            Map<String, Portfolio> traders,
            Map<String, DeskHolding> contracts,
            SortedRows<BookedAdjustment> adjustments) {
        this.adjustments = adjustments;
        contractNames = new ArrayList<>(contracts.keySet());
        holdings = new ArrayList<>(contracts.values());
        this.venues = List.copyOf(venues);
        this.traders = new HashMap<>(traders);
        traders.values().forEach(Portfolio::share);
    }

    /** Up to so many of the contracts in which the trader has a position, in order, from the one after this name. */
    public List<String> contractsOf(String trader, String after, int limit) {
        Portfolio own = traders.get(trader);
        if (own == null) {
            return List.of();
        }
        int from = Math.max(own.placeAfter(after), own.placeAfter(PositionTable.RETIRED + Character.MAX_VALUE));
        return own.contracts().subList(from, Math.min(own.contracts().size(), from + limit));
    }

    /** Null if the trader has neither traded the contract nor has an open order in it. */
    public @Nullable TraderPosition of(String trader, String contract) {
        Portfolio own = traders.get(trader);
        byte[] row = own == null ? null : own.get(contract);
        return row == null ? null : PositionFormat.read(row, venues);
    }

    /** Skips the contracts for whose names the function gives null. */
    <C> void forEach(Function<String, @Nullable C> contracts, Visitor<C> visitor) {
        traders.forEach((trader, own) -> {
            List<String> names = own.contracts();
            List<byte[]> rows = own.rows();
            for (int i = 0; i < names.size(); i++) {
                C contract = contracts.apply(names.get(i));
                if (contract != null) {
                    visitor.visit(trader, contract, PositionFormat.read(rows.get(i), venues));
                }
            }
        });
    }

    /** They include those in retired contracts whose names are still taken. */
    public List<VenueStake> stakes(Desk desk) {
        List<VenueStake> stakes = new ArrayList<>();
        forEach(
                name -> name,
                (trader, name, position) -> stakes.addAll(
                        VenueStake.of(trader, name.replace(PositionTable.RETIRED, ""), position, desk, adjustments)));
        return stakes;
    }

    /** Of all its traders together. */
    public RetiredTotal retired() {
        return traders.values().stream().map(Portfolio::retired).reduce(RetiredTotal.NONE, RetiredTotal::plus);
    }
}
