package io.crossvenue.api.fix.report;

import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.TimeUnit;

/** The answers to one RequestForPositions: an acknowledgement, and then a PositionReport for each contract. */
public record PositionReports(MessageSink sink, Origin request, String holder, long atMicros) {
    private static final int ACCOUNT_TYPE = 581;
    private static final int NO_POSITIONS = 702;
    private static final int POS_TYPE = 703;
    private static final int LONG_QTY = 704;
    private static final int SHORT_QTY = 705;
    private static final int POS_AMT_TYPE = 707;
    private static final int POS_AMT = 708;
    private static final int CLEARING_BUSINESS_DATE = 715;
    private static final int POS_MAINT_RPT_ID = 721;
    private static final int TOTAL_NUM_POS_REPORTS = 727;
    private static final int POS_REQ_RESULT = 728;
    private static final int POS_REQ_STATUS = 729;
    private static final int SETTL_PRICE = 730;
    private static final int SETTL_PRICE_TYPE = 731;
    private static final int PRIOR_SETTL_PRICE = 734;
    private static final int NO_POS_AMT = 753;

    private static final int CUSTOMER = 1;
    private static final int HOUSE_TRADER = 3;
    private static final int THEORETICAL = 2;
    private static final int VALID = 0;
    private static final int NONE_FOUND = 2;
    private static final int OTHER = 99;
    private static final int COMPLETED = 0;
    private static final int REJECTED = 2;
    private static final int SIZE_DECIMALS = 2;
    private static final int MONEY_DECIMALS = 6;

    public void accepted(int reports) {
        sink.send(
                "AO",
                out -> begin(out, "", reports == 0 ? NONE_FOUND : VALID)
                        .number(POS_REQ_STATUS, COMPLETED)
                        .number(TOTAL_NUM_POS_REPORTS, reports));
    }

    public void rejected(String why) {
        sink.send(
                "AO",
                out -> begin(out, "", OTHER).number(POS_REQ_STATUS, REJECTED).text(Tag.TEXT, why));
    }

    /** FIX requires both settlement prices. The first is the mark, or 0 with none, and the router has no second. */
    public void report(Valuation position, int reports) {
        sink.send("AP", out -> {
            begin(out, "-" + position.name(), VALID)
                    .number(TOTAL_NUM_POS_REPORTS, reports)
                    .text(
                            CLEARING_BUSINESS_DATE,
                            DateTimeFormatter.BASIC_ISO_DATE.format(
                                    LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(atMicros))))
                    .text(Tag.SYMBOL, position.name())
                    .decimal(SETTL_PRICE, Math.max(0, position.markMicros()), MONEY_DECIMALS)
                    .number(SETTL_PRICE_TYPE, THEORETICAL)
                    .number(PRIOR_SETTL_PRICE, 0)
                    .number(NO_POSITIONS, 1)
                    .text(POS_TYPE, "TOT")
                    .decimal(LONG_QTY, Math.max(0, position.size()), SIZE_DECIMALS)
                    .decimal(SHORT_QTY, Math.max(0, -position.size()), SIZE_DECIMALS)
                    .number(NO_POS_AMT, position.valued() > 0 ? 2 : 1)
                    .text(POS_AMT_TYPE, "CASH")
                    .decimal(POS_AMT, position.cashMicros(), MONEY_DECIMALS);
            if (position.valued() > 0) {
                out.text(POS_AMT_TYPE, "FMTM").decimal(POS_AMT, position.unrealizedMicros(), MONEY_DECIMALS);
            }
        });
    }

    private FixWriter begin(FixWriter out, String idSuffix, int result) {
        return request.address()
                .writeTo(out)
                .text(POS_MAINT_RPT_ID, atMicros + "-" + request.sequence() + idSuffix)
                .text(ApplicationRequest.PositionList.POS_REQ_ID, request.id())
                .number(POS_REQ_RESULT, result)
                .text(Tag.ACCOUNT, Holders.isCustomer(holder) ? Holders.account(holder) : holder)
                .number(ACCOUNT_TYPE, Holders.isCustomer(holder) ? CUSTOMER : HOUSE_TRADER);
    }
}
