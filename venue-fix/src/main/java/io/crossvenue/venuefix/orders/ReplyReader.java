package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.MalformedException;
import io.crossvenue.fix.Tag;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Reply.State;
import io.crossvenue.venuefix.orders.Reply.Trade;
import java.util.ArrayList;
import java.util.List;

/** Reads a venue's FIX messages as replies. Anything else throws {@link MalformedException}. */
final class ReplyReader {
    private ReplyReader() {}

    static Reply read(FixFields in) {
        if (TradeCodec.isPage(in)) {
            return TradeCodec.readPage(in);
        }
        return switch (in.type()) {
            case '8' ->
                switch (in.character(Tag.EXEC_TYPE)) {
                    case 'I' -> status(in);
                    case '5' ->
                        new Reply.Reduced(
                                in.text(Tag.CL_ORD_ID),
                                in.micros(Tag.TRANSACT_TIME),
                                ReportedFigures.size(in, Tag.ORDER_QTY),
                                ReportedFigures.filled(in));
                    default -> execution(in);
                };
            case '9' ->
                new Reply.CancelRefused(
                        in.text(Tag.ORIG_CL_ORD_ID),
                        in.micros(Tag.TRANSACT_TIME),
                        ReasonCodes.read(in, Tag.CXL_REJ_REASON));
            case 'j' ->
                new Reply.QueryRefused(
                        in.text(Tag.BUSINESS_REJECT_REF_ID),
                        in.micros(Tag.TRANSACT_TIME),
                        in.number(Tag.ORD_STATUS_REQ_ID),
                        ReasonCodes.read(in, Tag.BUSINESS_REJECT_REASON));
            default -> throw new MalformedException("MsgType " + in.text(Tag.MSG_TYPE) + " is not a reply");
        };
    }

    static int reasonTag(State state) {
        return state == State.REJECTED ? Tag.ORD_REJ_REASON : Tag.EXEC_RESTATEMENT_REASON;
    }

    private static Reply.Execution execution(FixFields in) {
        State state = state(in);
        Trade trade = TradeCodec.readReport(in);
        return new Reply.Execution(
                in.text(Tag.CL_ORD_ID),
                in.micros(Tag.TRANSACT_TIME),
                state,
                ReportedFigures.filled(in),
                trade,
                ReasonCodes.read(in, reasonTag(state)));
    }

    private static Reply status(FixFields in) {
        String id = in.text(Tag.CL_ORD_ID);
        long atMicros = in.micros(Tag.TRANSACT_TIME);
        long queryId = in.number(Tag.ORD_STATUS_REQ_ID);
        State state = state(in);
        Reason reason = state == State.REJECTED ? ReasonCodes.read(in, Tag.ORD_REJ_REASON) : Reason.NONE;
        if (reason != Reason.NONE && reason != Reason.UNKNOWN_ORDER) {
            // Safety rule 3: it may be the query that was rejected, and the order may be live.
            return new Reply.QueryRefused(id, atMicros, queryId, reason);
        }
        List<Trade> trades = new ArrayList<>();
        for (FixFields fill : in.group(Tag.NO_FILLS, Tag.FILL_EXEC_ID)) {
            trades.add(TradeCodec.readEntry(fill));
        }
        return new Reply.Status(
                id,
                atMicros,
                queryId,
                in.micros(Tag.LAST_UPDATE_TIME),
                reason == Reason.UNKNOWN_ORDER ? State.NOT_FOUND : state,
                ReportedFigures.filled(in),
                trades,
                ReasonCodes.read(in, Tag.EXEC_RESTATEMENT_REASON));
    }

    static State state(FixFields in) {
        return switch (in.character(Tag.ORD_STATUS)) {
            case '0', '1' -> State.WORKING;
            case '2' -> State.FILLED;
            case '4' -> State.CANCELLED;
            case '8' -> State.REJECTED;
            default -> throw new MalformedException("OrdStatus " + in.text(Tag.ORD_STATUS) + " is not in the dialect");
        };
    }
}
