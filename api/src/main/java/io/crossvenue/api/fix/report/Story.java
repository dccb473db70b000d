package io.crossvenue.api.fix.report;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How much of one order's life a session has told. The cluster gives states, in any order and with gaps; FIX wants
 * events. This turns each newer state into the reports that lead to it.
 */
public final class Story {
    private Order order;
    private Terms terms;
    private int fills;
    private long filled;
    private long grossMicros;
    /** How many amendments have been told as pending or better, and how many of those as done. */
    private int requested;

    private int replaced;
    private boolean paused;
    private boolean cancelling;
    private boolean ended;

    Story(Order order) {
        this.order = order;
        this.terms = order.submitted();
    }

    public Order order() {
        return order;
    }

    /**
     * The reports up to the first state seen.
     *
     * @param known whether the trader has had this version of the order in an earlier session
     * @param cancelId the ClOrdID of a cancel that awaits its answer
     */
    List<Report> begin(LongPredicate known, @Nullable String cancelId) {
        while (fills < order.fills().size()
                && known.test(order.fills().get(fills).version())) {
            countNextFill();
        }
        List<Report> reports = new ArrayList<>();
        if (fills == 0) {
            reports.add(event(ExecType.NEW, "new", clOrdId(0), null, null));
        }
        catchUp(reports, cancelId);
        return known.test(order.version()) ? List.of() : reports;
    }

    /** The reports from the last state seen to this newer one. */
    List<Report> advance(Order newer, @Nullable String cancelId) {
        List<Report> reports = new ArrayList<>();
        order = newer;
        catchUp(reports, cancelId);
        return reports;
    }

    /** Where the order stands. FIX gives such a report the ExecID 0. */
    Report status() {
        return report(ExecType.STATUS, "0", clOrdId(replaced), null, null, cause());
    }

    Report pendingCancel(String cancelId) {
        cancelling = true;
        return event(ExecType.PENDING_CANCEL, "cancelling:" + cancelId, cancelId, clOrdId(replaced), null);
    }

    String clOrdId() {
        return clOrdId(replaced);
    }

    OrdStatus ordStatus() {
        if (ended) {
            return switch (order.status()) {
                case FILLED -> OrdStatus.FILLED;
                case EXPIRED -> OrdStatus.EXPIRED;
                case CANCELLED, WORKING, PAUSED, CANCELLING -> OrdStatus.CANCELLED;
            };
        }
        if (cancelling) {
            return OrdStatus.PENDING_CANCEL;
        }
        if (requested > replaced) {
            return OrdStatus.PENDING_REPLACE;
        }
        if (paused) {
            return OrdStatus.SUSPENDED;
        }
        return filled > 0 ? OrdStatus.PARTIALLY_FILLED : OrdStatus.NEW;
    }

    private void catchUp(List<Report> reports, @Nullable String cancelId) {
        int effective = effectiveAmendments();
        // No fill may seem to break the terms that it is reported under, so wider terms go first and tighter ones last.
        Terms now = order.terms();
        if (now.size() > terms.size() || now.side().cost(now.limit() - terms.limit()) > 0) {
            tellReplaced(reports, effective);
        }
        while (fills < order.fills().size()) {
            Fill fill = countNextFill();
            endIfFilled(effective);
            reports.add(report(ExecType.TRADE, Report.execId(fill), clOrdId(replaced), null, fill, null));
        }
        tellReplaced(reports, effective);
        if (!order.isFinal()) {
            tellOpen(reports);
        } else if (!ended) {
            tellEnd(reports, cancelId);
        }
    }

    private Fill countNextFill() {
        Fill fill = order.fills().get(fills++);
        filled += fill.size();
        grossMicros += fill.price() * Dollars.MICROS_PER_PRICE_UNIT * fill.size();
        return fill;
    }

    private int effectiveAmendments() {
        List<Amendment> all = order.amendments();
        if (order.amending() == null) {
            return all.size();
        }
        // Several may be waiting, so look for the one that led to the terms in force.
        int effective = replaced;
        Terms after = terms;
        for (int i = replaced; i < all.size() - 1; i++) {
            after = all.get(i).applyTo(after);
            effective = after.equals(order.terms()) ? i + 1 : effective;
        }
        return effective;
    }

    private void tellReplaced(List<Report> reports, int effective) {
        while (replaced < effective) {
            Amendment amendment = order.amendments().get(replaced++);
            // Fills that beat a smaller size stand, so what is in force can be more than was asked for.
            Terms asked = amendment.applyTo(terms);
            terms = replaced == effective ? order.terms() : asked.with(Math.max(asked.size(), filled), asked.limit());
            requested = Math.max(requested, replaced);
            endIfFilled(effective);
            reports.add(
                    event(ExecType.REPLACED, "replaced:" + replaced, clOrdId(replaced), clOrdId(replaced - 1), null));
        }
    }

    private void endIfFilled(int effective) {
        ended = order.status() == Status.FILLED && fills == order.fills().size() && replaced == effective;
    }

    private void tellOpen(List<Report> reports) {
        while (requested < order.amendments().size()) {
            requested++;
            reports.add(event(
                    ExecType.PENDING_REPLACE, "replacing:" + requested, clOrdId(requested), clOrdId(replaced), null));
        }
        cancelling |= order.stop() == Stop.TRADER;
        if (paused != (order.status() == Status.PAUSED)) {
            paused = !paused;
            ExecType type = paused ? ExecType.SUSPENDED : ExecType.RESTATED;
            reports.add(event(type, "v" + order.version(), clOrdId(replaced), null, paused ? cause() : "resumed"));
        }
    }

    private void tellEnd(List<Report> reports, @Nullable String cancelId) {
        ended = true;
        if (order.status() == Status.CANCELLED && cancelId != null) {
            reports.add(event(ExecType.CANCELLED, "end", cancelId, clOrdId(replaced), cause()));
            return;
        }
        ExecType type = switch (ordStatus()) {
            case CANCELLED -> ExecType.CANCELLED;
            case EXPIRED -> ExecType.EXPIRED;
            // Its last fill was told while a venue still had to confirm that nothing more could come.
            default -> ExecType.RESTATED;
        };
        reports.add(event(type, "end", clOrdId(replaced), null, cause()));
    }

    private @Nullable String cause() {
        if (order.status() == Status.PAUSED) {
            return order.unanswered()
                    ? "paused: a venue has not said what became of a child order"
                    : "paused until an operator resumes it";
        }
        if (order.stop() == null || order.status() == Status.FILLED) {
            return null;
        }
        return switch (order.stop()) {
            case TRADER -> "cancelled on request";
            case NO_LIQUIDITY -> "no more size within the limit";
            case NO_VENUE -> "no venue could be reached";
            case CHILD_CAP -> "reached the cap on child orders";
            case KILL_SWITCH -> "kill switch";
            case EXPIRY -> "reached its ExpireTime";
            case CONTRACT_CLOSED -> "the contract has closed";
        };
    }

    /** The order's ClOrdID after this many amendments. */
    private String clOrdId(int amendments) {
        return amendments == 0
                ? order.key().clientOrderId()
                : order.amendments().get(amendments - 1).id();
    }

    private Report event(ExecType type, String name, String id, @Nullable String origId, @Nullable String text) {
        return report(type, order.id() + ":" + name, id, origId, null, text);
    }

    private Report report(
            ExecType type,
            String execId,
            String id,
            @Nullable String origId,
            @Nullable Fill fill,
            @Nullable String text) {
        return new Report(order, type, execId, ordStatus(), id, origId, terms, filled, grossMicros, fill, text);
    }
}
