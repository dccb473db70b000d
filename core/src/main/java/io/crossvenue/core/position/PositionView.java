package io.crossvenue.core.position;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.SortedRows;
import io.crossvenue.core.order.Holders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some holders' positions as they stood at one moment. Any thread may read it. */
public final class PositionView {
    final List<String> venues;
    final Map<String, Portfolio> traders;
    final Customers customers;
    final SortedRows<BookedAdjustment> adjustments;

    /** In a view of all holders, each contract's totals. Two lists are quicker to copy than a map. */
    final List<String> contractNames;

    final List<DeskHolding> holdings;

    /** See {@link Positions#view}. */
    private final String scope;

    /** See {@link Sweeps#forgetting}. */
    private final Set<String> forgetting;

    /** One holder's row. Its contract's name has {@link PositionTable#RETIRED} before it if the position has retired. */
    public final class Held {
        final String name;
        private final String holder;
        private final byte[] row;

        private Held(String holder, String name, byte[] row) {
            this.holder = holder;
            this.name = name;
            this.row = row;
        }

        public String holder() {
            return holder;
        }

        public String contract() {
            return isRetired() ? name.substring(PositionTable.RETIRED.length()) : name;
        }

        /** Names some size that no result has paid. Empty if there is none. */
        public Optional<String> unpaid(Desk desk) {
            return isRetired() ? Optional.empty() : figures(desk).unpaid();
        }

        TraderPosition position() {
            return PositionFormat.read(row, venues);
        }

        private boolean isRetired() {
            return name.startsWith(PositionTable.RETIRED);
        }

        private Valuation figures(Desk desk) {
            return Valuation.of(contract(), position(), desk.ends().lastResults(contract()), Valuation.NO_MARK);
        }
    }

    PositionView(
            String scope,
            List<String> venues,
            Map<String, Portfolio> traders,
            Customers customers,
            Map<String, DeskHolding> contracts,
            SortedRows<BookedAdjustment> adjustments,
            Set<String> forgetting) {
        this.scope = scope;
        this.customers = customers;
        this.adjustments = adjustments;
        this.forgetting = forgetting;
        contractNames = new ArrayList<>(contracts.keySet());
        holdings = new ArrayList<>(contracts.values());
        this.venues = List.copyOf(venues);
        this.traders = new HashMap<>(traders);
        traders.values().forEach(Portfolio::share);
    }

    /** Up to so many of the contracts in which the holder has a position, in order, from the one after this name. */
    public List<String> contractsOf(String holder, String after, int limit) {
        String lastRetired = PositionTable.RETIRED + Character.MAX_VALUE;
        String start = after.compareTo(lastRetired) > 0 ? after : lastRetired;
        Portfolio own = traders.get(holder);
        if (own == null) {
            return customers
                    .rowsOf(holder)
                    .after(start, "")
                    .limit(limit)
                    .map(Map.Entry::getKey)
                    .toList();
        }
        List<String> later =
                own.contracts().subList(own.placeAfter(start), own.contracts().size());
        return later.subList(0, Math.min(later.size(), limit));
    }

    /** Null if the holder has neither traded the contract nor has an open order in it. */
    public @Nullable TraderPosition of(String holder, String contract) {
        Portfolio own = traders.get(holder);
        byte[] row = own == null ? customers.rowsOf(holder).get(contract) : own.get(contract);
        return row == null ? null : PositionFormat.read(row, venues);
    }

    /** Every row, retired ones too. They are found as they are asked for. */
    public Iterator<Held> all() {
        Iterator<String> own = traders.keySet().iterator();
        Iterator<String> others = Holders.isCustomer(scope)
                ? List.of(scope).iterator()
                : customerNames("", scope.isEmpty() ? "" : Holders.customersOf(scope));
        return new Iterator<>() {
            private Iterator<Held> rows = Collections.emptyIterator();

            @Override
            public boolean hasNext() {
                while (!rows.hasNext() && (own.hasNext() || others.hasNext())) {
                    rows = rowsOf(own.hasNext() ? own.next() : others.next()).iterator();
                }
                return rows.hasNext();
            }

            @Override
            public Held next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return rows.next();
            }
        };
    }

    public boolean hasCustomers(String holder) {
        return customersAfter(holder, "").hasNext();
    }

    /** A broker's customers whose accounts follow this one, in order. A customer has none. */
    Iterator<String> customersAfter(String broker, String account) {
        String prefix = Holders.customersOf(broker);
        return Holders.isCustomer(broker) ? Collections.emptyIterator() : customerNames(prefix + account, prefix);
    }

    /** They include those in retired contracts whose names are still taken. */
    public List<VenueStake> stakesOf(String holder, Desk desk) {
        List<VenueStake> stakes = new ArrayList<>();
        rowsOf(holder)
                .forEach(held ->
                        stakes.addAll(VenueStake.of(holder, held.contract(), held.position(), desk, adjustments)));
        return stakes;
    }

    /**
     * Of all its holders together. A customer's share goes into its broker's total, so that an account which holds nothing costs
     * nothing. One customer's own is known only while the contracts' names are taken.
     */
    public RetiredTotal retired(Desk desk) {
        Stream<RetiredTotal> parts = Holders.isCustomer(scope)
                ? rowsOf(scope).stream().filter(Held::isRetired).map(held -> RetiredTotal.of(held.figures(desk)))
                : traders.values().stream().map(Portfolio::retired);
        return parts.reduce(RetiredTotal.NONE, RetiredTotal::plus);
    }

    private Iterator<String> customerNames(String after, String prefix) {
        return customers.byHolder().after(after, prefix).map(Map.Entry::getKey).iterator();
    }

    private List<Held> rowsOf(String holder) {
        List<Held> all = new ArrayList<>();
        Portfolio own = traders.get(holder);
        if (own == null) {
            customers
                    .rowsOf(holder)
                    .after("")
                    .forEachRemaining(row -> all.add(new Held(holder, row.getKey(), row.getValue())));
            all.removeIf(held -> held.isRetired() && forgetting.contains(held.contract()));
        } else {
            List<String> names = own.contracts();
            List<byte[]> rows = own.rows();
            for (int i = 0; i < names.size(); i++) {
                all.add(new Held(holder, names.get(i), rows.get(i)));
            }
        }
        return all;
    }
}
