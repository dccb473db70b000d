package io.crossvenue.core.position;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of all brokers' customers on a shard, by holder and then by contract. A customer with no row has no entry. Immutable,
 * since there may be millions, and a takeover, a snapshot and a read each need them as they stood at one moment.
 *
 * @param bytes about how much of the heap they take, beside their rows
 */
record Customers(NameTree<NameTree<byte[]>> byHolder, int count, long bytes) {
    static final Customers NONE = new Customers(NameTree.empty(), 0, 0);

    /** A name's two objects, a tree of one row, and a share of the nodes above it. */
    private static final int CUSTOMER_BYTES = 144;

    static Customers of(List<String> sorted, List<NameTree<byte[]>> rows) {
        return new Customers(
                NameTree.of(sorted, rows),
                sorted.size(),
                sorted.stream().mapToLong(Customers::bytesOf).sum());
    }

    NameTree<byte[]> rowsOf(String holder) {
        return Objects.requireNonNullElse(byHolder.get(holder), NameTree.empty());
    }

    /** A null row removes it. */
    Customers with(String holder, String contract, byte @Nullable [] row) {
        NameTree<byte[]> was = rowsOf(holder);
        NameTree<byte[]> now = was.with(contract, row);
        int added = (now.isEmpty() ? 0 : 1) - (was.isEmpty() ? 0 : 1);
        return new Customers(
                byHolder.with(holder, now.isEmpty() ? null : now), count + added, bytes + added * bytesOf(holder));
    }

    /** As a snapshot stores them. An iterator makes each in turn, so they never all take memory at once. */
    List<PositionState.OfCustomer> stored() {
        return new AbstractList<>() {
            private @Nullable List<PositionState.OfCustomer> all;

            @Override
            public Iterator<PositionState.OfCustomer> iterator() {
                return each().iterator();
            }

            @Override
            public PositionState.OfCustomer get(int place) {
                all = all == null ? each().toList() : all;
                return all.get(place);
            }

            @Override
            public int size() {
                return count;
            }
        };
    }

    private Stream<PositionState.OfCustomer> each() {
        return byHolder.after("", "").map(customer -> {
            List<String> contracts = new ArrayList<>(1);
            List<byte[]> rows = new ArrayList<>(1);
            customer.getValue().after("").forEachRemaining(row -> {
                contracts.add(row.getKey());
                rows.add(row.getValue());
            });
            return new PositionState.OfCustomer(customer.getKey(), contracts, rows);
        });
    }

    private static long bytesOf(String holder) {
        return CUSTOMER_BYTES + (long) holder.length();
    }
}
