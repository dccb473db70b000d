package io.crossvenue.api.fix.report;

import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.fix.Tag;
import io.crossvenue.router.front.Cursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells one session of its trader's orders. Every state, from the stream or from an answer, passes through here, so
 * each event is reported once and no report goes backwards.
 */
public final class Reporter {
    /** Begins the TestReqID that ends the opening reports. A cursor follows it. */
    public static final String LIVE = "live:";

    private static final int CURSOR_LENGTH_MAX = AcceptorSession.SETTINGS.fieldBytesMax();

    private static final int AT_ONCE_MAX = 500;

    private final MessageSink sink;
    private final Answers answers;
    private final ReportedOrders reportedOrders;
    private final ToIntFunction<Order> shardOf;
    private final boolean dropCopy;
    /** The stream began from a cursor, and so passes over open orders that have not changed. */
    private final boolean resumed;
    /** Cancels whose orders have not ended yet. */
    private final Map<OrderRef, Set<ApplicationRequest.Cancel>> cancels = new HashMap<>();
    /** Orders that this session is submitting for the first time. */
    private final Set<OrderKey> entering = new HashSet<>();
    /** What the trader has been told, in this session or an earlier one. */
    private Cursor told;

    private boolean live;

    private final UnsentReports unsent = new UnsentReports();

    public Reporter(
            MessageSink sink,
            Answers answers,
            ReportedOrders reportedOrders,
            Cursor from,
            ToIntFunction<Order> shardOf,
            boolean dropCopy) {
        this.dropCopy = dropCopy;
        this.sink = sink;
        this.answers = answers;
        this.reportedOrders = reportedOrders;
        this.shardOf = shardOf;
        this.told = from;
        this.resumed = from.positions().stream().anyMatch(position -> position >= 0);
    }

    /** It may leave reports {@linkplain #unsent unsent}, which must all go before the stream does. */
    public void streamed(Order order, Cursor after) {
        tell(order, mayBeKnown(order), after.text());
        told = after; // It moves only for shards that have caught up, so it need not wait for one that is down.
        forget();
    }

    /** The same for an order that ended so long ago that nothing can bring up an older state. Nothing is kept of it. */
    public void streamedLongAfterItsEnd(Order order, Cursor after) {
        boolean known = reportedOrders.get(new OrderRef.ById(order.id())) != null;
        tell(order, true, after.text());
        if (!known) {
            reportedOrders.forgetNewest();
        }
    }

    public UnsentReports unsent() {
        return unsent;
    }

    /** Runs an answer once it can say no more of its order than the reports have. */
    public void afterReports(@Nullable ReportedOrder reported, Runnable answer) {
        if (reported == null || !unsent.has(reported.order().id())) {
            answer.run();
            return;
        }
        Runnable release = reportedOrders.keep(reported);
        unsent.addAnswer(reported.order().id(), () -> {
            answer.run();
            release.run();
        });
    }

    /** Marks the end of the opening reports with a TestRequest, which every engine takes without being taught. */
    public void live(Cursor at) {
        String mark = LIVE + at.text();
        sink.send("1", out -> out.text(Tag.TEST_REQ_ID, mark.length() <= CURSOR_LENGTH_MAX ? mark : LIVE));
        live = true;
        told = at;
        forget();
    }

    /** Says in a News message that reports are missing. */
    public void gap(int shard) {
        sink.send(
                "B",
                out -> out.text(Tag.HEADLINE, "gap")
                        .number(Tag.LINES_OF_TEXT, 1)
                        .text(
                                Tag.TEXT,
                                "orders of shard " + shard
                                        + " may have been lost or may no longer be kept, so reports may be missing; ask for the status of your open orders"));
    }

    /** Says that a submit, not marked as resent, is on its way or is no longer. */
    public void entering(OrderKey key, boolean now) {
        if (now) {
            entering.add(key);
        } else {
            entering.remove(key);
        }
    }

    /** An order that a request of this session has just created. */
    public ReportedOrder created(Order order) {
        return tell(order, false, "");
    }

    /** An order in any other answer. */
    public ReportedOrder answered(Order order) {
        return tell(order, true, "");
    }

    /** The same, from its beginning unless this session has told of it, because nobody knows what earlier ones told. */
    public ReportedOrder retold(Order order) {
        return tell(order, true, "", reportedOrders.toldOf(order.key()) ? told : Cursor.START);
    }

    /** Drops the orders that neither the stream nor an answer on its way can bring up again. */
    public void forget() {
        reportedOrders.forget(order -> told.covers(shardOf.applyAsInt(order), order.version()));
    }

