package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.history.DoubtedCancel;
import io.crossvenue.core.history.History;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Ends an order whose child somebody has cancelled or made smaller at its venue, such as on the venue's web site. The venue reports that just
 * as it does a cancel that a restored log has forgotten, or a pull's. Both of those must stop the whole desk, so a cancel
 * counts as made by hand only once both are ruled out.
 */
final class CancelsByHand {
    private static final String BY_ANOTHER = "by somebody other than the router";

    /** One click can cancel thousands, and their alerts must not push all others out of the list. */
    private static final long ALERT_EVERY_NS = 10_000 * Time.MILLIS;

    /** Longer than a silent router takes to count as out of touch. */
    private static final long SILENCE_SHOWS_NS = 1_000 * Time.MILLIS;

    private final Proposals proposals;
    private final Function<String, Gateway> gateways;
    private final Time time;
    private final LongSupplier allRoutersInTouchForNs;
    /** By venue, the cancels since its last alert. A venue is absent unless that alert is recent. */
    private final Map<String, Integer> untold = new HashMap<>();

    CancelsByHand(
            Proposals proposals, Function<String, Gateway> gateways, Time time, LongSupplier allRoutersInTouchForNs) {
        this.proposals = proposals;
        this.gateways = gateways;
        this.time = time;
        this.allRoutersInTouchForNs = allRoutersInTouchForNs;
    }

    boolean explains(Order order, Child child, boolean pushed) {
        History history = proposals.ledger().history();
        Gateway gateway = gateways.apply(child.venue());
        return !history.awaits(order, child.venue())
                && !history.cancelMayBeUnlogged(order, child.venue())
                && (gateway.endedUnderOurLogon(child.id(), pushed) || routersWereInTouch(child, gateway));
    }

    /**
     * The cancel came after the child was made, and after the last list, which would have shown it. If all routers have been
     * in touch since either, none was restored meanwhile, and one that pulled turns on the kill switch itself.
     */
    private boolean routersWereInTouch(Child child, Gateway gateway) {
        long ageNs = Math.abs(time.wallMicros() - child.createdAtMicros()) * 1_000;
        return allRoutersInTouchForNs.getAsLong() > Math.min(ageNs, gateway.sinceListedNs());
    }

    /** For a cancel that this {@link #explains}. */
    void cancelled(Order order, Child child, boolean pushed) {
        if (!gateways.apply(child.venue()).endedUnderOurLogon(child.id(), pushed)) {
            DoubtedCancel cancel = new DoubtedCancel(child.venue(), child.id(), time.wallMicros());
            proposals.propose(new HistoryCommand.DoubtCancel(cancel));
            stopDeskUnlessRoutersStayInTouch(cancel);
        }
        stop(order, child, "cancelled", BY_ANOTHER);
    }

    /** Takes over an earlier leader's doubt. */
    void start() {
        DoubtedCancel cancel = proposals.ledger().history().doubtedCancel();
        if (cancel != null) {
            stopDeskUnlessRoutersStayInTouch(cancel);
        }
    }

    /** A router that has just been cut off still seems in touch, and may have pulled already. */
    private void stopDeskUnlessRoutersStayInTouch(DoubtedCancel cancel) {
        time.after(SILENCE_SHOWS_NS, () -> {
            long ageNs = (time.wallMicros() - cancel.atMicros()) * 1_000;
            if (allRoutersInTouchForNs.getAsLong() < Math.max(SILENCE_SHOWS_NS, ageNs)) {
                proposals.propose(new HistoryCommand.UnloggedCancel(cancel.venue(), cancel.childId()));
            }
            if (cancel.equals(proposals.ledger().history().doubtedCancel())) {
                proposals.propose(new HistoryCommand.DoubtCancel(null));
            }
        });
    }

    /** The router had logged a cancel too, and it came second. */
    void cancelledFirst(Order order, Child child) {
        stop(order, child, "cancelled", BY_ANOTHER);
    }

    void reduced(Order order, Child child) {
        stop(order, child, "made smaller", BY_ANOTHER);
    }

    /** The router or the venue probably cancelled the child, but a person may have been first. */
    void unproven(Order order, Child child) {
        stop(order, child, "cancelled", "with no proof of who did it");
    }

    /** Whoever did it wanted that size gone, so it is not routed again. */
    private void stop(Order order, Child child, String deed, String doer) {
        String venue = child.venue();
        proposals.propose(new OrderEdit.StopOrder(order.number(), Stop.OPERATOR, venue));
        if (untold.computeIfPresent(venue, (name, count) -> count + 1) == null) {
            alert(
                    venue,
                    "%s: was %s at %s %s, so its order (%s, %s) is cancelled too"
                            .formatted(
                                    child.id(),
                                    deed,
                                    venue,
                                    doer,
                                    order.key().trader(),
                                    order.key().contract()));
        }
    }

    private void alert(String venue, String text) {
        proposals.propose(new ShardCommand.Alert(venue, text));
        untold.put(venue, 0);
        time.after(ALERT_EVERY_NS, () -> {
            Integer more = untold.remove(venue);
            if (more != null && more > 0) {
                alert(
                        venue,
                        "%s: somebody other than the router may have cancelled or reduced %d more there, so their orders are cancelled too"
                                .formatted(venue, more));
            }
        });
    }
}
