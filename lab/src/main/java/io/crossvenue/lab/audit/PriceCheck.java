package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no immediate order paid more, or filled less, while a better price stood on a venue that it never tried.
 * That price must have stood from before the order until its end, so no move of the market explains the choice. The
 * venues record best prices for the busiest contracts only.
 */
final class PriceCheck {
    /** How much longer than its feed's lag a price must have stood before the submit. */
    private static final long SEEN_WITHIN_MICROS = 100_000;

    /** Each fill's fee is rounded by up to a cent, and a loss counts only from a few more. */
    private static final long ROUNDING_MICROS = 10_000;

    private static final long LOSS_MIN_MICROS = 50_000;

    private final RunFacts run;
    private final Violations violations;
    private final PriceExcuses excuses;
    /** By the end of the time that each stood. */
    private final Map<Side, NavigableMap<Long, Standing>> bestPrices = new HashMap<>();

    private final List<Miss> doubtful = new ArrayList<>();

    record Side(String venue, String contract, boolean bid) {}

    /** Its fees are for each contract: of a large fill, and of the small one that is rounded worst. */
    record Standing(long from, long price, long size, long fee, long worstFee) {
        Standing withSize(long other) {
            return new Standing(from, price, other, fee, worstFee);
        }

        long withinLimit(Line submit) {
            return submit.buy ? submit.price - price : price - submit.price;
        }
    }

    record Miss(Parent parent, Line submit, Side side, Standing best, long from, long until) {}

    PriceCheck(RunFacts run, Violations violations) {
        this.run = run;
        this.violations = violations;
        excuses = new PriceExcuses(run, bestPrices::containsKey);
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
                                best.size("size", 1),
                                best.money("fee"),
                                best.money("worstFee")));
    }

    void add(Parent parent) {
        Line submit = parent.submit;
        parent.children.forEach(child -> excuses.add(child, submit == null ? child.order.t : submit.t));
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
                    && loss(parent, submit, facts, best) >= LOSS_MIN_MICROS) {
                doubtful.add(new Miss(parent, submit, side, best, from, ending.t));
            }
        }
    }

    /** Call it once every order has been added. */
    void check() {
        for (Miss miss : doubtful) {
            long explained = excuses.explainedSize(miss);
            Standing left = miss.best.withSize(Math.max(0, miss.best.size - explained));
            long loss = loss(miss.parent, miss.submit, run.venue(miss.side.venue), left);
            if (loss >= LOSS_MIN_MICROS && !excuses.behindOwn(miss)) {
                violations.add(
                        "price-passed-over",
                        miss.parent.id + " filled " + Line.contracts(miss.parent.filled()) + " of "
                                + Line.contracts(miss.submit.size) + " by t="
                                + miss.until + ", and passed over " + Line.contracts(left.size) + " at "
                                + Line.dollars(left.price)
                                + " on " + miss.side.venue);
            }
        }
    }

    /** Only the simulator knows that no router was stalled, or had just taken over, during an order's work. */
    private boolean couldChoose(Parent parent, Line submit, long endedAt) {
        Spans life = Spans.of(submit.t, endedAt);
        return submit.workFor != 0
                && !parent.settledByHand()
                && !run.outages.killSwitchBy(endedAt)
                && run.outages.faultless(submit, life) == life.length();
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
    private long loss(Parent parent, Line submit, VenueFacts venue, Standing best) {
        long withinLimit = best.withinLimit(submit);
        if (best.size == 0 || withinLimit < best.worstFee) {
            return 0;
        }
        List<Line> fills = choices(parent, submit, new TiedSize(run, parent, submit, venue));
        if (fills.stream().mapToLong(fill -> fill.size).sum() < submit.size) {
            return LOSS_MIN_MICROS;
        }
        long loss = 0;
        long left = best.size;
        for (Line fill : fills) {
            long size = Math.min(left, fill.size);
            long gain = Line.times(withinLimit - best.fee - submit.surplus(fill) * Line.CONTRACT / fill.size, size)
                    - ROUNDING_MICROS;
            if (gain > 0) {
                loss += gain;
                left -= size;
            }
        }
        return loss;
    }

    /** The order's fills. Size that was tied up counts as filled at the price that it was sent for, whatever came of it later. */
    private List<Line> choices(Parent parent, Line submit, TiedSize tied) {
        List<Line> fills = new ArrayList<>();
        tied.children(parent.filled() < submit.size).forEach(child -> fills.add(unfilledPart(child)));
        long tiedSize = fills.stream().mapToLong(fill -> fill.size).sum();
        for (Child child : parent.children) {
            if (tied.sentTooLate(child) && child.filled <= tiedSize) {
                tiedSize -= child.filled;
            } else {
                fills.addAll(child.fills);
            }
        }
        return fills;
    }

    /** As if it had filled. The fee is known only if the child's price was its venue's best. */
    private Line unfilledPart(Child child) {
        Line order = child.order;
        Standing best = standing(new Side(order.venue, order.contract, !order.buy), order.t, order.t);
        Line fill = new Line();
        fill.price = order.price;
        fill.size = child.size - child.filled;
        fill.fee = best != null && best.price == order.price ? Line.times(best.fee, fill.size) : 0;
        return fill;
    }
}
