package io.crossvenue.api.json;

import io.crossvenue.core.execution.ArrivalCost;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.SliceSchedule;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Why an order went where it did: the market that it met, and what then happened to each child. */
public final class Explanation {
    private Explanation() {}

    /** Steps at the same time are told in this order. */
    private enum Event {
        ACCEPTED,
        RELEASED,
        NOTE,
        ACKNOWLEDGED,
        FILL,
        ENDED,
        ROUTED,
        FINISHED,
        CORRECTION
    }

    private record Step(long atMicros, Event event, String childId, String text) {}

    public static void write(JsonOut out, Order order) {
        out.object("order", order, OrderJson::order)
                .list("seen", order.arrival().bestOfEachVenue(), MarketJson::level);
        MarketJson.comparison(
                out,
                order.arrival(),
                order.saving(),
                order.children().stream().mapToLong(Child::paidForSpeedMicros).sum());
        ArrivalCost cost = order.terms().options().extra().needsRelease() ? ArrivalCost.of(order) : null;
        if (cost != null) {
            out.money("arrivalPrice", cost.priceMicros()).money("arrivalCost", cost.totalMicros());
        }
        out.list(
                "history",
                history(order),
                (line, step) -> line.time("at", step.atMicros())
                        .word("event", step.event())
                        .textIfAny("childId", step.childId())
                        .text("text", step.text()));
    }

    private static List<Step> history(Order order) {
        Terms asked = order.submitted();
        List<Step> steps = new ArrayList<>();
        steps.add(new Step(
                order.createdAtMicros(),
                Event.ACCEPTED,
                "",
                "%s %s %s, limit %s, %s"
                        .formatted(
                                Words.of(asked.side()),
                                asked.inDollars()
                                        ? Dollars.moneyText(asked.amountMicros()) + " dollars of"
                                        : Sizes.text(asked.size()),
                                Words.of(asked.outcome()),
                                Dollars.priceText(asked.limit()),
                                Words.of(asked.timeInForce()) + working(asked))));
        addRelease(steps, order);
        order.notes()
                .forEach(note -> steps.add(new Step(note.atMicros(), Event.NOTE, "", note.by() + ": " + note.text())));
        order.children().forEach(child -> addChild(steps, child));
        for (Fill fill : order.fills()) {
            steps.add(new Step(
                    fill.atMicros(),
                    Event.FILL,
                    fill.childId(),
                    "%s at %s on %s, fee %s"
                            .formatted(
                                    Sizes.text(fill.size()),
                                    Dollars.priceText(fill.price()),
                                    fill.venue(),
                                    Dollars.moneyText(fill.feeMicros()))));
        }
        if (order.isFinal()) {
            Stop stop = order.stop();
            String why = stop == null || order.status() == Status.FILLED
                    ? ""
                    : ": " + describe(stop) + forCustomer(order, stop);
            String whole = order.terms().inDollars()
                    ? "for %s of %s dollars"
                            .formatted(
                                    Dollars.moneyText(order.spentMicros()),
                                    Dollars.moneyText(order.terms().amountMicros()))
                    : "of " + Sizes.text(order.terms().size());
            steps.add(new Step(
                    order.ended().atMicros(),
                    Event.FINISHED,
                    "",
                    "%s with %s %s%s".formatted(Words.of(order.status()), Sizes.text(order.filled()), whole, why)));
        }
        for (Correction correction : order.corrections()) {
            steps.add(new Step(
                    correction.trade().atMicros(), Event.CORRECTION, correction.childId(), correction.describe()));
        }
        steps.sort(Comparator.comparingLong(Step::atMicros).thenComparing(Step::event));
        return steps;
    }

    private static String working(Terms asked) {
        ExtraTerms extra = asked.options().extra();
        return (extra.stopPrice() == 0 ? "" : ", stop at " + Dollars.priceText(extra.stopPrice()))
                + (extra.sliceMillis() == 0 ? "" : ", in slices of at most " + extra.sliceMillis() + " ms")
                + (extra.displaySize() == 0 ? "" : ", showing " + Sizes.text(extra.displaySize()));
    }

