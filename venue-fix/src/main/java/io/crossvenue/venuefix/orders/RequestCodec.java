package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.MalformedException;
import io.crossvenue.fix.Tag;

/** Requests as FIX messages. */
public final class RequestCodec {
    private static final char LIMIT = '2';
    private static final char IMMEDIATE = '3';
    private static final char UNTIL_CANCELLED = '1';
    private static final char UNTIL_DATE = '6';
    private static final char PARTICIPATE_DONT_INITIATE = '6';

    private RequestCodec() {}

    public static void send(FixConnection fix, Request request, long nowMicros) {
        if (request instanceof Request.NewOrder order) {
            FixWriter out = Dialect.instrument(
                            fix.begin('D').text(Tag.CL_ORD_ID, order.id()), order.symbol(), order.buy())
                    .micros(Tag.TRANSACT_TIME, nowMicros);
            Quantities.write(out, Tag.ORDER_QTY, order.size())
                    .character(Tag.ORD_TYPE, LIMIT)
                    .decimal(Tag.PRICE, order.price(), Dialect.PRICE_DECIMALS)
                    .character(
                            Tag.TIME_IN_FORCE,
                            order.immediate() ? IMMEDIATE : order.expireMicros() == 0 ? UNTIL_CANCELLED : UNTIL_DATE);
            if (order.expireMicros() != 0) {
                out.micros(Tag.EXPIRE_TIME, order.expireMicros());
            }
            if (!order.account().isEmpty()) {
                out.text(Tag.ACCOUNT, order.account());
            }
            if (order.postOnly()) {
                out.character(Tag.EXEC_INST, PARTICIPATE_DONT_INITIATE);
            }
            if (order.lastEntryMicros() != 0) {
                out.micros(Tag.VALID_UNTIL_TIME, order.lastEntryMicros());
            }
            out.send();
        } else if (request instanceof Request.Cancel cancel) {
            FixWriter out = fix.begin('F').text(Tag.ORIG_CL_ORD_ID, cancel.id()).text(Tag.CL_ORD_ID, cancel.id());
            Dialect.instrument(out, cancel.symbol(), cancel.buy())
                    .micros(Tag.TRANSACT_TIME, nowMicros)
                    .send();
        } else if (request instanceof Request.Reduce reduce) {
            FixWriter out = fix.begin('G').text(Tag.ORIG_CL_ORD_ID, reduce.id()).text(Tag.CL_ORD_ID, reduce.id());
            Dialect.instrument(out, reduce.symbol(), reduce.buy()).micros(Tag.TRANSACT_TIME, nowMicros);
            Quantities.write(out, Tag.ORDER_QTY, reduce.size()).send();
        } else if (request instanceof Request.Query query) {
            FixWriter out =
                    fix.begin('H').text(Tag.CL_ORD_ID, query.id()).number(Tag.ORD_STATUS_REQ_ID, query.queryId());
            if (query.afterSize() != 0) {
                Quantities.write(out, Tag.PAGE_CURSOR, query.afterSize());
            }
            Dialect.instrument(out, query.symbol(), query.buy()).send();
        } else if (request instanceof Request.MassStatus list) {
            MassStatusCodec.send(fix, list);
        } else if (request instanceof Request.Corrections list) {
            TradeCodec.send(fix, list);
        }
    }

    /** Throws {@link MalformedException} for anything else. */
    public static Request read(FixFields in) {
        if (MassStatusCodec.isRequest(in)) {
            return MassStatusCodec.request(in);
        }
        if (TradeCodec.isRequest(in)) {
            return TradeCodec.request(in);
        }
        return switch (in.type()) {
            case 'D' -> order(in);
            case 'F' -> new Request.Cancel(in.text(Tag.ORIG_CL_ORD_ID), in.text(Tag.SYMBOL), buy(in));
            case 'G' ->
                new Request.Reduce(
                        in.text(Tag.ORIG_CL_ORD_ID), in.text(Tag.SYMBOL), buy(in), Quantities.read(in, Tag.ORDER_QTY));
            case 'H' ->
                new Request.Query(
                        in.text(Tag.CL_ORD_ID),
                        in.text(Tag.SYMBOL),
                        buy(in),
                        in.number(Tag.ORD_STATUS_REQ_ID),
                        in.has(Tag.PAGE_CURSOR) ? Quantities.read(in, Tag.PAGE_CURSOR) : 0);
            default -> throw new MalformedException("MsgType " + in.text(Tag.MSG_TYPE) + " is not a request");
        };
    }

    private static Request.NewOrder order(FixFields in) {
        if (in.character(Tag.ORD_TYPE) != LIMIT) {
            throw new MalformedException("only limit orders (40=2) are taken");
        }
        boolean expires = in.character(Tag.TIME_IN_FORCE) == UNTIL_DATE;
        return new Request.NewOrder(
                in.text(Tag.CL_ORD_ID),
                in.text(Tag.SYMBOL),
                buy(in),
                Dialect.price(in, Tag.PRICE),
                Quantities.read(in, Tag.ORDER_QTY),
                !expires && Dialect.either(in, Tag.TIME_IN_FORCE, IMMEDIATE, UNTIL_CANCELLED),
                in.has(Tag.VALID_UNTIL_TIME) ? in.micros(Tag.VALID_UNTIL_TIME) : 0,
                in.has(Tag.EXEC_INST) && in.character(Tag.EXEC_INST) == PARTICIPATE_DONT_INITIATE,
                expires || (in.character(Tag.TIME_IN_FORCE) == IMMEDIATE && in.has(Tag.EXPIRE_TIME))
                        ? in.micros(Tag.EXPIRE_TIME)
                        : 0,
                in.has(Tag.ACCOUNT) ? in.text(Tag.ACCOUNT) : "");
    }

    private static boolean buy(FixFields in) {
        return Dialect.either(in, Tag.SIDE, '1', '2');
    }
}
