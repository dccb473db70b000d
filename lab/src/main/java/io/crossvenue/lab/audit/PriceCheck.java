package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no immediate order paid more, or filled less, while a better price stood on a venue that it never tried.
 * That price must have stood from before the order until its end, so no move of the market explains the choice. The
 * venues record best prices for the busiest contracts only.
 */
final class PriceCheck {
    /** How much longer than its feed's lag a price must have stood before the submit. */
    private static final long SEEN_WITHIN_MICROS = 100_000;

    /** How long the desk's resting child may seem to be there after its end, if the report is late. */
    private static final long OWN_LINGERS_MICROS = 5_000_000;

    /** How long an order may keep size for a child that it has yet to send. */
    private static final long CLAIM_MICROS = 2_000_000;

    /** Each fill's fee is rounded by up to a cent, and a loss counts only from a few more. */
    private static final long ROUNDING_MICROS = 10_000;

    private static final long LOSS_MIN_MICROS = 50_000;

    private final RunFacts run;
    private final Violations violations;
    /** By the end of the time that each stood. */
    private final Map<Side, NavigableMap<Long, Standing>> bestPrices = new HashMap<>();

    private final Map<Side, Map<Long, Spans>> ownByPrice = new HashMap<>();
    private final Map<Side, NavigableMap<Long, List<Take>>> taken = new HashMap<>();
    /** The desk's takers that found less than they came for, by when they ended. */
    private final Map<Side, NavigableMap<Long, List<Shortfall>>> shortfalls = new HashMap<>();

    /** When the desk's resting children were cancelled. */
    private final Map<Side, NavigableMap<Long, List<Child>>> cancelled = new HashMap<>();

    private final List<Miss> doubtful = new ArrayList<>();

    private record Side(String venue, String contract, boolean bid) {}

    /** Its fees are for each contract: of a large fill, and of the small one that is rounded worst. */
    private record Standing(long from, long price, long size, long fee, long worstFee) {
        Standing withSize(long other) {
            return new Standing(from, price, other, fee, worstFee);
        }
    }

    private record Take(long submittedAt, long size) {}

    private record Shortfall(long submittedAt, long readAt, long endedAt, long price, long size) {}

    private record Miss(Parent parent, Line submit, Side side, Standing best, long from, long until) {}

    PriceCheck(RunFacts run, Violations violations) {
        this.run = run;
        this.violations = violations;
    }

    /** Call it for every best price before the first order. */
    void read(String venue, LineFields best) {
        Side side = new Side(venue, best.text("contract"), best.text("side").equals("buy"));
        bestPrices
                .computeIfAbsent(side, first -> new TreeMap<>())
                .putIfAbsent(
                        best.whole("t", 0),
                        new Standing(
                                best.whole("from", 0),
                                best.money("price"),
                                best.whole("size", 1),
                                best.money("fee"),
                                best.money("worstFee")));
    }

    void add(Parent parent) {
        Line submit = parent.submit;
        parent.children.forEach(child -> noteOwn(child, submit == null ? child.order.t : submit.t));
        Line ending = parent.ending();
        if (submit == null || ending == null || !submit.ioc || !couldChoose(parent, submit, ending.t)) {
            return;
        }
        for (String venue : run.venueNames()) {
            Side side = new Side(venue, submit.contract, !submit.buy);
            VenueFacts facts = run.venue(venue);
            long from = submit.t - facts.feedLagMicros() - SEEN_WITHIN_MICROS - run.outages.jitterMicros();
            Standing best = standing(side, from, ending.t);
            if (best != null
                    && submit.mayUse(venue)
                    && !parent.venues().contains(venue)
                    && !facts.unsteady.meets(from, ending.t)
                    && loss(parent, submit, best) >= LOSS_MIN_MICROS) {
                doubtful.add(new Miss(parent, submit, side, best, from, ending.t));
            }
        }
    }

    /** Call it once every order has been added. */
    void check() {
        for (Miss miss : doubtful) {
            long explained = takenByOthers(miss) + snatchedFromEarlierOrders(miss) + betteredAfterSteppingAside(miss);
            Standing left = miss.best.withSize(Math.max(0, miss.best.size - explained));
            long loss = loss(miss.parent, miss.submit, left);
            if (loss >= LOSS_MIN_MICROS && !behindOwn(miss)) {
                violations.add(
                        "price-passed-over",
                        miss.parent.id + " filled " + miss.parent.filled() + " of " + miss.submit.size + " by t="
                                + miss.until + ", and passed over " + left.size + " at " + Line.dollars(left.price)
                                + " on " + miss.side.venue);
            }
        }
    }

    /**
     * If other firms made up for what the desk took meanwhile, a feed that lags could not yet show it. And what an earlier
     * order took just afterwards was that order's to take.
     */
    private long takenByOthers(Miss miss) {
        return taken
                .getOrDefault(miss.side, new TreeMap<>())
                .subMap(miss.from, miss.until + CLAIM_MICROS)
                .entrySet()
                .stream()
                .flatMap(at -> at.getValue().stream()
                        .filter(take -> at.getKey() < miss.until || take.submittedAt < miss.submit.ackedAt))
                .mapToLong(Take::size)
                .sum();
    }

