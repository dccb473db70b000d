package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.MalformedException;
import io.crossvenue.fix.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The mass status request (35=AF) and its answer as FIX messages. A page is one execution report for each order, written
 * together, so an instance collects them for one connection.
 */
final class MassStatusCodec {
    private static final String REQUEST = "AF";
    private static final int ALL_ORDERS = 7;

    private final List<Reply.Listed> collected = new ArrayList<>();

    static void send(FixConnection fix, Request.MassStatus request) {
        FixWriter out = fix.begin(REQUEST)
                .text(Tag.MASS_STATUS_REQ_ID, request.id())
                .number(Tag.MASS_STATUS_REQ_TYPE, ALL_ORDERS)
                .micros(Tag.ENDED_SINCE, request.sinceMicros())
                .number(Tag.PAGE_CURSOR, request.cursor());
        if (request.ofFills()) {
            out.character(Tag.LIST_OF_FILLS, 'Y');
        }
        out.send();
    }

    static boolean isRequest(FixFields in) {
        return in.type() == 0 && in.text(Tag.MSG_TYPE).equals(REQUEST);
    }

    static Request.MassStatus request(FixFields in) {
        if (in.number(Tag.MASS_STATUS_REQ_TYPE) != ALL_ORDERS) {
            throw new MalformedException("only the status of all orders (585=7) is given");
        }
        return new Request.MassStatus(
                in.text(Tag.MASS_STATUS_REQ_ID),
                in.micros(Tag.ENDED_SINCE),
                in.number(Tag.PAGE_CURSOR),
                in.flag(Tag.LIST_OF_FILLS));
    }

    /** An empty page is one report that names no order. */
    static void send(FixConnection fix, Reply.MassStatus page) {
        int count = page.orders().size();
        for (int i = 0; i < Math.max(1, count); i++) {
            FixWriter out = fix.begin('8')
                    .text(Tag.MASS_STATUS_REQ_ID, page.id())
                    .number(Tag.TOT_NUM_REPORTS, count)
                    .character(Tag.EXEC_TYPE, 'I')
                    .character(Tag.EXEC_ID, '0');
            if (count > 0) {
                write(out, page.orders().get(i));
            }
            if (i >= count - 1) {
                out.character(Tag.LAST_RPT_REQUESTED, 'Y')
                        .micros(Tag.TRANSACT_TIME, page.atMicros())
                        .micros(Tag.LAST_UPDATE_TIME, page.asOfMicros())
                        .number(Tag.PAGE_CURSOR, page.nextCursor());
            }
            out.send();
        }
    }

    static FixWriter refusal(FixConnection fix, Reply.MassStatusRefused refused) {
        FixWriter out = fix.begin('j')
                .text(Tag.REF_MSG_TYPE, REQUEST)
                .text(Tag.MASS_STATUS_REQ_ID, refused.id())
                .micros(Tag.TRANSACT_TIME, refused.atMicros());
        return ReasonCodes.write(out, Tag.BUSINESS_REJECT_REASON, refused.reason());
    }

    static boolean isReply(FixFields in) {
        return (in.type() == '8' || in.type() == 'j') && in.has(Tag.MASS_STATUS_REQ_ID);
    }

    /** Passes on a refusal, or a page once it is whole. A page that lacks an order is malformed. */
    void read(FixFields in, Consumer<Reply> replies) {
        String id = in.text(Tag.MASS_STATUS_REQ_ID);
        if (in.type() == 'j') {
            replies.accept(new Reply.MassStatusRefused(
                    id, in.micros(Tag.TRANSACT_TIME), ReasonCodes.read(in, Tag.BUSINESS_REJECT_REASON)));
            return;
        }
        long count = in.number(Tag.TOT_NUM_REPORTS, 0, Dialect.ORDERS_PER_PAGE);
        if (count > 0) {
            collected.add(listed(in));
        }
        boolean last = in.flag(Tag.LAST_RPT_REQUESTED);
        if (last ? collected.size() != count : collected.size() >= count) {
            throw new MalformedException("a page of " + count + " orders does not end after that many reports");
        }
        if (last) {
            List<Reply.Listed> orders = List.copyOf(collected);
            collected.clear();
            replies.accept(new Reply.MassStatus(
                    id,
                    in.micros(Tag.TRANSACT_TIME),
                    in.micros(Tag.LAST_UPDATE_TIME),
                    orders,
                    in.number(Tag.PAGE_CURSOR)));
        }
    }

    private static void write(FixWriter out, Reply.Listed order) {
        Dialect.instrument(
                        out.text(Tag.ORDER_ID, order.id()).text(Tag.CL_ORD_ID, order.id()), order.symbol(), order.buy())
                .character(Tag.ORD_STATUS, ReplyWriter.ordStatus(order.state(), order.filled()));
        Quantities.write(out, Tag.CUM_QTY, order.filled());
        Quantities.write(out, Tag.LEAVES_QTY, order.left());
        ReasonCodes.write(out, Tag.EXEC_RESTATEMENT_REASON, order.reason());
    }

    private static Reply.Listed listed(FixFields in) {
        return new Reply.Listed(
                in.text(Tag.CL_ORD_ID),
                in.text(Tag.SYMBOL),
                Dialect.either(in, Tag.SIDE, '1', '2'),
                ReplyReader.state(in),
                ReportedFigures.filled(in),
                ReportedFigures.size(in, Tag.LEAVES_QTY),
                ReasonCodes.read(in, Tag.EXEC_RESTATEMENT_REASON));
    }
}
