package io.crossvenue.core.lead;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.correction.CorrectionCursor;
import io.crossvenue.core.correction.OrderSlices;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.gateway.CorrectionPoller;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.gateway.StrayInquiry;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.lead.jobs.LeaderListener;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.routing.ChildEnds;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.LateNews;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.ledger.Trimming;
import io.crossvenue.core.market.Moment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.VenueReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's dealings with children past their end: settling by hand, late reports, and the venues' corrections. */
final class CorrectionHandler {
    /** A venue that can never rule a child out is asked about it for this long. */
    private static final long STRAY_LIFE_MICROS = 7 * 86_400_000_000L;

    /** Each correction stores its order again, so one with more fills than this takes them a page at a time. */
    private static final int PROMPT_FILLS_MAX = 1_000;

    private final Proposals proposals;
    private final ChildEnds ends;
    private final Function<String, Gateway> gateways;
    private final Time time;
    private final LeaderListener listener;
    private final OrderStaging staging;
    private final PagedAnswers pages = new PagedAnswers();

    /** A child and its order. {@code through} is the archive's position, if the order was read from there. */
    private record Located(Order order, Child child, boolean archived, long through) {}

    CorrectionHandler(
            Proposals proposals,
            ChildEnds ends,
            Function<String, Gateway> gateways,
            Time time,
            LeaderListener listener) {
        this.proposals = proposals;
        this.ends = ends;
        this.gateways = gateways;
        this.time = time;
        this.listener = listener;
        staging = new OrderStaging(proposals, listener::whenCommitted);
    }

    /** Whether a report about the child can only add corrections. */
    static boolean late(Order order, String childId) {
        Child child = order.child(childId);
        return order.isFinal() || (child != null && child.settledByHand());
    }

    void settleByHand(CorrectionCommand.SettleByHand command, Runnable lastCheck, Consumer<@Nullable Refusal> outcome) {
        Order order = proposals.order(command.settle().order());
        Child child = order.child(command.settle().childId());
        if (child == null || child.settled()) {
            outcome.accept(propose(command, lastCheck)); // The ledger says what is wrong.
            return;
        }
        Gateway gateway = gateways.apply(child.venue());
        Supplier<@Nullable Child> current = () -> {
            Order held = ledger().orders().byNumber(order.number());
            return held == null ? null : held.child(child.id());
        };
        gateway.askIfLive(order.terms(), child, current, obstacle -> {
            Refusal refusal = switch (obstacle) {
                case NONE -> propose(command, lastCheck);
                case LIVE -> conflict(child, "%s still reports %s as live; cancel its order instead");
                case LAST_SEEN_LIVE ->
                    conflict(
                            child,
                            "%s is within reach and last reported %s as live, but has not answered since; cancel its order instead, or try again once the venue answers or is logged out");
                case TOO_SOON -> conflict(child, "%s is within reach and may yet acknowledge %s; try again in 10 s");
                case ANSWERS_TOO_OLD ->
                    conflict(
                            child,
                            "%s answers only for a time before %s could have reached it; try again once its reads have caught up");
            };
            if (refusal == null) {
                gateway.forget(child.id());
                ends.ended(
                        order.number(),
                        Objects.requireNonNull(proposals.order(order.number()).child(child.id())),
                        new Moment(0, false));
            }
            outcome.accept(refusal);
        });
    }

    void chase(Stray stray) {
        String childId = stray.child().id();
        gateways.apply(stray.child().venue()).chase(stray, new StrayInquiry.Owner() {
            @Override
            public boolean stillWanted() {
                if (time.wallMicros() - stray.sinceMicros() > STRAY_LIFE_MICROS) {
                    proposals.propose(new CorrectionCommand.ForgetStray(childId));
                }
                return ledger().followUps().strays().containsKey(childId);
            }

            @Override
            public void neverArrived() {
                takeBack(stray);
            }

            @Override
            public void notFound() {
                proposals.propose(new CorrectionCommand.StrayNotFound(childId));
            }
        });
    }

    /** The venue has proved that it never had the child, so what an operator booked on it did not trade. */
    private void takeBack(Stray stray) {
        Child child = stray.child();
        Stray latest = ledger().followUps().strays().get(child.id());
        // A venue that once had a child may since have forgotten it.
        boolean neverSeen = latest != null && !latest.alerted() && child.acknowledgedAtMicros() == 0;
        if (neverSeen && child.settledByHand() && child.filled() > 0) {
            report(
                    child.venue(),
                    new VenueReport.Found(
                            child.id(),
                            0,
                            0,
                            0,
                            ChildState.REJECTED,
                            0,
                            List.of(),
                            VenueReport.Trouble.NONE,
                            "not found"));
        } else {
            proposals.propose(new CorrectionCommand.ForgetStray(child.id()));
        }
    }

    void strayEnded(String childId) {
        pages.forget(childId);
    }

    /** Takes in a report about any order, in memory or archived. */
    void report(String venue, VenueReport.Found report) {
        locate(venue, report, () -> {}, found -> {
            if (PagedAnswers.isPage(found.child, report)) {
                // The size alone makes the child a stray if some of it is not booked.
                book(found, PagedAnswers.with(report, List.of()), () -> {
                    boolean stray = ledger().followUps().strays().containsKey(report.childId());
                    bookAll(venue, stray ? pages.add(report) : List.of(report), () -> {});
                });
            } else if (!leftToTheList(found, report)) {
                book(found, report, () -> {});
            }
        });
    }

