package io.crossvenue.core.lead;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.Stray;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.TradeList;
import io.crossvenue.core.settle.CorrectionPoller;
import io.crossvenue.core.settle.Gateway;
import io.crossvenue.core.settle.StrayPoller;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A leader's dealings with children past their end: settling by hand, late reports, and the venues' corrections. */
final class CorrectionHandler {
    /** A venue that can never rule a child out is asked about it for this long. */
    private static final long STRAY_LIFE_MICROS = 7 * 86_400_000_000L;

    /** An archived order comes back in one log entry, which can hold this many fills, or half as many corrections. */
    private static final int RECALLED_ROWS_MAX = 50_000;

    private final Proposals proposals;
    private final ChildEnds ends;
    private final Function<String, Gateway> gateways;
    private final Time time;
    private final Leader.Listener listener;
    private final BiConsumer<String, VenueReport.Found> openOrders;

    /** @param openOrders takes a report about a child that can still change */
    CorrectionHandler(
            Proposals proposals,
            ChildEnds ends,
            Function<String, Gateway> gateways,
            Time time,
            Leader.Listener listener,
            BiConsumer<String, VenueReport.Found> openOrders) {
        this.proposals = proposals;
        this.ends = ends;
        this.gateways = gateways;
        this.time = time;
        this.listener = listener;
        this.openOrders = openOrders;
    }

    /** Whether a report about the child can only add corrections. */
    static boolean late(Order order, String childId) {
        Child child = order.child(childId);
        return order.isFinal() || (child != null && child.settledByHand());
    }

    void settle(Command.SettleByHand command, Consumer<@Nullable Refusal> outcome) {
        Order order = proposals.order(command.settle().order());
        Child child = order.child(command.settle().childId());
        if (child == null || child.settled()) {
            outcome.accept(propose(command)); // The ledger says what is wrong.
            return;
        }
        Gateway gateway = gateways.apply(child.venue());
        gateway.liveCheck().ask(VenueOrder.of(order.terms(), child), child, live -> {
            Refusal refusal = live
                    ? new Refusal(
                            Refusal.Kind.CONFLICT,
                            child.venue() + " still reports " + child.id() + " as live; cancel its order instead")
                    : propose(command);
            if (refusal == null) {
                gateway.forget(child.id());
                ends.ended(
                        order.number(),
                        Objects.requireNonNull(proposals.order(order.number()).child(child.id())),
                        0);
            }
            outcome.accept(refusal);
        });
    }

    void chase(Stray stray) {
        String childId = stray.child().id();
        gateways.apply(stray.child().venue())
                .strays()
                .chase(VenueOrder.of(stray.terms(), stray.child()), new StrayPoller.Owner() {
                    @Override
                    public boolean stillWanted() {
                        if (time.wallMicros() - stray.sinceMicros() > STRAY_LIFE_MICROS) {
                            neverArrived();
                        }
                        return ledger().followUps().strays().containsKey(childId);
                    }

                    @Override
                    public void neverArrived() {
                        proposals.propose(new Command.ForgetStray(childId));
                    }
                });
    }

    /** Takes in a report about any order, in memory or archived, and then runs the task. It does not if a read fails. */
    void report(String venue, VenueReport.Found report, Runnable done) {
        long number = ledger().ids().number(OrderIds.parentOf(report.childId()));
        if (ledger().orders().byNumber(number) != null) {
            take(venue, report, number, null, 0);
            done.run();
        } else {
            listener.findArchived(number, venue, report, (archived, through) -> {
                take(venue, report, number, archived, through);
                done.run();
            });
        }
    }

    CorrectionPoller.Reader readerFor(String venue) {
        return new CorrectionPoller.Reader() {
            @Override
            public long cursor() {
                return ledger().followUps().correctionCursor(venue);
            }

            @Override
            public void read(CorrectionPage page, Runnable done) {
                readFrom(venue, page, 0, done);
            }
        };
    }

    private void readFrom(String venue, CorrectionPage page, int place, Runnable done) {
        if (place < page.reports().size()) {
            report(venue, page.reports().get(place), () -> readFrom(venue, page, place + 1, done));
        } else {
            proposals.propose(new Command.CorrectionsRead(venue, page.cursor()));
            done.run();
        }
    }

    private void take(String venue, VenueReport.Found report, long number, @Nullable Order archived, long through) {
        // An order that came back into memory during the read is newer there.
        Order held = ledger().orders().byNumber(number);
        Order order = held == null ? archived : held;
        Child child = order == null ? null : order.child(report.childId());
        if (order == null || child == null || !child.venue().equals(venue)) {
            return;
        }
        if (held == null && order.fills().size() + 2 * order.corrections().size() > RECALLED_ROWS_MAX) {
            tooLarge(order, child, report);
        } else if (late(order, child.id())) {
            proposals.propose(
                    new Command.Correct(Leader.command(order, child, report, 0), held == null ? order : null, through));
        } else {
            openOrders.accept(venue, report);
        }
    }

    private void tooLarge(Order order, Child child, VenueReport.Found report) {
        boolean news = report.filled() > child.filled()
                || report.executions().stream()
                        .map(Execution::restatement)
                        .anyMatch(word ->
                                word != null && TradeList.find(order.corrections(), child.id(), word.id()) == null);
        String text = child.id() + ": " + child.venue()
                + " has corrections that are not booked, because the order has too many fills; run admin reconcile";
        if (news && ledger().alerts().stream().noneMatch(alert -> alert.text().equals(text))) {
            proposals.propose(new Command.Alert(child.venue(), text));
        }
        if (report.state().endedByVenue()) {
            proposals.propose(new Command.ForgetStray(child.id()));
        }
    }

    private @Nullable Refusal propose(Command command) {
        try {
            proposals.propose(command);
            return null;
        } catch (Refusal refusal) {
            return refusal;
        }
    }

    private Ledger ledger() {
        return proposals.ledger();
    }
}
