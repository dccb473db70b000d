package io.crossvenue.api.fix.report;

import io.crossvenue.api.fix.request.Codes;
import io.crossvenue.api.fix.request.Instructions;
import io.crossvenue.api.fix.session.ReturnAddress;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One execution report about an order that exists.
 *
 * @param terms those in force at this point of the order's life, with OrderQty as corrections have left it
 * @param filled net of busts, which are not routed again and so do not add to {@code leaves}
 * @param grossMicros what the {@code filled} contracts cost or brought, before fees
 * @param restatementReason sent only with a restatement
 */
public record ExecutionReport(
        Order order,
        ExecType type,
        String execId,
        long atMicros,
        OrdStatus status,
        String clOrdId,
        @Nullable String origClOrdId,
        Terms terms,
        long filled,
        long leaves,
        long grossMicros,
        @Nullable Trade trade,
        @Nullable String text,
        int restatementReason) {
    /** Follows the order's id in the ExecID of a report that only restates OrderQty. */
    public static final String RESIZED = "resized:";

    // ExecRestatementReasons.
    static final int PARTIAL_DECLINE = 5;
    static final int OTHER_REASON = 99;

    private static final char PROPRIETARY = 'D';
    private static final int ORDER_ORIGINATION_TRADER = 11;

    ExecutionReport withReason(int reason) {
        return new ExecutionReport(
                order,
                type,
                execId,
                atMicros,
                status,
                clOrdId,
                origClOrdId,
                terms,
                filled,
                leaves,
                grossMicros,
                trade,
                text,
                reason);
    }

    public void writeTo(FixWriter out) {
        writeBody(ReturnAddress.of(terms).writeTo(out));
    }

    /** For a drop copy: it names the trader, and has none of the routing fields of that trader's own engine. */
    void writeCopyTo(FixWriter out) {
        writeBody(out);
        out.number(Tag.NO_PARTY_IDS, 1)
                .text(Tag.PARTY_ID, order.key().trader())
                .character(Tag.PARTY_ID_SOURCE, PROPRIETARY)
                .number(Tag.PARTY_ROLE, ORDER_ORIGINATION_TRADER);
    }

    void writeBody(FixWriter out) {
        out.text(Tag.ORDER_ID, order.id()).text(Tag.CL_ORD_ID, clOrdId);
        if (origClOrdId != null) {
            out.text(Tag.ORIG_CL_ORD_ID, origClOrdId);
        }
        out.text(Tag.EXEC_ID, execId).character(Tag.EXEC_TYPE, type.code).character(Tag.ORD_STATUS, status.code);
        if (type == ExecType.RESTATED) {
            out.number(Tag.EXEC_RESTATEMENT_REASON, restatementReason);
        }
        writeTerms(out, order.key().contract(), terms);
        if (trade != null) {
            Trade corrected = trade.corrected();
            if (corrected != null) {
                out.text(Tag.EXEC_REF_ID, corrected.execId());
            }
            trade.writeFee(trade.writeFigures(out)
                    .text(Tag.SECONDARY_ORDER_ID, trade.figures().childId()));
        }
        out.text(Tag.LEAVES_QTY, Sizes.text(leaves))
                .text(Tag.CUM_QTY, Sizes.text(filled))
                .text(Tag.AVG_PX, Dollars.moneyText(filled == 0 ? 0 : Sizes.eachMicros(grossMicros, filled)))
                .micros(Tag.TRANSACT_TIME, atMicros);
        if (text != null) {
            out.text(Tag.TEXT, text);
        }
    }

    static void writeTerms(FixWriter out, String contract, Terms terms) {
        out.text(Tag.SYMBOL, contract)
                .text(Tag.SECURITY_SUB_TYPE, terms.outcome().name())
                .character(Tag.SIDE, Codes.of(terms.side()))
                .text(Tag.ORDER_QTY, Sizes.text(terms.size()))
                .character(Tag.ORD_TYPE, Codes.orderType(terms))
                .text(Tag.PRICE, Dollars.priceText(terms.limit()))
                .character(Tag.TIME_IN_FORCE, Codes.of(terms.timeInForce()));
        if (terms.inDollars()) {
            out.text(Tag.CASH_ORDER_QTY, Dollars.moneyText(terms.amountMicros()));
        }
        if (terms.expireAtMicros() != 0) {
            out.micros(Tag.EXPIRE_TIME, terms.expireAtMicros());
        }
        writeAccount(out, terms.options().account());
        if (terms.options().reduceOnly()) {
            out.text(Tag.POSITION_EFFECT, Instructions.CLOSE);
        }
        if (terms.options().postOnly()) {
            out.text(Tag.EXEC_INST, Instructions.POST_ONLY);
        }
        ExtraTerms extra = terms.options().extra();
        writeStopAndDisplay(out, extra);
        if (extra.sliceMillis() != 0) {
            // A stock engine rejects a report that has a user-defined tag.
            out.text(Tag.TARGET_STRATEGY_PARAMETERS, "SliceMs " + extra.sliceMillis());
        }
    }

    public static void writeStopAndDisplay(FixWriter out, ExtraTerms extra) {
        if (extra.stopPrice() != 0) {
            out.text(Tag.STOP_PX, Dollars.priceText(extra.stopPrice()));
        }
        if (extra.displaySize() != 0) {
            out.text(Tag.MAX_FLOOR, Sizes.text(extra.displaySize()));
        }
    }

    static FixWriter writeAccount(FixWriter out, @Nullable String account) {
        return account == null || account.isEmpty() ? out : out.text(Tag.ACCOUNT, account);
    }
}