    CorrectionPoller.Reader readerFor(String venue) {
        return new CorrectionPoller.Reader() {
            @Override
            public String cursor() {
                return ledger().followUps().correctionCursor(venue).text();
            }

            @Override
            public boolean quarantined() {
                return !ledger().quarantine(venue).isEmpty();
            }

            @Override
            public void read(CorrectionPage page, Runnable done) {
                String from = cursor();
                bookAll(venue, oneForEachChild(page.reports()), () -> {
                    if (from.equals(cursor())) { // Otherwise the list is being read again from its start.
                        proposals.propose(
                                new CorrectionCommand.CorrectionsRead(venue, new CorrectionCursor(page.cursor())));
                        done.run();
                    }
                });
            }
        };
    }

    private static List<VenueReport.Found> oneForEachChild(List<VenueReport.Found> reports) {
        Map<String, VenueReport.Found> byChild = new LinkedHashMap<>();
        for (VenueReport.Found report : reports) {
            byChild.merge(
                    report.childId(),
                    report,
                    (first, next) -> PagedAnswers.with(
                            next.filled() >= first.filled() ? next : first,
                            Stream.concat(first.executions().stream(), next.executions().stream())
                                    .toList()));
        }
        return List.copyOf(byChild.values());
    }

    /** Whether the report only corrects a large final order, as the venue's list of corrections also will. */
    private boolean leftToTheList(Located found, VenueReport.Found report) {
        return found.order.isFinal()
                && found.order.fills().size() > PROMPT_FILLS_MAX
                && gateways.apply(found.child.venue()).listsCorrections()
                && report.queryId() == 0
                && !report.executions().isEmpty()
                && report.executions().stream().allMatch(each -> each.restatement() != null);
    }

    /** Takes in the reports in turn, and then runs the task. It does not if a read of the archive fails. */
    private void bookAll(String venue, List<VenueReport.Found> reports, Runnable done) {
        if (reports.isEmpty()) {
            done.run();
            return;
        }
        Runnable rest = () -> bookAll(venue, reports.subList(1, reports.size()), done);
        locate(venue, reports.get(0), rest, found -> book(found, reports.get(0), rest));
    }

    private void locate(String venue, VenueReport.Found report, Runnable unknown, Consumer<Located> then) {
        long number = ledger().ids().number(OrderIds.parentOf(report.childId()));
        BiConsumer<@Nullable Order, Long> read = (archived, through) -> {
            // An order that came back into memory during the read is newer there.
            Order held = ledger().orders().byNumber(number);
            Order stored = held == null ? archived : held;
            Order order = stored == null || !report.tellsOfTrade()
                    ? stored
                    : Trimming.reinstated(stored, venue, report.childId());
            Child child = order == null ? null : order.child(report.childId());
            if (order == null || child == null || !child.venue().equals(venue)) {
                noteIfCorrected(venue, report, number);
                unknown.run();
            } else {
                then.accept(new Located(order, child, held == null, through));
            }
        };
        if (ledger().orders().byNumber(number) == null) {
            listener.findArchived(number, venue, report, read);
        } else {
            read.accept(null, 0L);
        }
    }

    /** A lost child's fills may be booked from a record that is older than their correction, or may have been. */
    private void noteIfCorrected(String venue, VenueReport.Found report, long order) {
        if (order > 0
                && report.executions().stream().anyMatch(each -> each.restatement() != null)
                && proposals.propose(new HistoryCommand.NoteLostFills(
                        List.of(LostFills.correctionMark(report.childId(), venue)), List.of(order)))
                && ledger().history().forgot(OrderIds.parentOf(report.childId()))) {
            proposals.propose(
                    new ShardCommand.Alert(
                            venue,
                            "a fill of the lost child " + report.childId()
                                    + " has been corrected. If it was booked as an adjustment, reconcile with a new record, and mend that"));
        }
    }

    private void book(Located found, VenueReport.Found report, Runnable done) {
        Order order = found.order;
        String venue = found.child.venue();
        Command.Report command = ChildReports.command(order, found.child, report, 0);
        if (!late(order, report.childId())) {
            gateways.apply(venue).learn(report);
        } else if (!found.archived || OrderSlices.fitsOneEntry(order)) {
            proposals.propose(
                    new CorrectionCommand.Correct(command, found.archived ? order : null, found.through, true, venue));
        } else if (staging.staged(order)) {
            proposals.propose(new CorrectionCommand.Correct(command, null, found.through, true, venue));
        } else if (LateNews.isNews(ledger(), order, command)) {
            staging.stage(order, () -> bookAll(venue, List.of(report), done));
            return;
        }
        done.run();
    }

    private static Refusal conflict(Child child, String format) {
        return new Refusal(Refusal.Kind.CONFLICT, format.formatted(child.venue(), child.id()));
    }

    private @Nullable Refusal propose(Command command, Runnable check) {
        try {
            check.run();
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
