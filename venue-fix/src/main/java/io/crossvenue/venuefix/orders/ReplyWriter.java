package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Reply.State;
import io.crossvenue.venuefix.orders.Reply.Trade;

/** Sends replies as FIX messages. {@link ReplyReader} is the other end. */
public final class ReplyWriter {
    private ReplyWriter() {}

    /** What FIX makes an execution report repeat about its order. The size is 0 for an order that is not known. */
    public record Terms(String symbol, boolean buy, long size) {}

    /** A status must hold no more than {@link Dialect#FILLS_PER_ANSWER} trades. */
    public static void send(FixConnection fix, Reply reply, Terms terms) {
        if (reply instanceof Reply.MassStatus page) {
            MassStatusCodec.send(fix, page);
            return;
        }
        FixWriter out;
        if (reply instanceof Reply.Execution execution) {
            out = execution(fix, execution, terms);
        } else if (reply instanceof Reply.Status status) {
            out = status(fix, status, terms);
        } else if (reply instanceof Reply.Reduced reduced) {
            out = report(fix, reduced, State.WORKING, reduced.filled(), terms)
                    .character(Tag.EXEC_TYPE, '5')
                    .text(Tag.EXEC_ID, reduced.id() + ".5." + Quantities.contracts(reduced.size()));
            Quantities.write(out, Tag.ORDER_QTY, reduced.size());
        } else if (reply instanceof Reply.CancelRefused refused) {
            out = begin(fix, '9', reply)
                    .text(Tag.ORIG_CL_ORD_ID, reply.id())
                    .character(Tag.ORD_STATUS, '8')
                    .character(Tag.CXL_REJ_RESPONSE_TO, '1');
            ReasonCodes.write(out, Tag.CXL_REJ_REASON, refused.reason());
        } else if (reply instanceof Reply.Corrections page) {
            out = TradeCodec.writePage(fix, page);
        } else if (reply instanceof Reply.MassStatusRefused refused) {
            out = MassStatusCodec.refusal(fix, refused);
        } else {
            Reply.QueryRefused refused = (Reply.QueryRefused) reply;
            out = fix.begin('j')
                    .character(Tag.REF_MSG_TYPE, 'H')
                    .text(Tag.BUSINESS_REJECT_REF_ID, reply.id())
                    .number(Tag.ORD_STATUS_REQ_ID, refused.queryId())
                    .micros(Tag.TRANSACT_TIME, reply.atMicros());
            ReasonCodes.write(out, Tag.BUSINESS_REJECT_REASON, refused.reason());
        }
        out.send();
    }

    private static FixWriter execution(FixConnection fix, Reply.Execution execution, Terms terms) {
        FixWriter out = report(fix, execution, execution.state(), execution.filled(), terms);
        ReasonCodes.write(out, ReplyReader.reasonTag(execution.state()), execution.reason());
        Trade trade = execution.trade();
        if (trade == null) {
            char type = ordStatus(execution.state(), 0);
            return out.character(Tag.EXEC_TYPE, type).text(Tag.EXEC_ID, execution.id() + '.' + type);
        }
        return TradeCodec.writeReport(out, trade);
    }

    private static FixWriter status(FixConnection fix, Reply.Status status, Terms terms) {
        FixWriter out = report(fix, status, status.state(), status.filled(), terms)
                .character(Tag.EXEC_TYPE, 'I')
                .character(Tag.EXEC_ID, '0')
                .number(Tag.ORD_STATUS_REQ_ID, status.queryId())
                .micros(Tag.LAST_UPDATE_TIME, status.asOfMicros());
        ReasonCodes.write(
                out, Tag.ORD_REJ_REASON, status.state() == State.NOT_FOUND ? Reason.UNKNOWN_ORDER : Reason.NONE);
        ReasonCodes.write(out, Tag.EXEC_RESTATEMENT_REASON, status.reason());
        if (!status.trades().isEmpty()) {
            out.number(Tag.NO_FILLS, status.trades().size());
        }
        status.trades().forEach(trade -> TradeCodec.writeEntry(out, trade));
        return out;
    }

    private static FixWriter report(FixConnection fix, Reply reply, State state, long filled, Terms terms) {
        FixWriter out = Dialect.instrument(begin(fix, '8', reply), terms.symbol(), terms.buy())
                .character(Tag.ORD_STATUS, ordStatus(state, filled));
        Quantities.write(out, Tag.CUM_QTY, filled);
        return Quantities.write(out, Tag.LEAVES_QTY, state == State.WORKING ? terms.size() - filled : 0);
    }

    private static FixWriter begin(FixConnection fix, char type, Reply reply) {
        return fix.begin(type)
                .text(Tag.ORDER_ID, reply.id())
                .text(Tag.CL_ORD_ID, reply.id())
                .micros(Tag.TRANSACT_TIME, reply.atMicros());
    }

    static char ordStatus(State state, long filled) {
        return switch (state) {
            case WORKING -> filled == 0 ? '0' : '1';
            case FILLED -> '2';
            case CANCELLED -> '4';
            case REJECTED, NOT_FOUND -> '8';
        };
    }
}
