package io.crossvenue.core.position;

import io.crossvenue.core.desk.FreedName;
import java.util.ArrayList;
import java.util.Arrays;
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

    /** No more customers' rows are copied in one turn. */
    static final int CUSTOMERS_MAX = 5_000;

    /**
     * One contract. A shard that copied the whole desk knows only between which revisions its name was freed.
     *
     * @param booked of its adjustments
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
                    + retired.stream().mapToLong(each -> 96 + each.row.length).sum();
        }

        long hash() {
            return Objects.hash(firstRevision, lastRevision, freed.name(), booked.size(), retired, unpaid);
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

    /** The names that this revision frees have too many positions to keep. */
    FreedPositions losing(int revision) {
        return isBegun() ? NONE.begunAt(Math.max(keptAfter, revision)) : this;
    }

    FreedPositions plus(List<Row> more) {
        List<Row> all = new ArrayList<>(rows);
        all.addAll(more);
        long size = bytes + more.stream().mapToLong(Row::bytes).sum();
        long sum = hash + more.stream().mapToLong(Row::hash).sum();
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

    FreedPositions withoutRows() {
        return new FreedPositions(keptAfter, List.of(), bytes, hash);
    }
}