    /**
     * Notes a cancel before it is sent, because the stream may tell of the order's end before the answer does. Returns
     * false, having answered it, if the order has a cancel already.
     */
    public boolean expectCancel(OrderRef ref, ApplicationRequest.Cancel cancel) {
        ReportedOrder reported = reportedOrders.get(ref);
        if (reported == null || reported.cancelId().isEmpty()) {
            expect(ref, cancel);
            return true;
        }
        afterReports(reported, () -> {
            if (answerCancel(cancel, reported, false)) {
                expect(ref, cancel);
            }
        });
        return false;
    }

    private void expect(OrderRef ref, ApplicationRequest.Cancel cancel) {
        cancels.computeIfAbsent(ref, unused -> new LinkedHashSet<>()).add(cancel);
    }

    public void cancelSaved(OrderRef ref, ApplicationRequest.Cancel cancel, Order order) {
        answerExpected(ref, cancel, answered(order));
    }

    /** Returns false if the order's end has answered the cancel already. */
    public boolean dropCancel(OrderRef ref, ApplicationRequest.Cancel cancel) {
        Set<ApplicationRequest.Cancel> expected = cancels.get(ref);
        boolean dropped = expected != null && expected.remove(cancel);
        cancels.remove(ref, Set.of());
        return dropped;
    }

    /** After the opening orders, only a resumed session can meet an order that an earlier session told of. */
    private boolean mayBeKnown(Order order) {
        return !live || (resumed && !entering.contains(order.key()));
    }

    private ReportedOrder tell(Order order, boolean mayBeKnown, String cursor) {
        return tell(order, mayBeKnown, cursor, told);
    }

    private ReportedOrder tell(Order order, boolean mayBeKnown, String cursor, Cursor known) {

        ReportedOrder reported = reportedOrders.get(new OrderRef.ById(order.id()));
        boolean first = reported == null;
        if (reported != null && order.version() <= reported.order().version()) {
            return reported;
        }
        Order before = reported == null ? null : reported.order();
        List<ExecutionReport> reports;
        if (reported == null) {
            int shard = shardOf.applyAsInt(order);
            reported = new ReportedOrder(order);
            reports = reported.begin(version -> known.covers(shard, version));
        } else {
            reports = reported.advance(order);
        }
        reportedOrders.put(reported, before);
        boolean possResend = mayBeKnown && (first || !live);
        boolean inSlices = unsent.has(order.id())
                || reports.size() > AT_ONCE_MAX
                || (reports.size() > 1 && cursor.isEmpty() && sink.crowded());
        for (int i = 0; i < reports.size(); i++) {
            ExecutionReport report = reports.get(i);
            // The cursor stands for the whole state, so it may reach the trader only with the last of its reports.
            String itsCursor = i == reports.size() - 1 ? cursor : "";
            if (inSlices) {
                unsent.add(order.id(), () -> send(report, possResend, itsCursor));
            } else {
                send(report, possResend, itsCursor);
            }
        }
        if (order.isFinal() && !cancels.isEmpty()) {
            for (OrderRef ref : ReportedOrders.refsOf(order)) {
                for (ApplicationRequest.Cancel cancel : List.copyOf(cancels.getOrDefault(ref, Set.of()))) {
                    answerExpected(ref, cancel, reported);
                }
            }
        }
        return reported;
    }

    private void answerExpected(OrderRef ref, ApplicationRequest.Cancel cancel, ReportedOrder reported) {
        afterReports(reported, () -> {
            if (cancels.getOrDefault(ref, Set.of()).contains(cancel)
                    && !answerCancel(cancel, reported, reported.cancelAnswered())) {
                dropCancel(ref, cancel);
            }
        });
    }

    /** Returns whether the cancel is pending, so that a fill may yet beat it. */
    private boolean answerCancel(ApplicationRequest.Cancel cancel, ReportedOrder reported, boolean reportedUnderItsId) {
        Order order = reported.order();
        boolean taken = cancel.origin().id().equals(reported.cancelId());
        if (order.isFinal() && !(taken && order.status() == Status.CANCELLED)) {
            answers.rejectChange(cancel, reported, Answers.TOO_LATE, "the order has already ended");
        } else if (!taken) {
            answers.rejectChange(cancel, reported, Answers.ALREADY_PENDING, "the order is already being cancelled");
        } else if (!reportedUnderItsId) {
            answers.status(reported, reported.cancelId(), out -> {});
        }
        return taken && !order.isFinal();
    }

    private void send(ExecutionReport report, boolean possResend, String cursor) {
        sink.send("8", out -> {
            if (possResend) {
                out.character(Tag.POSS_RESEND, 'Y');
            }
            if (dropCopy) {
                report.writeCopyTo(out);
            } else {
                report.writeTo(out);
            }
            if (!cursor.isEmpty() && cursor.length() <= CURSOR_LENGTH_MAX) {
                out.text(Tag.SECONDARY_EXEC_ID, cursor);
            }
        });
    }
}
