package io.crossvenue.api.fix.report;

import io.crossvenue.api.fix.request.Codes;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import io.crossvenue.wire.fix.FixWriter;
import io.crossvenue.wire.fix.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One execution report about an order that exists.
 *
 * @param terms those in force at this point of the order's life
 * @param grossMicros what the {@code filled} contracts cost or brought, before fees
 */
public record Report(
        Order order,
        ExecType type,
        String execId,
        OrdStatus status,
        String clOrdId,
        @Nullable String origClOrdId,
        Terms terms,
        long filled,
        long grossMicros,
        @Nullable Fill fill,
        @Nullable String text) {

    private static final char ABSOLUTE_COMMISSION = '3';

    /** The same on every router and in every session, and made of ids that the HTTP API shows too. */
    static String execId(Fill fill) {
        return fill.childId() + ":" + fill.execId();
    }

    public void writeTo(FixWriter out) {
        out.text(Tag.ORDER_ID, order.id()).text(Tag.CL_ORD_ID, clOrdId);
        if (origClOrdId != null) {
            out.text(Tag.ORIG_CL_ORD_ID, origClOrdId);
        }
        out.text(Tag.EXEC_ID, execId).character(Tag.EXEC_TYPE, type.code).character(Tag.ORD_STATUS, status.code);
        writeTerms(out, order.key().contract(), terms);
        if (fill != null) {
            writeTrade(out, fill);
            writeFee(out.text(Tag.SECONDARY_ORDER_ID, fill.childId()), fill);
        }
        out.number(Tag.LEAVES_QTY, status.isFinal() ? 0 : Math.max(0, terms.size() - filled))
                .number(Tag.CUM_QTY, filled)
                .text(Tag.AVG_PX, Dollars.moneyText(filled == 0 ? 0 : (grossMicros + filled / 2) / filled))
                .micros(Tag.TRANSACT_TIME, atMicros());
        if (text != null) {
            out.text(Tag.TEXT, text);
        }
    }

    private long atMicros() {
        if (fill != null) {
            return fill.atMicros();
        }
        return type == ExecType.NEW ? order.createdAtMicros() : order.updatedAtMicros();
    }

    static void writeTerms(FixWriter out, String contract, Terms terms) {
        out.text(Tag.SYMBOL, contract)
                .text(Tag.SECURITY_SUB_TYPE, terms.outcome().name())
                .character(Tag.SIDE, Codes.of(terms.side()))
                .number(Tag.ORDER_QTY, terms.size())
                .character(Tag.ORD_TYPE, Codes.LIMIT)
                .text(Tag.PRICE, Dollars.priceText(terms.limit()))
                .character(Tag.TIME_IN_FORCE, Codes.of(terms.timeInForce()));
        if (terms.expireAtMicros() != 0) {
            out.micros(Tag.EXPIRE_TIME, terms.expireAtMicros());
        }
    }

    static void writeTrade(FixWriter out, Fill fill) {
        out.number(Tag.LAST_QTY, fill.size())
                .text(Tag.LAST_PX, Dollars.priceText(fill.price()))
                .text(Tag.LAST_MKT, fill.venue());
    }

    static void writeFee(FixWriter out, Fill fill) {
        out.text(Tag.COMMISSION, Dollars.moneyText(fill.feeMicros())).character(Tag.COMM_TYPE, ABSOLUTE_COMMISSION);
    }
}
