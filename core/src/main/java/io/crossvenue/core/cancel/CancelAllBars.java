package io.crossvenue.core.cancel;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Each trader's recent cancel-alls. They keep out the submits that were decided before them, and let a repeat be recognised. */
public final class CancelAllBars {
    /** Longer than a submit can wait after its decision and still enter: 30 s over HTTP, and 2 minutes by a clock as far off over FIX. */
    public static final long KEPT_MICROS = 300_000_000;

    /** For each trader. Past it the older half are merged, so no cancel is refused for room. */
    static final int BARS_MAX = 1_000;

    /** For each trader, which makes 100,000 cancels whose repeats are recognised. */
    static final int FOLDS_MAX = 200;

    /** No trader has this name. */
    private static final String ANY_TRADER = "";

    private final Map<String, OfTrader> byTrader = new TreeMap<>();
    private final Map<String, Long> forgottenThroughMicros = new TreeMap<>();

    /** Which of their selections merged bars keep: none up to release 0.5.0, and only a few different ones up to 0.7.0. */
    public enum Merging {
        KEEPS_NONE,
        KEEPS_FEW,
        KEEPS_ALL
    }

    /** None of a trader's cancel-alls that have had their time is dated later. It is stored. */
    public record Forgotten(String trader, long throughMicros) {}

    /**
     * What a FIX engine calls its request, by which a copy on another connection is known. It is stored.
     *
     * @param resent the engine says that it may have sent it before. Two that do not say so are two requests.
     * @param sent null unless it came over FIX, and up to release 0.5.0
     */
    public record RequestName(
            long fingerprint, boolean resent, @Nullable EngineTime sent) {
        public static final RequestName NONE = new RequestName(0, false, null);

        boolean isCopyOf(RequestName other) {
            return fingerprint == other.fingerprint && (resent || other.resent);
        }
    }

    /**
     * One cancel-all. It is stored.
     *
     * @param merged null unless it stands for many, and bars only what those selected
     */
    public record Bar(
            OrderSelection orders,
            ChangeDate date,
            RequestName name,
            @Nullable MergedSelections merged) {
        public Bar(OrderSelection orders, ChangeDate date, RequestName name) {
            this(orders, date, name, null);
        }

        private ChangeDate dateFor(OrderKey key, Terms terms) {
            return merged == null ? date : ChangeDate.at(merged.latestFor(key, terms));
        }

        private boolean mayKeepOut(OrderKey key, Terms terms) {
            return orders.covers(key, terms) && !isFollowedBy(terms.options().fix());
        }

        private boolean isFollowedBy(@Nullable FixOrigin order) {
            return order != null
                    && order.number() != null
                    && name.sent != null
                    && order.number().isAbove(name.sent.number());
        }

        /** The attempts of one request share a source and a place in it, even where their times differ. */
        boolean isRepeatedBy(Bar other) {
            boolean samePlace = date.sharesSourceWith(other.date) && date.sequence() == other.date.sequence();
            return (samePlace || name.isCopyOf(other.name)) && orders.equals(other.orders);
        }
    }

    private static final class OfTrader {
        /** In the order in which they were saved. */
        final List<Bar> bars = new ArrayList<>();

        /** Oldest first. */
        final List<FoldedCancels> folds = new ArrayList<>();

        /** No bar is later. It spares most submits a search. */
        long latestMicros;

        /** The oldest bars become one for each selection or, if that would save little, one for them all. */
        void fold(int count, Merging merging) {
            List<Bar> older = bars.subList(0, count);
            FoldedCancels fold = FoldedCancels.of(older);
            Map<OrderSelection, Long> latest = new LinkedHashMap<>();
            older.forEach(bar -> latest.merge(bar.orders, bar.date.latestMicros(), Math::max));
            boolean oneBar = merging == Merging.KEEPS_NONE
                    || latest.size() > count / 2
                    || older.stream().anyMatch(bar -> bar.merged != null);
            MergedSelections merged =
                    oneBar && merging == Merging.KEEPS_ALL ? MergedSelections.of(older, fold.throughMicros()) : null;
            if (oneBar) {
                latest.clear();
                latest.put(OrderSelection.allOf(fold.trader()), fold.throughMicros());
            }
            older.clear();
            latest.forEach(
                    (orders, micros) -> older.add(new Bar(orders, ChangeDate.at(micros), RequestName.NONE, merged)));
            folds.add(fold);
            if (folds.size() > FOLDS_MAX) {
                folds.remove(0);
            }
        }

