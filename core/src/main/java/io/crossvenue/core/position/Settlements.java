package io.crossvenue.core.position;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.order.PositionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's {@link Settlement}s, oldest first. For each holder, contract and venue they add up to the size that is held, at the
 * payout that stands. They stay until the leader drops them for their age.
 */
public final class Settlements {
    private static final int PAGE_ROWS = 512;
    private static final int PAGES_READ = 4;

    /** Only full ones. */
    private final List<SettlementPage> pages = new ArrayList<>();

    private final ByteWriter newest = new ByteWriter(0);
    private SettlementMark newestStart;
    private SettlementMark end;
    private long bytes;

    /**
     * Some of the rows that follow a place. Any thread may read them.
     *
     * @param end the place after the shard's newest row
     */
    public record Part(List<SettlementPage> pages, SettlementMark from, SettlementMark end) {
        /** Throws a {@link Refusal} if the place is not in this shard's history. */
        public Run read(Predicate<String> holders, long throughNumber) {
            SettlementMark at = pages.isEmpty() ? end : pages.get(0).start();
            boolean known = at.equals(from);
            List<Settlement> rows = new ArrayList<>();
            for (SettlementPage page : pages) {
                for (Settlement row : page.rows()) {
                    if (row.number() <= Math.max(throughNumber, from.number())) {
                        at = at.after(row);
                        known |= at.equals(from);
                        if (row.number() > from.number() && holders.test(row.holder())) {
                            rows.add(row);
                        }
                    }
                }
            }
            if (!known) {
                throw otherHistory();
            }
            return new Run(rows, at, end);
        }
    }

    /** The wanted rows up to a place, and the place after the shard's newest row. */
    public record Run(List<Settlement> rows, SettlementMark through, SettlementMark end) {}

    /** What is paid on one venue. */
    private record Paid(long size, int payout) {}

    Settlements(List<SettlementPage> stored, SettlementMark end) {
        this.end = end;
        newestStart = end;
        for (SettlementPage page : stored) {
            bytes += page.bytes().length;
            if (page.count() == PAGE_ROWS) {
                pages.add(page);
            } else {
                newestStart = page.start();
                newest.raw(page.bytes(), 0, page.bytes().length);
            }
        }
    }

    /** For a cursor that does not lead on in this cluster's rows. */
    public static Refusal otherHistory() {
        return new Refusal(
                Refusal.Kind.CONFLICT,
                "after is another cluster's, or from before a restore that has changed the settlements."
                        + " Read them all again, and compare each position's sum with what you have paid");
    }

    SettlementMark end() {
        return end;
    }

    long bytes() {
        return bytes;
    }

    List<SettlementPage> all() {
        return from(0, pages.size() + 1);
    }

    /** Throws a {@link Refusal} if rows have been dropped since the place. Null stands for the oldest that is kept. */
    public Part after(@Nullable SettlementMark place) {
        SettlementMark first = pages.isEmpty() ? newestStart : pages.get(0).start();
        SettlementMark from = Objects.requireNonNullElse(place, first);
        if (from.number() < first.number()) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    "settlements since after are no longer kept, for their age (see retentionDays) or after a pick of a forked desk."
                            + " An empty one gives all that are. Compare each position's sum with what you have paid,"
                            + " and take back what you have paid for a contract that has no result now");
        }
        return new Part(
                from((int) Math.min(pages.size(), (from.number() - first.number()) / PAGE_ROWS), PAGES_READ),
                from,
                end);
    }

    /** Drops every row, and ends every cursor. */
    void clear() {
        pages.clear();
        newest.truncate(0);
        bytes = 0;
        end = new SettlementMark(end.number() + 1, end.hash());
        newestStart = end;
    }

    /** Dates the pages that have filled, and drops those that filled longer ago than this. Returns whether it changed any. */
    public boolean age(long keptMicros, long nowMicros) {
        boolean changed = false;
        for (int place = pages.size() - 1; place >= 0 && pages.get(place).fullAtMicros() == 0; place--) {
            SettlementPage page = pages.get(place);
            pages.set(place, new SettlementPage(page.start(), page.count(), nowMicros, page.bytes()));
            changed = true;
        }
        int old = 0;
        while (old < pages.size() && pages.get(old).fullAtMicros() < nowMicros - keptMicros) {
            bytes -= pages.get(old++).bytes().length;
        }
        pages.subList(0, old).clear();
        return changed || old > 0;
    }

    /** Adds the rows that lead from what the one position was paid to what the other is. */
    void book(PositionKey key, TraderPosition was, Resolution wasPaid, TraderPosition now, Resolution nowPaid) {
        Map<String, Paid> before = paid(was, wasPaid);
        Map<String, Paid> after = paid(now, nowPaid);
        before.forEach((venue, old) -> {
            Paid next = after.get(venue);
            if (next != null && next.payout == old.payout) {
                after.put(venue, new Paid(next.size - old.size, old.payout));
            } else {
                add(key, venue, -old.size, old.payout);
            }
        });
        after.forEach((venue, next) -> add(key, venue, next.size, next.payout));
    }

    private static Map<String, Paid> paid(TraderPosition position, Resolution results) {
        Map<String, Paid> byVenue = new TreeMap<>();
        if (!results.isEmpty()) {
            for (TraderPosition.Part part : position.parts()) {
                Payout payout = results.on(part.venue());
                if (payout != null) {
                    byVenue.put(part.venue(), new Paid(part.cost().size(), payout.price()));
                }
            }
            if (position.carried() != 0) {
                VenueStake.carriedPayout(results, position.carriedOn())
                        .ifPresent(payout -> byVenue.put("", new Paid(position.carried(), payout)));
            }
        }
        return byVenue;
    }

    private void add(PositionKey key, String venue, long size, int payout) {
        if (size == 0) {
            return;
        }
        Settlement row = new Settlement(end.number() + 1, key.holder(), key.contract(), venue, size, payout);
        int before = newest.size();
        SettlementPage.write(newest, row);
        bytes += newest.size() - before;
        end = end.after(row);
        if (end.number() - newestStart.number() == PAGE_ROWS) {
            pages.add(newestPage());
            newest.truncate(0);
            newestStart = end;
        }
    }

    private List<SettlementPage> from(int first, int most) {
        List<SettlementPage> some = new ArrayList<>(pages.subList(first, Math.min(pages.size(), first + most)));
        if (some.size() < most && newest.size() > 0) {
            some.add(newestPage());
        }
        return some;
    }

    private SettlementPage newestPage() {
        return new SettlementPage(newestStart, (int) (end.number() - newestStart.number()), 0, newest.toBytes());
    }
}