    /** An earlier order's child was on its way to the size, and missed it only because a later order's got there first. */
    private long snatchedFromEarlierOrders(Miss miss) {
        return within(shortfalls, miss.side, miss.until, miss.until + CLAIM_MICROS)
                .filter(child -> child.submittedAt < miss.submit.ackedAt
                        && child.readAt < miss.until
                        && child.endedAt - child.readAt
                                <= run.venue(miss.side.venue).answerMicros()
                        && (miss.side.bid ? child.price <= miss.best.price : child.price >= miss.best.price))
                .mapToLong(child -> Math.min(
                        child.size,
                        within(taken, miss.side, miss.until, child.endedAt + 1)
                                .filter(take -> take.submittedAt >= miss.submit.ackedAt)
                                .mapToLong(Take::size)
                                .sum()))
                .max()
                .orElse(0);
    }

    /** A share waited for a colleague to leave that book, and then found a price that was at least as good. */
    private long betteredAfterSteppingAside(Miss miss) {
        long leftAt = within(cancelled, miss.side, miss.submit.t, miss.until)
                .filter(own -> own.order.t < miss.submit.t
                        && (miss.side.bid
                                ? own.order.price >= miss.submit.price
                                : own.order.price <= miss.submit.price))
                .mapToLong(own -> java.util.Objects.requireNonNull(own.done).t)
                .min()
                .orElse(Long.MAX_VALUE);
        long surplus = withinLimit(miss.submit, miss.best) - miss.best.fee;
        List<Line> later = miss.parent.children.stream()
                .filter(child -> child.order.t > leftAt)
                .flatMap(child -> child.fills.stream())
                .toList();
        return miss.parent.filled() == miss.submit.size
                        && later.stream().allMatch(fill -> miss.submit.surplus(fill) >= surplus * fill.size)
                ? later.stream().mapToLong(fill -> fill.size).sum()
                : 0;
    }

    private static <T> Stream<T> within(
            Map<Side, NavigableMap<Long, List<T>>> bySide, Side side, long from, long until) {
        return bySide.getOrDefault(side, new TreeMap<>()).subMap(from, until).values().stream()
                .flatMap(List::stream);
    }

    private static long withinLimit(Line submit, Standing best) {
        return submit.buy ? submit.price - best.price : best.price - submit.price;
    }

    private boolean behindOwn(Miss miss) {
        return ownByPrice.getOrDefault(miss.side, Map.of()).entrySet().stream()
                .anyMatch(own -> (miss.side.bid ? own.getKey() >= miss.best.price : own.getKey() <= miss.best.price)
                        && own.getValue().meets(miss.from, miss.until));
    }

    /** Only the simulator knows that no router was stalled, or had just taken over, during an order's work. */
    private boolean couldChoose(Parent parent, Line submit, long endedAt) {
        Spans life = Spans.of(submit.t, endedAt);
        return submit.workFor != 0
                && !parent.settledByHand()
                && !run.outages.killSwitchBy(endedAt)
                && run.outages.faultless(submit, life) == life.length();
    }

    private void noteOwn(Child child, long submittedAt) {
        Side own = new Side(child.order.venue, child.order.contract, child.order.buy);
        if (!child.order.ioc && bestPrices.containsKey(own)) {
            ownByPrice
                    .computeIfAbsent(own, first -> new HashMap<>())
                    .computeIfAbsent(child.order.price, first -> new Spans())
                    .add(child.order.t, child.done == null ? Spans.FOR_EVER : child.done.t + OWN_LINGERS_MICROS);
        }
        Side opposite = new Side(own.venue, own.contract, !own.bid);
        Line done = child.done;
        if (done != null && done.status.equals("cancelled")) {
            if (!child.order.ioc && bestPrices.containsKey(own)) {
                cancelled
                        .computeIfAbsent(own, first -> new TreeMap<>())
                        .computeIfAbsent(done.t, first -> new ArrayList<>())
                        .add(child);
            } else if (child.order.ioc && bestPrices.containsKey(opposite)) {
                shortfalls
                        .computeIfAbsent(opposite, first -> new TreeMap<>())
                        .computeIfAbsent(done.t, first -> new ArrayList<>())
                        .add(new Shortfall(
                                submittedAt, child.order.t, done.t, child.order.price, child.size - child.filled));
            }
        }
        for (Line fill : child.fills) {
            if (bestPrices.containsKey(opposite) && fill.t <= child.arrivedAt()) {
                taken.computeIfAbsent(opposite, first -> new TreeMap<>())
                        .computeIfAbsent(fill.t, first -> new ArrayList<>())
                        .add(new Take(submittedAt, fill.size));
            }
        }
    }

    /** The price that was best all through this time, with its least size. */
    private @Nullable Standing standing(Side side, long from, long until) {
        Standing all = null;
        long reached = from;
        for (Map.Entry<Long, Standing> each : bestPrices
                .getOrDefault(side, new TreeMap<>())
                .tailMap(from, false)
                .entrySet()) {
            Standing part = each.getValue();
            if (part.from > reached || (all != null && part.price != all.price)) {
                return null;
            }
            all = all == null ? part : all.withSize(Math.min(all.size, part.size));
            reached = each.getKey();
            if (reached >= until) {
                return all;
            }
        }
        return null;
    }

    /** What the order would have gained by taking it. A contract that it left unfilled is a loss, even at its very limit. */
    private static long loss(Parent parent, Line submit, Standing best) {
        long withinLimit = withinLimit(submit, best);
        if (best.size == 0 || withinLimit < best.worstFee) {
            return 0;
        }
        if (parent.filled() < submit.size) {
            return LOSS_MIN_MICROS;
        }
        long loss = 0;
        long left = best.size;
        for (Line fill : parent.fills()) {
            long size = Math.min(left, fill.size);
            long gain = (withinLimit - best.fee - submit.surplus(fill) / fill.size) * size - ROUNDING_MICROS;
            if (gain > 0) {
                loss += gain;
                left -= size;
            }
        }
        return loss;
    }
}
