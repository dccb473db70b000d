package io.crossvenue.core.position;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.order.PositionKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's {@link Settlement}s, oldest first. For each holder, contract and venue they add up to the size that is held, at the
 * payout that stands. A page of them stays for a set time, and then for as long as a read from the start needs one of its rows.
 */
public final class Settlements {
    /** For a read that goes on from a reader's cursor, in place of {@link Run#freed}. */
    public static final long BY_CURSOR = -1;

    private static final int PAGE_ROWS = 512;
    private static final int PAGES_READ = 4;

    /** One command looks at about this many old rows. */
    private static final int ROWS_AGED = 8_192;

    /** A read from the start may take this long, however many names are freed meanwhile. */
    private static final long READ_MICROS_MAX = 3_600_000_000L;

    private static final String READ_AGAIN =
            " Read them all again with covered=true, and compare the sums with what you have paid for the contracts that it covers."
                    + " Take nothing back for other contracts, and if one's rows come again, count what you have paid against them";

    /** Only full ones. Old ones can have gaps between them. */
    private final List<SettlementPage> pages = new ArrayList<>();

    private final ByteWriter newest = new ByteWriter(0);
    private SettlementMark newestStart;
    private SettlementMark end;
    private long bytes;

    /** Null under the rules of 0.7.0, by which a page went for its age alone. */
    private @Nullable PaidMarkets markets;

    /** See {@link PaidMarkets.State}. */
    private long neededThrough;

    /**
     * Some of the rows that follow a place. Any thread may read them.
     *
     * @param end the place after the shard's newest row
     * @param freedAtStart {@link Run#freed} as a read from the start first had it, or {@link #BY_CURSOR}
     */
    public record Part(
            List<SettlementPage> pages,
            SettlementMark from,
            SettlementMark end,
            PaidMarkets markets,
            long freedAtStart) {
        /** Throws a {@link Refusal} if the place is not in this shard's history. */
        public Run read(Predicate<String> holders, long throughNumber) {
            Predicate<Settlement> wanted =
                    freedAtStart == BY_CURSOR ? row -> !row.restated() : markets.covered(freedAtStart);
            SettlementMark at = pages.isEmpty() ? end : pages.get(0).start();
            // Only a read from the start can be in a gap.
            boolean known = at.equals(from) || from.number() < at.number();
            long last = Math.max(throughNumber, from.number());
            List<Settlement> rows = new ArrayList<>();
            for (SettlementPage page : pages) {
                at = at.number() < last ? page.start() : at;
                for (Settlement row : page.rows()) {
                    if (row.number() <= last) {
                        at = at.after(row);
                        known |= at.equals(from);
                        if (row.number() > from.number() && holders.test(row.holder()) && wanted.test(row)) {
                            rows.add(row);
                        }
                    }
                }
            }
            if (!known) {
                throw otherHistory();
            }
            return new Run(rows, at, end, markets.freedCount);
        }
    }

    /**
     * The wanted rows up to a place, and the place after the shard's newest row.
     *
     * @param freed how many contracts with rows have had their names freed, which tells what a read that starts now covers
     */
    public record Run(List<Settlement> rows, SettlementMark through, SettlementMark end, long freed) {}

    /** What is paid on one venue. */
    record Paid(long size, int payout) {}

    Settlements(List<SettlementPage> stored, SettlementMark end, PaidMarkets.@Nullable State paid) {
        this.end = end;
        newestStart = end;
        if (paid != null) {
            markets = PaidMarkets.of(paid);
            neededThrough = paid.neededThrough();
        }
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

    /** A quick copy. */
    Settlements(Settlements other) {
        this(other.all(), other.end, null);
        markets = other.markets;
        neededThrough = other.neededThrough;
    }

    /** For a cursor that does not lead on in this cluster's rows. */
    public static Refusal otherHistory() {
        return new Refusal(
                Refusal.Kind.CONFLICT,
                "after is another cluster's, or from before a restore that has changed the settlements." + READ_AGAIN);
    }

    /** From now on a contract keeps all its rows until its name is freed. These are the numbers of the first that each has. */
    void beginKeepingWhole(Map<String, Long> firstRows) {
        markets = PaidMarkets.of(new PaidMarkets.State(
                firstRows.entrySet().stream()
                        .map(first -> new PaidMarkets.Market(first.getKey(), first.getValue(), Long.MAX_VALUE, 0))
                        .toList(),
                List.of(),
                0,
                0));
    }

    boolean keepsWhole() {
        return markets != null;
    }

    /** As it is now. Any thread may ask for it later. */
    Supplier<PaidMarkets.@Nullable State> frozenMarkets() {
        PaidMarkets now = markets;
        long needed = neededThrough;
        return () -> now == null ? null : now.stored(needed);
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

    /** For a reader's cursor. Throws a {@link Refusal} if rows have been dropped since. */
    public Part after(SettlementMark place) {
        int first = pageAfter(place.number());
        SettlementMark start = first < pages.size() ? pages.get(first).start() : newestStart;
        if (place.number() < start.number()
                || newestStart.number() - start.number() != (long) (pages.size() - first) * PAGE_ROWS) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    "settlements since after are no longer kept, for their age (see retentionDays) or after a pick of a forked desk."
                            + READ_AGAIN);
        }
        return new Part(from(first, PAGES_READ), place, end, PaidMarkets.NONE, BY_CURSOR);
    }