    /** An order keeps only its trigger and its latest slice. */
    private static void addRelease(List<Step> steps, Order order) {
        Released released = order.released();
        if (released != null && released.triggeredAtMicros() != 0) {
            String text = "its stop triggered, with other firms' best %s at %s"
                    .formatted(
                            order.terms().side() == Side.BUY ? "offer" : "bid",
                            Dollars.priceText(released.triggerPrice()));
            steps.add(new Step(released.triggeredAtMicros(), Event.RELEASED, "", text));
        }
        if (released != null && order.terms().options().extra().sliceMillis() != 0) {
            SliceSchedule slices = SliceSchedule.of(order);
            String text = "slice %d of %d, for %s in all"
                    .formatted(slices.sliceAt(released.atMicros()) + 1, slices.count(), Sizes.text(released.size()));
            steps.add(new Step(released.atMicros(), Event.RELEASED, "", text));
        }
    }

    private static void addChild(List<Step> steps, Child child) {
        Intent intent = child.intent();
        String paid = intent.paidForSpeedMicros() == 0
                ? ""
                : ", paying " + Dollars.moneyText(intent.paidForSpeedMicros()) + " for speed";
        steps.add(new Step(
                child.createdAtMicros(),
                Event.ROUTED,
                child.id(),
                "%s %s at %s on %s%s"
                        .formatted(
                                intent.resting() ? "rest" : "take",
                                Sizes.text(intent.size()),
                                Dollars.priceText(intent.price()),
                                child.venue(),
                                paid)));
        if (child.acknowledgedAtMicros() != 0) {
            steps.add(
                    new Step(child.acknowledgedAtMicros(), Event.ACKNOWLEDGED, child.id(), child.venue() + " has it"));
        }
        if (child.state().ended()) {
            String reason = child.reason().isEmpty() ? "" : " (" + child.reason() + ")";
            String asking = child.queries() == 0 ? "" : "; status queries: " + child.queries();
            steps.add(new Step(
                    child.endedAtMicros(),
                    Event.ENDED,
                    child.id(),
                    "%s with %s of %s%s%s"
                            .formatted(
                                    Words.of(child.state()),
                                    Sizes.text(child.filled()),
                                    Sizes.text(intent.size()),
                                    reason,
                                    asking)));
        }
    }

    private static String forCustomer(Order order, Stop stop) {
        return order.forCustomer() && stop == Stop.OWN_ORDER_AHEAD
                ? ". Customers trade only with other customers, and only at a venue that tells accounts apart"
                : "";
    }

    private static String describe(Stop stop) {
        return switch (stop) {
            case TRADER -> "a cancel was asked for";
            case OPERATOR -> "an operator cancelled it";
            case NO_LIQUIDITY -> "no venue showed more free size within the limit";
            case OWN_ORDER_AHEAD -> "the size within the limit was the desk's own, or behind the desk's own order";
            case VENUES_LEFT_OUT -> "the size within the limit was on venues that the order leaves out";
            case VENUES_HALTED -> "the venues that it needed had halted";
            case VENUE_UNAVAILABLE -> "the size within the limit was on a venue that could not be used";
            case LISTING_TERMS -> "a fee, tick or least size ruled out the size within the limit";
            case NO_VENUE -> "no venue could be reached";
            case CHILD_CAP -> "it reached its cap on children";
            case TIME_UP -> "it had worked for as long as it may";
            case SETTLED -> "an operator settled one of its children by hand";
            case FILL_CAP -> "it reached the cap on fills";
            case NO_FUNDS -> "the size within the limit was on a venue where the desk had too little cash";
            case ROUTER_ERROR -> "the router failed on it";
            case NOTHING_TO_CLOSE -> "nothing was left to close";
            case DISTANCE_LIMIT -> "its limit was too far from the market when its stop triggered";
            case LOSS_LIMIT -> "its trader broke the limit on daily loss";
            case AMOUNT_TOO_SMALL -> "its amount could not buy the least size on offer";
            case SIZE_LIMIT -> "it had bought all that a limit on size or position allows";
            case LEASE -> "its lease lapsed";
            case KILL_SWITCH -> "a kill switch was turned on";
            case EXPIRY -> "its time ran out";
            case RELISTED -> "the contract's symbols changed";
            case CONTRACT_CLOSED -> "the contract closed";
        };
    }
}
