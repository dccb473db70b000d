package io.crossvenue.lab.load;

import io.crossvenue.api.fix.report.Trade;
import io.crossvenue.core.order.Status;
import io.crossvenue.lab.client.Heard;
import io.crossvenue.wire.fix.FixFields;
import io.crossvenue.wire.fix.Tag;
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

    private final Map<String, Booked> open = new HashMap<>();
    private final Set<String> finished = new LinkedHashSet<>();
    private final Set<String> corrected = new HashSet<>();

    /** An order's state as the report itself gives it, or null if its CumQty is no longer the sum of its fills. */
    @Nullable
    Heard stated(FixFields report) {
        return corrected.contains(report.text(Tag.ORDER_ID)) ? null : heard(report, report.number(Tag.CUM_QTY));
    }

    /** Returns the order's state after this event, or null if the event was booked before, or is a correction. */
    @Nullable
    Heard book(FixFields report) {
        String orderId = report.text(Tag.ORDER_ID);
        if (report.has(Tag.EXEC_REF_ID)
                || (report.has(Tag.TEXT) && report.text(Tag.TEXT).equals(Trade.LATE_FILL))) {
            corrected.add(orderId);
            return null;
        }
        if (finished.contains(orderId)) {
            return report.flag(Tag.POSS_RESEND) ? null : stated(report);
        }
        Booked booked = open.computeIfAbsent(orderId, unused -> new Booked());
        if (!booked.execIds.add(report.text(Tag.EXEC_ID))) {
            return null;
        }
        booked.filled += report.has(Tag.LAST_QTY) ? report.number(Tag.LAST_QTY) : 0;
        Heard heard = heard(report, booked.filled);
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

    private static Heard heard(FixFields report, long filled) {
        Status status = switch (report.character(Tag.ORD_STATUS)) {
            case '2' -> Status.FILLED;
            case '4' -> Status.CANCELLED;
            case 'C' -> Status.EXPIRED;
            case '6' -> Status.CANCELLING;
            case '9' -> Status.PAUSED;
            default -> Status.WORKING;
        };
        String clientOrderId = report.text(report.has(Tag.ORIG_CL_ORD_ID) ? Tag.ORIG_CL_ORD_ID : Tag.CL_ORD_ID);
        return new Heard(clientOrderId, report.text(Tag.ORDER_ID), status, filled);
    }

    private static final class Booked {
        private final Set<String> execIds = new HashSet<>();
        private long filled;
    }
}