        int fingerprints() {
            return folds.stream().mapToInt(fold -> fold.fingerprints().size()).sum();
        }

        /** A first fold with no fingerprints stands for the cancels that were forgotten. */
        void forgetDownTo(int most) {
            int dropped = 0;
            long throughMicros = 0;
            for (int left = fingerprints(); left > most; dropped++) {
                left -= folds.get(dropped).fingerprints().size();
                throughMicros = Math.max(throughMicros, folds.get(dropped).throughMicros());
            }
            if (dropped > 0) {
                bars.replaceAll(
                        bar -> bar.merged == null || bar.merged.fingerprints().size() <= most
                                ? bar
                                : new Bar(bar.orders, bar.date, bar.name));
                folds.set(0, new FoldedCancels(folds.get(0).trader(), throughMicros, List.of()));
                folds.subList(1, dropped).clear();
            }
        }
    }

    public CancelAllBars(List<Bar> stored, List<FoldedCancels> folds, List<Forgotten> forgotten) {
        stored.forEach(this::append);
        folds.forEach(fold -> of(fold.trader()).folds.add(fold));
        forgotten.forEach(each -> forgottenThroughMicros.put(each.trader, each.throughMicros));
    }

    public List<Forgotten> forgotten() {
        return forgottenThroughMicros.entrySet().stream()
                .map(each -> new Forgotten(each.getKey(), each.getValue()))
                .toList();
    }

    /** The latest date that a cancel-all of this trader can have had, of those that have had their time; else 0. */
    public long forgottenThroughMicros(String trader) {
        return Math.max(
                forgottenThroughMicros.getOrDefault(trader, 0L), forgottenThroughMicros.getOrDefault(ANY_TRADER, 0L));
    }

    /** Releases up to 0.5.0 kept no trace of the cancel-alls that they forgot, so any trader may have had one until then. */
    public void beginNotingForgotten(boolean shardHasTraded, long atMicros) {
        forgottenThroughMicros.put(ANY_TRADER, shardHasTraded ? atMicros - KEPT_MICROS : 0);
    }

    private void noteForgotten(Bar bar, long atMicros) {
        // Until that beginning, an old log must replay as it did.
        if (forgottenThroughMicros.containsKey(ANY_TRADER)) {
            forgottenThroughMicros.merge(bar.orders.trader(), Math.min(atMicros, bar.date.latestMicros()), Math::max);
        }
    }

    public List<FoldedCancels> folds() {
        return byTrader.values().stream().flatMap(own -> own.folds.stream()).toList();
    }

    public List<Bar> all() {
        return byTrader.values().stream().flatMap(own -> own.bars.stream()).toList();
    }

    public boolean has(Bar bar) {
        OfTrader own = byTrader.get(bar.orders.trader());
        if (own == null) {
            return false;
        }
        List<Long> fingerprints = own.folds.isEmpty() ? List.of() : FoldedCancels.ofEarlierAttempts(bar);
        return own.bars.stream().anyMatch(saved -> saved.isRepeatedBy(bar))
                || own.folds.stream().anyMatch(fold -> fold.hasAnyOf(fingerprints));
    }

    /** The attempt of this cancel that was saved, or else this one. */
    public Bar firstAttemptOf(Bar bar) {
        OfTrader own = byTrader.get(bar.orders.trader());
        return own == null
                ? bar
                : own.bars.stream()
                        .filter(saved -> saved.isRepeatedBy(bar))
                        .findFirst()
                        .orElse(bar);
    }

