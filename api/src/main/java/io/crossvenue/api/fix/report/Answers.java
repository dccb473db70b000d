package io.crossvenue.api.fix.report;

import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.OrderTarget;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Terms;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers to requests, other than the events of an order's life. */
public final class Answers {
    // BusinessRejectReasons.
    public static final int NOT_ACCEPTED = 0;
    private static final int UNKNOWN_ID = 1;
    public static final int UNKNOWN_SECURITY = 2;
    public static final int UNSUPPORTED_TYPE = 3;
    public static final int NOT_AVAILABLE = 4;
    // CxlRejReasons and OrdRejReasons.
    static final int TOO_LATE = 0;
    static final int ALREADY_PENDING = 3;
    private static final int UNKNOWN_SYMBOL = 1;
    private static final int UNKNOWN_ORDER_TO_CHANGE = 1;
    private static final int UNKNOWN_ORDER = 5;
    private static final int DUPLICATE = 6;
    public static final int STALE = 8;
    private static final int OTHER = 99;
    private static final char UNDISCLOSED_SIDE = '7';

    private final MessageSink sink;
    private final String execIdPrefix;
    private long execIds;

    /** The prefix makes ExecIDs that belong to no order differ from those of every other session. */
    public Answers(MessageSink sink, String execIdPrefix) {
        this.sink = sink;
        this.execIdPrefix = execIdPrefix;
    }

    /** Refuses a message, and says nothing about any order. */
    public void rejectMessage(Origin origin, int reason, String text) {
        sink.send("j", out -> {
            origin.address()
                    .writeTo(out)
                    .number(Tag.REF_SEQ_NUM, origin.sequence())
                    .text(Tag.REF_MSG_TYPE, origin.type());
            if (!origin.id().isEmpty()) {
                out.text(Tag.BUSINESS_REJECT_REF_ID, origin.id());
            }
            out.number(Tag.BUSINESS_REJECT_REASON, reason).text(Tag.TEXT, text);
        });
    }

    /** Only for a ClOrdID that is known to name no order. */
    public void rejectOrder(ApplicationRequest.NewOrder request, boolean listed, Refusal refusal) {
        String execId = nextExecId();
        int reason = refusal.kind() == Refusal.Kind.NEVER_ENTERED ? STALE : listed ? OTHER : UNKNOWN_SYMBOL;
        String account = request.orderFields().instructions().account();
        sink.send(
                "8",
                out -> ExecutionReport.writeAccount(
                                noOrder(out, request, execId, ExecType.REJECTED, OrdStatus.REJECTED, 0), account)
                        .text(Tag.CL_ORD_ID, request.origin().id())
                        .text(Tag.SYMBOL, request.orderFields().symbol())
                        .character(Tag.SIDE, request.orderFields().side())
                        .number(Tag.ORD_REJ_REASON, reason)
                        .text(Tag.TEXT, refusal.detail()));
    }

    /** FIX's reject of a ClOrdID that is in use. Its OrdStatus is that of the order that has the id, and never Rejected. */
    public void rejectDuplicate(ApplicationRequest.NewOrder request, ReportedOrder reported) {
        ExecutionReport report =
                reported.duplicate(nextExecId(), request.origin().id());
        sink.send("8", out -> {
            report.writeBody(request.origin().address().writeTo(out));
            out.number(Tag.ORD_REJ_REASON, DUPLICATE);
        });
    }

    public void pendingNew(ApplicationRequest.NewOrder request, Terms terms) {
        String execId = nextExecId();
        sink.send("8", out -> {
            noOrder(out, request, execId, ExecType.PENDING_NEW, OrdStatus.PENDING_NEW, terms.size())
                    .text(Tag.CL_ORD_ID, request.origin().id())
                    .text(Tag.TEXT, "the order may have been saved; its outcome will follow");
            ExecutionReport.writeTerms(out, request.orderFields().symbol(), terms);
        });
    }

    /** {@code askedId} is the ClOrdID by which the order was asked about, or "". */
    public void status(ReportedOrder reported, String askedId, Consumer<FixWriter> reference) {
        Consumer<FixWriter> report = reported.status(askedId)::writeTo;
        sink.send("8", report.andThen(reference));
    }

    public void status(ReportedOrder reported) {
        status(reported, "", out -> {});
    }

    public void unknownOrder(ApplicationRequest.Status request, Consumer<FixWriter> reference, String text) {
        sink.send(
                "8",
                out -> reference.accept(noStatus(out, request, request.target().symbol(), request.side(), text)
                        .text(Tag.CL_ORD_ID, request.origin().id())));
    }

