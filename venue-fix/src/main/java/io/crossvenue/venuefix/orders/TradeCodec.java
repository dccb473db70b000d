package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.MalformedException;
import io.crossvenue.fix.Tag;
import io.crossvenue.venuefix.orders.Reply.Correction;
import io.crossvenue.venuefix.orders.Reply.Trade;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills and their corrections as FIX fields: in a report, in a status answer's group, and in a page of corrections. */
final class TradeCodec {
    private static final String REQUEST = "AD";
    private static final String ANSWER = "AQ";
    private static final char FILL = 'F';
    private static final char PRICE = 'G';
    private static final char BUST = 'H';

    private TradeCodec() {}

    /** The report's own ExecID is the correction's, if it has one, and its ExecRefID is then the fill's. */
    static FixWriter writeReport(FixWriter out, Trade trade) {
        Correction correction = trade.correction();
        out.character(Tag.EXEC_TYPE, execType(trade));
        if (correction == null) {
            out.text(Tag.EXEC_ID, trade.execId());
        } else {
            out.text(Tag.EXEC_ID, correction.id())
                    .text(Tag.EXEC_REF_ID, trade.execId())
                    .micros(Tag.CORRECTION_TIME, correction.atMicros());
        }
        out.decimal(Tag.LAST_PX, trade.price(), Dialect.PRICE_DECIMALS);
        return Quantities.write(out, Tag.LAST_QTY, trade.size())
                .decimal(Tag.COMMISSION, trade.feeMicros(), Dialect.MONEY_DECIMALS)
                .character(Tag.COMM_TYPE, '3')
                .character(Tag.LAST_LIQUIDITY_IND, trade.maker() ? '1' : '2')
                .micros(Tag.FILL_TIME, trade.atMicros());
    }

    static @Nullable Trade readReport(FixFields in) {
        char type = in.character(Tag.EXEC_TYPE);
        if (type != FILL && type != PRICE && type != BUST) {
            return null;
        }
        ReportedFigures figures = ReportedFigures.read(in, Tag.LAST_PX, Tag.LAST_QTY, Tag.COMMISSION);
        return new Trade(
                in.text(type == FILL ? Tag.EXEC_ID : Tag.EXEC_REF_ID),
                figures.price(),
                figures.size(),
                figures.feeMicros(),
                Dialect.either(in, Tag.LAST_LIQUIDITY_IND, '1', '2'),
                in.micros(in.has(Tag.FILL_TIME) ? Tag.FILL_TIME : Tag.TRANSACT_TIME),
                correction(in, type, Tag.EXEC_ID));
    }

    static void writeEntry(FixWriter out, Trade trade) {
        out.text(Tag.FILL_EXEC_ID, trade.execId()).decimal(Tag.FILL_PX, trade.price(), Dialect.PRICE_DECIMALS);
        Quantities.write(out, Tag.FILL_QTY, trade.size())
                .character(Tag.FILL_LIQUIDITY_IND, trade.maker() ? '1' : '2')
                .decimal(Tag.FILL_FEE, trade.feeMicros(), Dialect.MONEY_DECIMALS)
                .micros(Tag.FILL_TIME, trade.atMicros())
                .character(Tag.FILL_EXEC_TYPE, execType(trade));
        Correction correction = trade.correction();
        if (correction != null) {
            out.text(Tag.CORRECTION_ID, correction.id()).micros(Tag.CORRECTION_TIME, correction.atMicros());
        }
    }

    /** A venue gives the time and the type in every entry of a group, or in none. */
    static Trade readEntry(FixFields in) {
        ReportedFigures figures = ReportedFigures.read(in, Tag.FILL_PX, Tag.FILL_QTY, Tag.FILL_FEE);
        return new Trade(
                in.text(Tag.FILL_EXEC_ID),
                figures.price(),
                figures.size(),
                figures.feeMicros(),
                Dialect.either(in, Tag.FILL_LIQUIDITY_IND, '1', '2'),
                in.has(Tag.FILL_TIME) ? in.micros(Tag.FILL_TIME) : 0,
                correction(
                        in, in.has(Tag.FILL_EXEC_TYPE) ? in.character(Tag.FILL_EXEC_TYPE) : FILL, Tag.CORRECTION_ID));
    }

    static void send(FixConnection fix, Request.Corrections request) {
        fix.begin(REQUEST)
                .text(Tag.TRADE_REQUEST_ID, request.id())
                .number(Tag.TRADE_REQUEST_TYPE, 0)
                .number(Tag.PAGE_CURSOR, request.cursor())
                .send();
    }

    static boolean isRequest(FixFields in) {
        return in.type() == 0 && in.text(Tag.MSG_TYPE).equals(REQUEST);
    }

    static Request.Corrections request(FixFields in) {
        return new Request.Corrections(in.text(Tag.TRADE_REQUEST_ID), in.number(Tag.PAGE_CURSOR, 0, Long.MAX_VALUE));
    }

    static FixWriter writePage(FixConnection fix, Reply.Corrections page) {
        FixWriter out = fix.begin(ANSWER)
                .text(Tag.TRADE_REQUEST_ID, page.id())
                .micros(Tag.TRANSACT_TIME, page.atMicros())
                .number(Tag.PAGE_CURSOR, page.nextCursor())
                .number(Tag.NO_FILLS, page.trades().size());
        for (Reply.Corrected each : page.trades()) {
            writeEntry(out, each.trade());
            Quantities.write(out.text(Tag.CL_ORD_ID, each.id()), Tag.CUM_QTY, each.filled());
        }
        return out;
    }

    static boolean isPage(FixFields in) {
        return in.type() == 0 && in.text(Tag.MSG_TYPE).equals(ANSWER);
    }

    static Reply.Corrections readPage(FixFields in) {
        List<Reply.Corrected> trades = in.group(Tag.NO_FILLS, Tag.FILL_EXEC_ID).stream()
                .map(entry ->
                        new Reply.Corrected(entry.text(Tag.CL_ORD_ID), ReportedFigures.filled(entry), readEntry(entry)))
                .toList();
        return new Reply.Corrections(
                in.text(Tag.TRADE_REQUEST_ID), in.micros(Tag.TRANSACT_TIME), trades, in.number(Tag.PAGE_CURSOR));
    }

    private static char execType(Trade trade) {
        Correction correction = trade.correction();
        return correction == null ? FILL : correction.bust() ? BUST : PRICE;
    }

    private static @Nullable Correction correction(FixFields in, char type, int idTag) {
        return switch (type) {
            case FILL -> null;
            case PRICE, BUST -> new Correction(in.text(idTag), type == BUST, in.micros(Tag.CORRECTION_TIME));
            default -> throw new MalformedException("a fill's type must be F, G or H");
        };
    }
}
