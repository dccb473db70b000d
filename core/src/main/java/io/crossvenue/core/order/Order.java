package io.crossvenue.core.order;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A parent order. It is stored, so components are only ever added, at the end.
 *
 * @param number rises with each of its shard's orders, and skips ahead under a new leader
 * @param submitted the terms that a repeated submit must match
 * @param terms the terms in force
 * @param amendments every amendment accepted, oldest first
 * @param amending the terms that take over once no open child could break them
 * @param unanswered a child has been unknown for so long that the trader should know
 * @param childrenMax it takes no more children than this until an operator resumes it
 * @param version counts changes to its shard's orders: each change to any of them takes a higher number
 * @param corrections oldest first. They never change {@code fills}, {@link #filled} or the status.
 * @param end null unless it has gained a correction or a word since it became final
 * @param words what venues have said of the children that an operator gave fills, from which their corrections follow
 * @param hold why some of it is at no venue
 */
public record Order(
        String id,
        long number,
        OrderKey key,
        Terms submitted,
        Terms terms,
        List<Amendment> amendments,
        @Nullable Terms amending,
        @Nullable Stop stop,
        boolean unanswered,
        int childrenMax,
        Status status,
        List<Child> children,
        List<Fill> fills,
        Arrival arrival,
        List<Note> notes,
        long createdAtMicros,
        long updatedAtMicros,
        long version,
        List<Correction> corrections,
        @Nullable Hold hold,
        @Nullable End end,
        Timeline timeline,
        List<VenueWord> words) {

    /** An order with this many fills is stopped. It keeps them all, and those that its children still get. */
    public static final int FILLS_CAP = 10_000;

    public Order {
        children = ChildList.of(children);
        fills = TradeList.of(fills);
        words = TradeList.of(Objects.requireNonNullElse(words, List.of()));
        timeline = Objects.requireNonNullElse(timeline, Timeline.NONE);
        corrections = TradeList.of(Objects.requireNonNullElse(corrections, List.of()));
    }

    /** Counts only fills whose price and fee are known, so it may lag the venues. */
    public long filled() {
        return TradeList.sizeChange(fills);
    }

    public long feesMicros() {
        return Traded.of(terms.side(), fills).feesMicros();
    }

    /** What a contract cost or brought on average, net of fees, to the nearest millionth. 0 if nothing has filled. */
    public long averageNetMicros() {
        return Traded.of(terms.side(), fills).averageNetMicros();
    }

    /** The totals of {@link #netFills}. */
    public Traded traded() {
        return Traded.of(terms.side(), netFills());
    }

    /**
     * How much more the fills saved against the submitted limit than the best single venue would have on arrival. Size
     * that either leaves unfilled counts at the limit.
     */
    public long savingMicros() {
        return fills.stream()
                        .mapToLong(fill -> submitted.surplusMicros(fill.price(), fill.size(), fill.feeMicros()))
                        .sum()
                - arrival.bestSurplusMicros();
    }

    /** Filled, plus all that its children may yet fill. The budget rule keeps this within the size. */
    public long reserved() {
        return ChildList.reserved(children);
    }

    /** What new children may take. */
    public long free() {
        return Math.max(0, terms.size() - reserved());
    }

    public boolean isFinal() {
        return status.isFinal();
    }

    /** Oldest first. It costs nothing for the children that have settled. */
    public List<Child> unsettledChildren() {
        return ChildList.unsettled(children);
    }

    public boolean atChildCap() {
        return children.size() >= childrenMax;
    }

    public @Nullable Child child(String childId) {
        int place = ChildList.placeOf(children, childId);
        return place < 0 ? null : children.get(place);
    }

    /** Whether this is its own key, or that of one of its amendments. */
    public boolean answersTo(OrderKey other) {
        boolean found = key.equals(other);
        for (int i = amendments.size() - 1; i >= 0 && !found; i--) {
            found = amendments.get(i).id().equals(other.clientOrderId())
                    && keyOf(amendments.get(i)).equals(other);
        }
        return found;
    }

    /** Its own key, one for each amendment, and one for its cancel if that has an id. */
    public List<OrderKey> keys() {
        if (amendments.isEmpty() && timeline.cancelId().isEmpty()) {
            return List.of(key);
        }
        List<OrderKey> keys = new ArrayList<>(List.of(key));
        amendments.forEach(amendment -> keys.add(keyOf(amendment)));
        if (!timeline.cancelId().isEmpty()) {
            keys.add(key.ofCancel(timeline.cancelId()));
        }
        return keys;
    }

    Order with(Timeline other) {
        return new Order(
                id,
                number,
                key,
                submitted,
                terms,
                amendments,
                amending,
                stop,
                unanswered,
                childrenMax,
                status,
                children,
                fills,
                arrival,
                notes,
                createdAtMicros,
                updatedAtMicros,
                version,
                corrections,
                hold,
                end,
                other,
                words);
    }

    public OrderKey keyOf(Amendment amendment) {
        return new OrderKey(key.trader(), key.contract(), amendment.id());
    }

    /** What stands after corrections: the fills and late fills that were not busted, at their latest prices. */
    public List<Fill> netFills() {
        return corrections.isEmpty() ? fills : Correction.net(fills, corrections);
    }

    /** The size of {@link #netFills}. */
    public long netFilled() {
        return filled() + TradeList.sizeChange(corrections);
    }

    /** What its fills and corrections added to the trader's holding of YES. */
    public long netYes() {
        return terms.yesSide().cost(netFilled());
    }

    /** For a final order: when it became so. */
    public End ended() {
        return end == null ? new End(updatedAtMicros, version) : end;
    }

    /** The final version that this one has taken the place of, or 0. */
    public long supersedes() {
        if (end == null) {
            return 0;
        }
        long corrected = versionBefore(corrections, each -> each.trade().version());
        return Math.max(end.version(), Math.max(corrected, versionBefore(words, VenueWord::version)));
    }

    /** The last version before this one that added to the list, or 0. */
    private <T> long versionBefore(List<T> list, ToLongFunction<T> versionOf) {
        int last = list.size() - 1;
        while (last >= 0 && versionOf.applyAsLong(list.get(last)) == version) {
            last--;
        }
        return last < 0 ? 0 : versionOf.applyAsLong(list.get(last));
    }

    /** For a final order: what it adds to a holding that counts all finished orders through this version. */
    public long netYesSince(long through) {
        if (ended().version() > through) {
            return netYes();
        }
        return terms.yesSide()
                .cost(corrections.stream()
                        .filter(correction -> correction.trade().version() > through)
                        .mapToLong(Correction::sizeChange)
                        .sum());
    }
}
