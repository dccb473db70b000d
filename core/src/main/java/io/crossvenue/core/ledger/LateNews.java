package io.crossvenue.core.ledger;

import io.crossvenue.core.correction.CorrectionCursor;
import io.crossvenue.core.correction.FollowUps;
import io.crossvenue.core.correction.LateReport;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.legacy.MergeBySize;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Stop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of a ledger that takes what is learned of a child after it was settled, and keeps the {@link FollowUps}. */
public final class LateNews {
    private final Ledger ledger;
    private final Ledger.Listener listener;
    private FollowUps followUps;

    LateNews(Ledger ledger, Ledger.Listener listener, FollowUps followUps) {
        this.ledger = ledger;
        this.listener = listener;
        this.followUps = followUps;
    }

    FollowUps followUps() {
        return followUps;
    }

    boolean settleByHand(CorrectionCommand.SettleByHand command, long atMicros) {
        OrderDraft draft = ledger.draft(command.settle().order(), atMicros);
        ledger.alert(HandSettlement.apply(ledger, draft, command), AlertKind.SETTLEMENT);
        Order order = draft.build();
        ledger.put(order);
        Child child = Objects.requireNonNull(order.child(command.settle().childId()));
        return follow(child.id(), Stray.settledByHand(draft.old, child, atMicros));
    }

    boolean stage(Order slice) {
        followUps = followUps.withSlice(slice);
        return true;
    }

    boolean correct(CorrectionCommand.Correct command, long atMicros) {
        Command.Report report = command.report();
        Order staged = followUps.staged().get(OrderIds.parentOf(report.childId()));
        Order given = command.archived() == null ? staged : command.archived();
        Order archived = ledger.orders().byNumber(report.order()) == null ? given : null;
        if (archived != null) {
            // A newer version may have been evicted since the archive was read, and its corrections would be lost.
            ledger.requireFresh(new Command.Checked(command.through(), Holding.NONE));
        }
        Order order = archived == null ? ledger.draft(report.order(), atMicros).old : archived;
        OrderDraft draft =
                new OrderDraft(ledger, Trimming.reinstated(order, command.venue(), report.childId()), atMicros);
        Child child = draft.child(report.childId());
        LateReport late = merge(draft, report, followUps.strays().get(child.id()), command.keepsWords());
        boolean stops = late.filledMore && !draft.old.isFinal() && draft.stop == null;
        if (stops) {
            // The remainder was being routed on an operator's word, which has proved wrong.
            draft.stop = Stop.SETTLED;
        }
        String how = late.contradiction.isEmpty()
                ? ReportMerge.repricedPastLimit(ledger, draft, report)
                : late.contradiction;
        if (!how.isEmpty()) {
            ledger.quarantine(child.venue(), child.id(), how, atMicros);
        } else if (late.foundLive) {
            ledger.alert(new Note(
                    atMicros, child.venue(), child.id() + ": was settled by hand, but is live; it is being cancelled"));
        }
        boolean corrected = (draft.learned() || stops) && ledger.save(draft);
        followUps = staged == null ? followUps : followUps.withoutStaged(staged.id());
        return follow(child.id(), late.stray) || corrected || staged != null;
    }

    /** Whether the report would change the ledger, once that had the order. */
    public static boolean isNews(Ledger ledger, Order archived, Command.Report report) {
        OrderDraft draft = new OrderDraft(archived);
        Stray known = ledger.followUps().strays().get(report.childId());
        LateReport late = merge(draft, report, known, true);
        return draft.learned() || !Objects.equals(late.stray, known);
    }

    private static LateReport merge(
            OrderDraft draft, Command.Report report, @Nullable Stray known, boolean keepsWords) {
        return new LateReport(
                draft,
                report,
                known,
                keepsWords,
                MergeBySize::merge,
                () -> ReportMerge.contradiction(draft.old, report));
    }

    boolean notFound(String childId) {
        Stray stray = followUps.strays().get(childId);
        return stray != null && follow(childId, stray.unknownToItsVenue());
    }

    boolean read(String venue, CorrectionCursor cursor) {
        boolean moves = !cursor.equals(followUps.correctionCursor(venue));
        followUps = moves ? followUps.withCursor(venue, cursor) : followUps;
        return moves;
    }

    /** Null forgets the child. Returns whether that is news. */
    boolean follow(String childId, @Nullable Stray latest) {
        Stray stray = latest == null || ledger.rules().atLeast(LedgerRules.FROM_0_6) ? latest : latest.asBefore();
        if (Objects.equals(stray, followUps.strays().get(childId))) {
            return false;
        }
        followUps = stray == null ? followUps.withoutStray(childId) : followUps.with(stray);
        if (stray == null) {
            listener.strayEnded(childId);
        } else {
            listener.strayed(stray);
        }
        return true;
    }
}
