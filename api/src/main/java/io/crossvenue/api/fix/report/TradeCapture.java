package io.crossvenue.api.fix.report;

import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.Codes;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.TimeUnit;

/** The answers to one TradeCaptureReportRequest: a report for each fill and correction, between two acknowledgements. */
public record TradeCapture(MessageSink sink, ApplicationRequest.Trades request) {
    private static final int ACCEPTED = 0;
    private static final int COMPLETED = 1;
    private static final int REJECTED = 2;
    private static final int SUCCESSFUL = 0;
    private static final int UNKNOWN_INSTRUMENT = 1;
    private static final int OTHER = 99;
    private static final int CANCEL = 1;
    private static final int REPLACE = 2;

    public void accepted() {
        sink.send("AQ", out -> acknowledge(out, SUCCESSFUL, ACCEPTED));
    }

    public void completed(int reports) {
        sink.send("AQ", out -> acknowledge(out, SUCCESSFUL, COMPLETED).number(Tag.TOT_NUM_TRADE_REPORTS, reports));
    }

    public void rejected(String why) {
        sink.send("AQ", out -> acknowledge(out, OTHER, REJECTED).text(Tag.TEXT, why));
    }

    public void unknownSymbol(String why) {
        sink.send("AQ", out -> acknowledge(out, UNKNOWN_INSTRUMENT, REJECTED).text(Tag.TEXT, why));
    }

    public void report(Order order, Trade trade, boolean last) {
        Fill fill = trade.figures();
        Trade corrected = trade.corrected();
        sink.send("AE", out -> {
            LocalDate day = LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(fill.tradedAtMicros()));
            request.origin()
                    .address()
                    .writeTo(out)
                    .text(Tag.TRADE_REPORT_ID, trade.execId())
                    .text(Tag.TRADE_REQUEST_ID, request.origin().id())
                    .character(Tag.EXEC_TYPE, trade.type().code)
                    .character(Tag.LAST_RPT_REQUESTED, last ? 'Y' : 'N')
                    .text(Tag.EXEC_ID, trade.execId())
                    .character(Tag.PREVIOUSLY_REPORTED, 'Y')
                    .text(Tag.SYMBOL, order.key().contract())
                    .text(Tag.SECURITY_SUB_TYPE, order.terms().outcome().name())
                    .text(Tag.TRADE_DATE, DateTimeFormatter.BASIC_ISO_DATE.format(day))
                    .micros(Tag.TRANSACT_TIME, fill.tradedAtMicros());
            if (corrected != null) {
                out.number(Tag.TRADE_REPORT_TRANS_TYPE, trade.type() == ExecType.TRADE_CANCEL ? CANCEL : REPLACE)
                        .text(Tag.TRADE_REPORT_REF_ID, corrected.execId());
            }
            trade.writeFigures(out);
            // Inside a group, fields must come in the dictionary's order.
            out.number(Tag.NO_SIDES, 1)
                    .character(Tag.SIDE, Codes.of(order.terms().side()))
                    .text(Tag.ORDER_ID, order.id())
                    .text(Tag.SECONDARY_ORDER_ID, fill.childId())
                    .text(Tag.CL_ORD_ID, order.key().clientOrderId());
            trade.writeFee(
                    ExecutionReport.writeAccount(out, order.terms().options().account()));
        });
    }

    private FixWriter acknowledge(FixWriter out, int result, int status) {
        return request.origin()
                .address()
                .writeTo(out)
                .text(Tag.TRADE_REQUEST_ID, request.origin().id())
                .number(Tag.TRADE_REQUEST_TYPE, request.type())
                .number(Tag.TRADE_REQUEST_RESULT, result)
                .number(Tag.TRADE_REQUEST_STATUS, status);
    }
}
