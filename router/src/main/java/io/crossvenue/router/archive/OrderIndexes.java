package io.crossvenue.router.archive;

import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Finds orders' versions by number and by trader. Most orders share a row with many others. One that fits no run has
 * rows of its own, as every order of format 1 has. Where a number has two versions, the newer counts.
 *
 * <p>A search looks at the {@link Unindexed} orders first, so it misses none that are written out meanwhile.
 */
final class OrderIndexes {
    private static final long LOOK_AHEAD_VERSIONS = 1 << 16;

    private static final int RUN_MAX = 128;

    private final Tables tables;

    OrderIndexes(Tables tables) {
        this.tables = tables;
    }

    /** Adds the indexes' rows to a write. */
    record Writer(List<Change> changes) {
        void alone(PackedOrder order) {
            byte[] version = Rows.version(order.version());
            put(Rows.byNumber(order.number()), version);
            put(Rows.byTraderAndNumber(order.key().trader(), order.number()), version);
            if (order.corrected()) {
                put(Rows.superseded(order.supersedes()), Rows.version(order.supersedes()));
            }
        }

        void everyones(NumberRun run) {
            for (int from = 0; from < run.size(); from += RUN_MAX) {
                int to = Math.min(from + RUN_MAX, run.size());
                put(Rows.numberRun(run.number(to - 1)), run.row(from, to));
            }
        }

        void traders(String trader, long[] versions, NumberRun run) {
            for (int from = 0; from < run.size(); from += RUN_MAX) {
                put(
                        Rows.traderNumberRun(trader, run.number(from)),
                        run.row(from, Math.min(from + RUN_MAX, run.size())));
            }
            for (int from = 0; from < versions.length; from += RUN_MAX) {
                int count = Math.min(RUN_MAX, versions.length - from);
                ByteBuffer row = ByteBuffer.allocate(count * Long.BYTES);
                row.asLongBuffer().put(versions, from, count);
                put(Rows.traderVersions(trader, versions[from + count - 1]), row.array());
            }
        }

        private void put(byte[] key, byte[] value) {
            changes.add(new Change(Table.GENERAL, key, value));
        }
    }

    /** 0 if there is none. */
    long versionOf(Unindexed recent, long number) {
        long[] version = {0};
        if (number > recent.highestInRuns) {
            version[0] = recent.versionOf(number);
        } else if (number >= 0) {
            tables.scan(Table.GENERAL, Rows.numberRun(number), Rows.numberRun(Long.MAX_VALUE), (key, run) -> {
                NumberRun.read(
                        run, (each, its) -> version[0] = each == number ? Math.max(version[0], its) : version[0]);
                return false;
            });
        }
        byte[] alone = tables.get(Table.GENERAL, Rows.byNumber(number));
        return alone == null ? version[0] : Math.max(version[0], Rows.longAt(alone));
    }

    /** The versions of the trader's orders with the highest numbers below {@code before}, highest number first. */
    List<Long> newest(Unindexed recent, String trader, long before, int limit, long removedThrough) {
        if (before <= 0 || limit <= 0) {
            return List.of();
        }
        NavigableMap<Long, Long> best = new TreeMap<>(Comparator.reverseOrder());
        LongPredicate wanted = number -> best.size() < limit || number >= best.lastKey();
        Unindexed.Pointer offer = (number, version) -> {
            if (number < before && version > removedThrough && wanted.test(number)) {
                best.merge(number, version, Math::max);
                if (best.size() > limit) {
                    best.pollLastEntry();
                }
            }
        };
        recent.numbersOf(trader, offer);
        tables.scan(
                Table.GENERAL,
                Rows.traderNumberRun(trader, before - 1),
                Rows.above(Rows.traderNumberRun(trader, 0)),
                (key, run) -> {
                    NumberRun.read(run, offer);
                    return wanted.test(Long.MAX_VALUE - Rows.numberIn(key));
                });
        tables.scan(
                Table.GENERAL,
                Rows.byTraderAndNumber(trader, before - 1),
                Rows.above(Rows.byTraderAndNumber(trader, 0)),
                (key, version) -> {
                    long number = Long.MAX_VALUE - Rows.numberIn(key);
                    offer.accept(number, Rows.longAt(version));
                    return wanted.test(number);
                });
        return new ArrayList<>(best.values());
    }

    /** Visits the trader's versions above {@code after}, lowest first, but for those that a correction has replaced. */
    void versionsAfter(Unindexed recent, String trader, long after, LongPredicate visitor) {
        LongStream.Builder inMemory = LongStream.builder();
        recent.versionsOf(trader, inMemory);
        long[] last = {after};
        LongPredicate superseded = superseded();
        LongPredicate next = version -> {
            if (version <= last[0]) {
                return true;
            }
            boolean more = superseded.test(version) || visitor.test(version);
            last[0] = more ? version : Long.MAX_VALUE;
            return more;
        };
        tables.scan(
                Table.GENERAL,
                Rows.traderVersions(trader, after),
                Rows.traderVersions(trader, Long.MAX_VALUE),
                (key, row) -> visitAll(ByteBuffer.wrap(row).asLongBuffer(), next));
        visitAll(LongBuffer.wrap(inMemory.build().toArray()), next);
    }

    /** Says of rising versions whether a correction has taken each one's place. Few have, so one look ahead answers for many. */
    LongPredicate superseded() {
        long[] noneBelow = {0};
        return version -> {
            if (version < noneBelow[0]) {
                return false;
            }
            noneBelow[0] = version + LOOK_AHEAD_VERSIONS;
            tables.scan(Table.GENERAL, Rows.superseded(version), Rows.superseded(noneBelow[0]), (key, row) -> {
                noneBelow[0] = Rows.numberIn(key);
                return false;
            });
            return noneBelow[0] == version;
        };
    }

    private static boolean visitAll(LongBuffer versions, LongPredicate visitor) {
        boolean more = true;
        while (more && versions.hasRemaining()) {
            more = visitor.test(versions.get());
        }
        return more;
    }
}