    /** Whether a cancel of this date may have been saved and then forgotten, for its age or for the number that followed. */
    public boolean mayHaveForgotten(String trader, ChangeDate date, long nowMicros) {
        OfTrader own = byTrader.get(trader);
        return nowMicros - date.latestMicros() >= KEPT_MICROS / 2
                || (own != null
                        && !own.folds.isEmpty()
                        && (own.folds.size() == FOLDS_MAX
                                || own.folds.get(0).fingerprints().isEmpty())
                        && date.latestMicros() <= own.folds.get(0).throughMicros());
    }

    public void add(Bar bar, Merging merging) {
        OfTrader own = append(bar);
        if (own.bars.size() > BARS_MAX) {
            own.fold(BARS_MAX / 2, merging);
        }
    }

    /**
     * Past either bound, each trader is cut to an equal share of half of it. Bars are merged, and still keep out all that they
     * did. Fingerprints are forgotten, the oldest first. Returns whether a bound had been passed.
     */
    public boolean keepWithin(int barsMax, int fingerprintsMax) {
        boolean manyBars =
                byTrader.values().stream().mapToInt(own -> own.bars.size()).sum() > barsMax;
        if (manyBars) {
            int share = Math.max(1, barsMax / 2 / byTrader.size());
            for (OfTrader own : byTrader.values()) {
                while (own.bars.size() > share) {
                    own.fold(own.bars.size() - share / 2, Merging.KEEPS_FEW);
                }
            }
        }
        boolean manyFingerprints =
                byTrader.values().stream().mapToInt(OfTrader::fingerprints).sum() > fingerprintsMax;
        if (manyFingerprints) {
            byTrader.values().forEach(own -> own.forgetDownTo(fingerprintsMax / 2 / byTrader.size()));
        }
        return manyBars || manyFingerprints;
    }

    /** The dates of the cancels that select such an order, and that are no earlier than this time, unless it is known to follow them. */
    public List<ChangeDate> datesFrom(long micros, OrderKey key, Terms terms) {
        OfTrader own = byTrader.get(key.trader());
        if (own == null || own.latestMicros < micros) {
            return List.of();
        }
        return own.bars.stream()
                .filter(bar -> bar.date.latestMicros() >= micros && bar.mayKeepOut(key, terms))
                .map(bar -> bar.dateFor(key, terms))
                .filter(date -> date.latestMicros() >= micros)
                .toList();
    }

    /** Whether an engine has cancelled all such orders at this time or later, by its own clock or by its numbers. */
    public boolean cancelledSince(EngineTime sent, OrderKey key, Terms terms) {
        OfTrader own = byTrader.get(key.trader());
        return own != null
                && own.bars.stream().anyMatch(bar -> sent.mayPrecede(bar.name.sent) && bar.mayKeepOut(key, terms));
    }

    /** Returns whether any had had its time. One that is far in the future is from clocks that have since been set back. */
    public boolean forgetOld(long atMicros) {
        Predicate<Bar> old = bar -> Math.abs(atMicros - bar.date.latestMicros()) > KEPT_MICROS;
        boolean any = false;
        for (OfTrader own : byTrader.values()) {
            own.bars.stream().filter(old).forEach(bar -> noteForgotten(bar, atMicros));
            any |= own.bars.removeIf(old);
            any |= own.folds.removeIf(fold -> Math.abs(atMicros - fold.throughMicros()) > KEPT_MICROS);
        }
        byTrader.values().removeIf(own -> own.bars.isEmpty() && own.folds.isEmpty());
        return any;
    }

    private OfTrader of(String trader) {
        return byTrader.computeIfAbsent(trader, name -> new OfTrader());
    }

    private OfTrader append(Bar bar) {
        OfTrader own = of(bar.orders.trader());
        own.latestMicros = Math.max(own.latestMicros, bar.date.latestMicros());
        own.bars.add(bar);
        return own;
    }
}
