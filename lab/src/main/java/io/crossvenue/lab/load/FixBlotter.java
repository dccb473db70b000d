package io.crossvenue.lab.load;

import io.crossvenue.api.fix.report.ExecutionReport;
import io.crossvenue.api.fix.report.Trade;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Status;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.Tag;
import io.crossvenue.lab.client.OrderUpdate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one FIX trader has booked, over all of its connections. Like an order management system it books each ExecID
 * once, and adds up LastQty instead of trusting CumQty, so the audit fails if a fill is never reported, or is reported
 * under two ids.
 */
final class FixBlotter {
    private static final int FINISHED_REMEMBERED = 256;
    private static final int HUNDREDTHS = 2;
    private static final int MICROS = 6;

    private final Map<String, Booked> open = new HashMap<>();
    private final Set<String> finished = new LinkedHashSet<>();
    private final Map<String, OrderUpdate.Corrected> corrected = new HashMap<>();
    private final Set<String> correctionIds = new HashSet<>();

    /** An order's state as the report itself gives it, or null if its CumQty is no longer the sum of its fills. */
    @Nullable
    OrderUpdate stated(FixFields report) {
        return corrected.containsKey(report.text(Tag.ORDER_ID))
                ? null
                : heard(report, report.decimal(Tag.CUM_QTY, HUNDREDTHS), byAverage(report));
    }

    /** Returns the order's state after this event, or null if the event was booked before. */
    @Nullable
    OrderUpdate book(FixFields report) {
        String orderId = report.text(Tag.ORDER_ID);
        if (report.text(Tag.EXEC_ID).startsWith(orderId + ":" + ExecutionReport.RESIZED)) {
            return null; // The correction before it has said all that is booked here.
        }
        if (report.has(Tag.EXEC_REF_ID)
                || (report.has(Tag.TEXT) && report.text(Tag.TEXT).equals(Trade.LATE_FILL))) {
            return correctionIds.add(report.text(Tag.EXEC_ID)) ? correct(orderId, report) : null;
        }
        if (finished.contains(orderId)) {
            return report.flag(Tag.POSS_RESEND) ? null : stated(report);
        }
        Booked booked = open.computeIfAbsent(orderId, unused -> new Booked());
        if (!booked.execIds.add(report.text(Tag.EXEC_ID))) {
            return null;
        }
        booked.paused = isPaused(report, booked.paused);
        if (report.has(Tag.LAST_QTY)) {
            booked.filled += report.decimal(Tag.LAST_QTY, HUNDREDTHS);
            booked.value +=
                    Sizes.totalMicros(report.decimal(Tag.LAST_PX, MICROS), report.decimal(Tag.LAST_QTY, HUNDREDTHS));
            booked.fees += report.decimal(Tag.COMMISSION, MICROS);
        }
        OrderUpdate heard = heard(report, booked.filled, new OrderUpdate.Money(booked.value, booked.fees));
        if (heard.status().isFinal()) {
            open.remove(orderId);
            finished.add(orderId);
        }
        return heard;
    }

    /** Call it when a caught-up line's cursor has moved on. Until then a reconnection may resend any order's events. */
    void forgetOldOrders() {
        while (finished.size() > FINISHED_REMEMBERED) {
            finished.remove(finished.iterator().next());
        }
    }

    /** Pending Cancel outranks Suspended in OrdStatus, so then only ExecType tells of a pause and of its end. */
    private static boolean isPaused(FixFields report, boolean before) {
        char type = report.character(Tag.EXEC_TYPE);
        char status = report.character(Tag.ORD_STATUS);
        return status == '9' || (status == '6' && (type == '9' || (before && type != 'D')));
    }

    /** CumQty is net of corrections, and the record's filled size is not. */
    private OrderUpdate correct(String orderId, FixFields report) {
        long change = switch (report.character(Tag.EXEC_TYPE)) {
            case 'H' -> -report.decimal(Tag.LAST_QTY, HUNDREDTHS);
            case 'F' -> report.decimal(Tag.LAST_QTY, HUNDREDTHS);
            default -> 0;
        };
        OrderUpdate.Corrected now =
                corrected.getOrDefault(orderId, OrderUpdate.Corrected.NOTHING).plus(report.text(Tag.EXEC_ID), change);
        corrected.put(orderId, now);
        return heard(report, report.decimal(Tag.CUM_QTY, HUNDREDTHS) - now.sizeChange(), OrderUpdate.Money.UNKNOWN);
    }

    /** Net of corrections. No field gives an order's fees. */
    private static OrderUpdate.Money byAverage(FixFields report) {
        return new OrderUpdate.Money(
                Sizes.totalMicros(report.decimal(Tag.AVG_PX, MICROS), report.decimal(Tag.CUM_QTY, HUNDREDTHS)), null);
    }

    private OrderUpdate heard(FixFields report, long filled, OrderUpdate.Money paid) {
        Booked booked = open.get(report.text(Tag.ORDER_ID));
        boolean paused = booked != null && booked.paused;
        Status status = switch (report.character(Tag.ORD_STATUS)) {
            case '2' -> Status.FILLED;
            case '4' -> Status.CANCELLED;
            case 'C' -> Status.EXPIRED;
            case '6' -> paused ? Status.PAUSED : Status.CANCELLING;
            case '9' -> Status.PAUSED;
            default -> Status.WORKING;
        };
        String clientOrderId = report.text(report.has(Tag.ORIG_CL_ORD_ID) ? Tag.ORIG_CL_ORD_ID : Tag.CL_ORD_ID);
        String orderId = report.text(Tag.ORDER_ID);
        OrderUpdate.Corrected beside = corrected.getOrDefault(orderId, OrderUpdate.Corrected.NOTHING);
        boolean byHand = report.has(Tag.TEXT) && report.text(Tag.TEXT).endsWith(Child.BY_HAND);
        OrderUpdate.Money traded = beside.corrections() == 0 ? paid : byAverage(report);
        return new OrderUpdate(
                clientOrderId,
                orderId,
                status,
                filled,
                byHand ? beside.settledByHand() : beside,
                paid,
                traded,
                report.text(Tag.EXEC_ID).endsWith(":triggered"));
    }

    private static final class Booked {
        private final Set<String> execIds = new HashSet<>();
        private long filled;
        private long value;
        private long fees;
        private boolean paused;
    }
}