    /** FIX has no other way to say that a mass status found nothing. */
    public void noOrders(ApplicationRequest request, Consumer<FixWriter> reference) {
        sink.send(
                "8",
                out -> reference.accept(
                        noStatus(out, request, ApplicationRequest.Filter.NO_SYMBOL, UNDISCLOSED_SIDE, "no orders match")
                                .number(Tag.TOT_NUM_REPORTS, 0)));
    }

    /**
     * Refuses a cancel or a replacement. An OrderCancelReject must state the order's status, so without the order's
     * {@link ReportedOrder} it is sent only if there is no such order. The lack of a leader gets reason 4, which tells
     * the trader to try another router.
     */
    public void rejectChange(ApplicationRequest.Change request, @Nullable ReportedOrder reported, Refusal refusal) {
        if (reported != null && refusal.kind() != Refusal.Kind.UNAVAILABLE) {
            rejectChange(request, reported, reported.order().isFinal() ? TOO_LATE : OTHER, refusal.detail());
        } else if (meansUnknown(refusal)) {
            sink.send(
                    "9",
                    out -> cancelReject(out, request, request.target().clOrdId())
                            .text(Tag.ORDER_ID, OrderTarget.NO_ORDER)
                            .character(Tag.ORD_STATUS, OrdStatus.REJECTED.code)
                            .number(Tag.CXL_REJ_REASON, UNKNOWN_ORDER_TO_CHANGE)
                            .text(Tag.TEXT, refusal.detail()));
        } else {
            rejectMessage(request.origin(), refusal);
        }
    }

    /** Refuses a request whose order was not found, and that is not told "unknown order". */
    public void rejectMessage(Origin origin, Refusal refusal) {
        int reason = switch (refusal.kind()) {
            case CONFLICT -> UNKNOWN_ID;
            case FORGOTTEN, NOT_ALLOWED -> NOT_ACCEPTED;
            default -> NOT_AVAILABLE;
        };
        rejectMessage(origin, reason, refusal.detail());
    }

    /** Whether a request that found no order, and has this refusal, is promised that none has its name or will get it. */
    public static boolean rulesOut(Refusal refusal) {
        return meansUnknown(refusal) || refusal.kind() == Refusal.Kind.CONFLICT;
    }

    /** Whether a request that found no order, and has this refusal, is told "unknown order". */
    public static boolean meansUnknown(Refusal refusal) {
        return refusal.kind() == Refusal.Kind.NOT_FOUND || refusal.kind() == Refusal.Kind.INVALID;
    }

    void rejectChange(ApplicationRequest.Change request, ReportedOrder reported, int reason, String text) {
        String orderId = reported.order().id();
        String origClOrdId = reported.clOrdId();
        OrdStatus status = reported.ordStatus();
        String account = reported.order().terms().options().account();
        sink.send(
                "9",
                out -> ExecutionReport.writeAccount(cancelReject(out, request, origClOrdId), account)
                        .text(Tag.ORDER_ID, orderId)
                        .character(Tag.ORD_STATUS, status.code)
                        .number(Tag.CXL_REJ_REASON, reason)
                        .text(Tag.TEXT, text));
    }

    private static FixWriter cancelReject(FixWriter out, ApplicationRequest.Change request, String origClOrdId) {
        return request.origin()
                .address()
                .writeTo(out)
                .text(Tag.CL_ORD_ID, request.origin().id())
                .text(Tag.ORIG_CL_ORD_ID, origClOrdId)
                .character(Tag.CXL_REJ_RESPONSE_TO, request instanceof ApplicationRequest.Cancel ? '1' : '2');
    }

    private static FixWriter noStatus(
            FixWriter out, ApplicationRequest request, String symbol, char side, String text) {
        return noOrder(out, request, "0", ExecType.STATUS, OrdStatus.REJECTED, 0)
                .text(Tag.SYMBOL, symbol)
                .character(Tag.SIDE, side)
                .number(Tag.ORD_REJ_REASON, UNKNOWN_ORDER)
                .text(Tag.TEXT, text);
    }

    private static FixWriter noOrder(
            FixWriter out, ApplicationRequest request, String execId, ExecType type, OrdStatus status, long leaves) {
        return request.origin()
                .address()
                .writeTo(out)
                .text(Tag.ORDER_ID, OrderTarget.NO_ORDER)
                .text(Tag.EXEC_ID, execId)
                .character(Tag.EXEC_TYPE, type.code)
                .character(Tag.ORD_STATUS, status.code)
                .text(Tag.LEAVES_QTY, Sizes.text(leaves))
                .number(Tag.CUM_QTY, 0)
                .number(Tag.AVG_PX, 0);
    }

    private String nextExecId() {
        return execIdPrefix + ":" + ++execIds;
    }
}