    /** Begins a read that has all the rows of each contract whose name is taken now. */
    public Part fromStart() {
        return fromStart(pages.isEmpty() ? newestStart : pages.get(0).start(), wholeMarkets().freedCount);
    }

    /** Goes on with such a read. */
    public Part fromStart(SettlementMark place, long freedAtStart) {
        return new Part(from(pageAfter(place.number()), PAGES_READ), place, end, wholeMarkets(), freedAtStart);
    }

    private PaidMarkets wholeMarkets() {
        if (markets == null && end.number() > 0) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE,
                    "the shard's upgrade has yet to reach its settlements; try again shortly");
        }
        return Objects.requireNonNullElse(markets, PaidMarkets.NONE);
    }

    /** The place of the first page that has a later row. */
    private int pageAfter(long number) {
        int low = 0;
        for (int high = pages.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (pages.get(middle).end() > number) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Drops every row, and ends every cursor. */
    void clear() {
        pages.clear();
        newest.truncate(0);
        bytes = 0;
        end = new SettlementMark(end.number() + 1, end.hash());
        newestStart = end;
        markets = markets == null ? null : markets.cleared();
    }

    /** No read that starts from now on has the rows that these names have so far. */
    void free(Collection<String> names) {
        markets = markets == null || names.isEmpty() ? markets : markets.freeing(names, end.number());
    }

    /** Dates what is new, and drops unneeded pages that filled longer ago than this. Returns whether it changed anything. */
    public boolean age(long keptMicros, long nowMicros) {
        boolean changed = false;
        for (int place = pages.size() - 1; place >= 0 && pages.get(place).fullAtMicros() == 0; place--) {
            SettlementPage page = pages.get(place);
            pages.set(place, new SettlementPage(page.start(), page.count(), nowMicros, page.bytes()));
            changed = true;
        }
        if (markets != null) {
            List<PaidMarkets.Market> over = markets.freedBefore(nowMicros - Math.min(keptMicros, READ_MICROS_MAX));
            if (!over.isEmpty() || markets.anyUndated()) {
                over.forEach(market -> neededThrough = Math.min(neededThrough, market.first() - 1));
                markets = markets.aged(over.size(), nowMicros);
                changed = true;
            }
        }
        return dropFilledBefore(nowMicros - keptMicros) || changed;
    }

    /** Returns whether it looked at any page. */
    private boolean dropFilledBefore(long micros) {
        int place = pageAfter(neededThrough);
        if (place == pages.size() || pages.get(place).fullAtMicros() >= micros) {
            return false;
        }
        Predicate<Settlement> needed = markets == null ? row -> false : markets.needed();
        long left = markets == null ? Long.MAX_VALUE : ROWS_AGED;
        while (left > 0 && place < pages.size() && pages.get(place).fullAtMicros() < micros) {
            int unneeded = pages.get(place).rowsBefore(needed);
            left -= unneeded + 1;
            if (unneeded == PAGE_ROWS) {
                bytes -= pages.remove(place).bytes().length;
            } else {
                neededThrough = pages.get(place++).end();
            }
        }
        return true;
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

    static Map<String, Paid> paid(TraderPosition position, Resolution results) {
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
        add(new Settlement(0, key.holder(), key.contract(), venue, size, payout, false));
    }

    /** It gets the next number. */
    void add(Settlement next) {
        if (next.size() == 0) {
            return;
        }
        Settlement row = new Settlement(
                end.number() + 1,
                next.holder(),
                next.contract(),
                next.venue(),
                next.size(),
                next.payout(),
                next.restated());
        markets = markets == null ? null : markets.paying(row.contract(), row.number());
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
