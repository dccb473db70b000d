package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.BestPrices.Side;
import io.crossvenue.lab.audit.BestPrices.Standing;
import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Checks that no immediate order paid more, or filled less, while a better price stood on a venue that it never tried.
 * That price must have stood from before the order until its end, so no move of the market explains the choice. Each of the
 * order's dearer children is judged by what was on offer when it left.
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
    private final SizeCaps caps;
    private final QueryLines queries;
    private final BestPrices prices;

    private final List<Miss> doubtful = new ArrayList<>();

    /** A price that stood on a venue which the order never tried. */
    record Miss(Parent parent, Line submit, Side side, Standing best, long from, long until) {
        /** How long the venue's feed may take to show a change. */
        long feedMicros() {
            return submit.t - from;
        }
    }

    private record Choice(Line fill, long sentAt) {}

    PriceCheck(RunFacts run, Violations violations) {
        this.run = run;
        this.violations = violations;
        prices = run.bestPrices;
        excuses = new PriceExcuses(run, prices);
        caps = new SizeCaps(run);
        queries = new QueryLines(run);
    }

    void add(Parent parent) {
        if (!run.outages.complete()) {
            return;
        }
        Line submit = parent.submit;
        excuses.add(parent);
        caps.add(parent);
        queries.add(parent);
        Line ending = parent.ending();
        if (submit == null || ending == null || !submit.ioc || !couldChoose(parent, submit, ending.t)) {

            return;
        }
        for (String venue : run.venueNames()) {
            Side side = new Side(venue, submit.contract, !submit.buy);
            VenueFacts facts = run.venue(venue);
            long seenUpTo = Math.min(submit.t - SEEN_WITHIN_MICROS, run.outages.feedArrivedUpTo(submit, venue));
            long from = seenUpTo - facts.feedLagMicros() - run.outages.jitterMicros();
            Standing best = prices.standing(side, from, ending.t);
            if (best != null
                    && submit.mayUse(venue)
                    && !parent.venues().contains(venue)
                    && !facts.unsteady.meets(from, ending.t)
                    && best.withinLimit(submit) >= best.worstFee()) {
                Miss miss = new Miss(parent, submit, side, best, from, ending.t);
                if (endedShort(miss, submit.size) || paidMore(miss, t -> best.size())) {
                    doubtful.add(miss);
                }
            }
        }
    }

    /** Call it once every order has been added. */
    void check() {
        for (Miss miss : doubtful) {
            long most = caps.most(miss);
            if ((endedShort(miss, caps.mostInAll(miss)) && Math.min(most, excuses.onOfferAtItsEnd(miss)) > 0)
                    || paidMore(miss, t -> Math.min(most, excuses.onOfferAt(miss, t)))) {
                violations.add(
                        "price-passed-over",
                        miss.parent.id + " filled " + Line.contracts(miss.parent.filled()) + " of "
                                + Line.contracts(miss.submit.size) + " by t="
                                + miss.until + ", and passed over some of " + Line.contracts(miss.best.size()) + " at "
                                + Line.dollars(miss.best.price())
                                + " on " + miss.side.venue());
            }
        }
    }

    /** Only the simulator knows that no router was stalled, or had just taken over, during an order's work. */
    private boolean couldChoose(Parent parent, Line submit, long endedAt) {
        Spans life = Spans.of(submit.t, endedAt);
        return submit.workFor != 0
                && !parent.settledByHand()
                && !run.outages.killSwitchBy(endedAt)
                && run.outages.steady(submit, life);
    }

    /** Size that the order left unfilled is a loss, even at its very limit, unless it is less than the venue's step. */
    private boolean endedShort(Miss miss, long sizeMax) {
        long barred = Math.max(0, miss.submit.size - sizeMax);
        // As for a venue's part, a position counts in whole contracts, since its listing's step may be coarser.
        long step = barred > 0 ? Line.CONTRACT : run.venue(miss.side.venue()).sizeStep();
        return !run.outages.stoppedForALoss(miss.parent.id) && unused(miss) - barred >= step;
    }

    private long unused(Miss miss) {
        return miss.submit.size
                - choices(miss).stream().mapToLong(choice -> choice.fill.size).sum();
    }

    /**
     * Whether taking the price would have saved more than the order may pay for speed.
     *
     * @param onOffer how much of it the order could have had at a given time
     */
    private boolean paidMore(Miss miss, LongUnaryOperator onOffer) {
        Line submit = miss.submit;
        long surplusEach = miss.best.withinLimit(submit) - miss.best.fee() - submit.payForSpeed;
        long loss = 0;
        // What the limit on daily loss cut off may have been waiting for that price.
        long used = run.outages.stoppedForALoss(miss.parent.id) ? Math.max(0, unused(miss)) : 0;
        for (Choice choice : choices(miss)) {
            long gainEach = surplusEach - submit.surplus(choice.fill) * Line.CONTRACT / choice.fill.size;
            long size = gainEach > 0 ? Math.min(onOffer.applyAsLong(choice.sentAt) - used, choice.fill.size) : 0;
            long gain = Line.times(gainEach, size) - ROUNDING_MICROS;
            if (gain > 0) {
                loss += gain;
                used += size;
            }
        }
        return loss >= LOSS_MIN_MICROS;
    }

    /** The order's fills. Size that was tied up counts as filled at the price that it was sent for, whatever came of it later. */
    private List<Choice> choices(Miss miss) {
        TiedSize tied = new TiedSize(run, queries, miss.parent, miss.submit, run.venue(miss.side.venue()));
        List<Choice> choices = new ArrayList<>();
        tied.children(miss.parent.filled() < miss.submit.size)
                .forEach(child -> choices.add(new Choice(unfilledPart(child), child.sentAt())));
        long tiedSize = choices.stream().mapToLong(choice -> choice.fill.size).sum();
        for (Child child : miss.parent.children) {
            if (tied.sentTooLate(child) && child.filled <= tiedSize) {
                tiedSize -= child.filled;
            } else {
                child.fills.forEach(fill -> choices.add(new Choice(fill, child.sentAt())));
            }
        }
        return choices;
    }

    /** As if it had filled. The fee is known only if the child's price was its venue's best. */
    private Line unfilledPart(Child child) {
        Line order = child.order;
        Standing best = prices.standing(new Side(order.venue, order.contract, !order.buy), order.t, order.t);
        Line fill = new Line();
        fill.price = order.price;
        fill.size = child.size - child.filled;
        fill.fee = best != null && best.price() == order.price ? Line.times(best.fee(), fill.size) : 0;
        return fill;
    }
}
