package io.crossvenue.core.position;

import io.crossvenue.core.desk.FreedName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * What left a shard's books with the latest freed names, so that a {@link PositionRewind} can put it back. It is stored.
 *
 * @param keptAfter it has each of the shard's names that a later revision of the desk freed
 * @param rows oldest first
 * @param hash of the rows, so that replicas can compare them without reading them
 */
public record FreedPositions(int keptAfter, List<Row> rows, long bytes, long hash) {
    /** Until the ledger's rules keep any. */
    static final FreedPositions NONE = new FreedPositions(Integer.MAX_VALUE, List.of(), 0, 0);

    /** About how much of the heap the rows may take. The oldest go first. */
    static final long BYTES_MAX = 16 << 20;

    /**
     * One contract. A shard that copied the whole desk knows only between which revisions its name was freed.
     *
     * @param booked of its adjustments
     * @param retired the traders' positions, and those of the customers that a {@link Sweep} has brought so far
     * @param unpaid the traders whose positions could not retire, and stayed under the name
     */
    public record Row(
            int firstRevision,
            int lastRevision,
            FreedName freed,
            List<BookedAdjustment> booked,
            List<Held> retired,
            List<String> unpaid) {
        long bytes() {
            return 400
                    + 100 * freed.retirement().results().replaced().size()
                    + freed.adjustments().stream()
                            .mapToLong(each -> 500 + each.note().length())
                            .sum()
                    + bytesOf(retired);
        }

        long hash() {
            return Objects.hash(firstRevision, lastRevision, freed.name(), booked.size(), unpaid) + hashOf(retired);
        }

        private Row plus(List<Held> more) {
            List<Held> all = new ArrayList<>(retired);
            all.addAll(more);
            return new Row(firstRevision, lastRevision, freed, booked, Collections.unmodifiableList(all), unpaid);
        }

        Row noLaterThan(int revision) {
            return new Row(firstRevision, Math.min(lastRevision, revision), freed, booked, retired, unpaid);
        }
    }

    /** One trader's position as bytes. */
    @SuppressWarnings("ArrayRecordComponent") // Nothing changes the bytes.
    public record Held(String trader, byte[] row) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Held that && trader.equals(that.trader) && Arrays.equals(row, that.row);
        }

        @Override
        public int hashCode() {
            return 31 * trader.hashCode() + Arrays.hashCode(row);
        }
    }

    boolean isBegun() {
        return keptAfter != NONE.keptAfter;
    }

    FreedPositions begunAt(int revision) {
        return isBegun() ? this : new FreedPositions(revision, List.of(), 0, 0);
    }

    /** With only these rows, which are those that it has from before the fork. */
    FreedPositions rewound(int shared, List<Row> earlier) {
        return isBegun() ? NONE.begunAt(Math.min(keptAfter, shared)).plus(earlier) : this;
    }

    FreedPositions plus(List<Row> more) {
        List<Row> all = new ArrayList<>(rows);
        all.addAll(more);
        return withinBound(
                all,
                bytes + more.stream().mapToLong(Row::bytes).sum(),
                hash + more.stream().mapToLong(Row::hash).sum());
    }

    /** Adds to the name's latest row, unless that has already gone. */
    FreedPositions plus(String name, List<Held> customers) {
        for (int i = rows.size() - 1; i >= 0; i--) {
            if (rows.get(i).freed.name().equals(name)) {
                List<Row> all = new ArrayList<>(rows);
                all.set(i, rows.get(i).plus(customers));
                return withinBound(all, bytes + bytesOf(customers), hash + hashOf(customers));
            }
        }
        return this;
    }

    private FreedPositions withinBound(List<Row> all, long bytesOfAll, long hashOfAll) {
        long size = bytesOfAll;
        long sum = hashOfAll;
        int after = keptAfter;
        int from = 0;
        // The names of one revision go together.
        while (from < all.size() && (size > BYTES_MAX || all.get(from).lastRevision <= after)) {
            Row oldest = all.get(from++);
            after = Math.max(after, oldest.lastRevision);
            size -= oldest.bytes();
            sum -= oldest.hash();
        }
        return new FreedPositions(after, List.copyOf(all.subList(from, all.size())), size, sum);
    }

    private static long bytesOf(List<Held> positions) {
        return positions.stream().mapToLong(each -> 96 + each.row.length).sum();
    }

    private static long hashOf(List<Held> positions) {
        return positions.stream().mapToLong(Held::hashCode).sum();
    }

    FreedPositions withoutRows() {
        return new FreedPositions(keptAfter, List.of(), bytes, hash);
    }
}
