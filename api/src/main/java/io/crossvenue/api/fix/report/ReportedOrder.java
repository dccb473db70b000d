package io.crossvenue.api.fix.report;

import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How much of one order's life a session has told. The cluster gives states, in any order and with gaps; FIX wants
 * events. This turns each newer state into the reports that lead to it.
 */
public final class ReportedOrder {
    private Order order;
    private Terms terms;
    private int fills;
    private int corrections;
    /** All that has traded, busted or not. */
    private long filled;

    private long busted;
    private long grossMicros;
    /** How many amendments have been told as pending or better, and how many of those as done. */
    private int requested;

    private int replaced;
    /** Why it is paused, as last told; null if it is not. */
    private @Nullable String paused;

    private boolean cancelling;
    private boolean ended;

    ReportedOrder(Order order) {
        this.order = order;
        this.terms = order.submitted();
    }

    /** Whether the later terms allow a fill that the earlier do not. */
    public static boolean widens(Terms earlier, Terms later) {
        return later.size() > earlier.size() || later.side().cost(later.limit() - earlier.limit()) > 0;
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
    List<ExecutionReport> begin(LongPredicate known, @Nullable String cancelId) {
        while (fills < order.fills().size()
                && known.test(order.fills().get(fills).version())) {
            countNextFill();
        }
        for (Trade correction : Trade.correctionsOf(order)) {
            if (known.test(correction.figures().version())) {
                count(correction);
                corrections++;
            }
        }
        List<ExecutionReport> reports = new ArrayList<>();
        if (order.isFinal() && known.test(order.ended().version())) {
            // Only corrections can be news.
            tellReplaced(new ArrayList<>(), order.amendments().size());
            ended = true;
        } else if (fills == 0) {
            reports.add(event(ExecType.NEW, "new", clOrdId(0), null, null));
        }
        catchUp(reports, cancelId);
        return known.test(order.version()) ? List.of() : reports;
    }

    /** The reports from the last state seen to this newer one. */
    List<ExecutionReport> advance(Order newer, @Nullable String cancelId) {
        List<ExecutionReport> reports = new ArrayList<>();
        order = newer;
        catchUp(reports, cancelId);
        return reports;
    }

    /** Where the order stands. FIX gives such a report the ExecID 0. */
    ExecutionReport status() {
        return report(ExecType.STATUS, "0", clOrdId(replaced), null, null, cause());
    }

    /** Refuses another order with one of this order's ClOrdIDs, and says where this one stands. */
    ExecutionReport duplicate(String execId, String clOrdId) {
        String text = "duplicate: ClOrdID(11) already names order " + order.id() + ", which is unchanged";
        return report(ExecType.REJECTED, execId, clOrdId, null, null, text);
    }

    ExecutionReport pendingCancel(String cancelId) {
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
        if (paused != null) {
            return OrdStatus.SUSPENDED;
        }
        return filled > 0 ? OrdStatus.PARTIALLY_FILLED : OrdStatus.NEW;
    }

    private void catchUp(List<ExecutionReport> reports, @Nullable String cancelId) {
        int effective = effectiveAmendments();
        // No fill may seem to break the terms that it is reported under, so wider terms go first and tighter ones last.
        if (widens(terms, order.terms())) {
            tellReplaced(reports, effective);
        }
        while (fills < order.fills().size()) {
            Trade fill = countNextFill();
            endIfFilled(effective);
            reports.add(report(fill, null));
        }
        tellReplaced(reports, effective);
        if (!order.isFinal()) {
            tellOpen(reports);
        } else if (!ended) {
            tellEnd(reports, cancelId);
        }
        List<Trade> all = Trade.correctionsOf(order);
        while (corrections < all.size()) {
            Trade correction = count(all.get(corrections++));
            reports.add(report(correction, correction.type() == ExecType.TRADE ? Trade.LATE_FILL : null));
        }
    }

    private Trade countNextFill() {
        return count(Trade.of(order.fills().get(fills++)));
    }

    private Trade count(Trade trade) {
        if (trade.type() == ExecType.TRADE) {
            filled += trade.sizeChange();
        } else {
            busted -= trade.sizeChange();
        }
        grossMicros += trade.grossChangeMicros();
        return trade;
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

    private void tellReplaced(List<ExecutionReport> reports, int effective) {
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
        ended |= order.status() == Status.FILLED && fills == order.fills().size() && replaced == effective;
    }

    private void tellOpen(List<ExecutionReport> reports) {
        while (requested < order.amendments().size()) {
            requested++;
            reports.add(event(
                    ExecType.PENDING_REPLACE, "replacing:" + requested, clOrdId(requested), clOrdId(replaced), null));
        }
        cancelling |= order.stop() == Stop.TRADER || order.stop() == Stop.OPERATOR;
        String why = order.status() == Status.PAUSED ? cause() : null;
        if (!Objects.equals(paused, why)) {
            paused = why;
            ExecType type = why != null ? ExecType.SUSPENDED : ExecType.RESTATED;
            reports.add(event(type, "v" + order.version(), clOrdId(replaced), null, why != null ? why : "resumed"));
        }
    }

    private void tellEnd(List<ExecutionReport> reports, @Nullable String cancelId) {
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
        Hold hold = order.hold();
        if (hold != null) {
            return "held: " + words(hold);
        } else if (order.status() == Status.PAUSED && order.unanswered()) {
            return "paused: a venue has not said what became of a child order";
        } else if (order.status() == Status.PAUSED) {
            return "paused until an operator resumes it";
        }
        if (order.stop() == null || order.status() == Status.FILLED) {
            return null;
        }
        return switch (order.stop()) {
            case TRADER -> "cancelled on request";
            case OPERATOR -> "cancelled by an operator";
            case NO_LIQUIDITY -> "no more size within the limit";
            case OWN_ORDER_AHEAD -> "the size within the limit is the desk's own, or behind it";
            case VENUES_LEFT_OUT -> "the size within the limit is on venues that the order leaves out";
            case VENUES_HALTED -> "the venues that it needed have halted trading";
            case VENUE_UNAVAILABLE -> "the size within the limit is on a venue that cannot be used";
            case LISTING_TERMS -> "a fee, tick or minimum size rules out the size within the limit";
            case NO_VENUE -> "no venue could be reached";
            case CHILD_CAP -> "reached the cap on child orders";
            case TIME_UP -> "worked for as long as it may";
            case SETTLED -> "a child order was settled by hand";
            case FILL_CAP -> "reached the cap on fills";
            case KILL_SWITCH -> "kill switch";
            case EXPIRY -> "reached its ExpireTime";
            case RELISTED -> "the contract's symbols have changed";
            case CONTRACT_CLOSED -> "the contract has closed";
        };
    }

    private static String words(Hold hold) {
        return switch (hold) {
            case NOT_LISTED -> "no venue knows the contract's symbol";
            case NO_VENUE -> "its venues are out of reach, or switched off";
            case VENUES_HALTED -> "its venues have halted trading";
            case VENUES_REJECTING -> "its venues keep rejecting its child orders";
            case BELOW_MIN_SIZE -> "what is left is below its venues' minimum size";
            case NO_PRICE -> "no price is both within its limit and short of the other side";
            case VENUES_BUSY -> "its venues are logging on, or at their message limits";
            case CHILD_CAP -> "it is at its cap on child orders, until an operator resumes it";
            case ON_HALTED_VENUE -> "a child order rests on a venue that has halted trading";
            case CANCEL_AWAITS_HALTED_VENUE -> "its cancel waits for a venue that has halted trading";
        };
    }

    /** The order's ClOrdID after this many amendments. */
    private String clOrdId(int amendments) {
        return amendments == 0
                ? order.key().clientOrderId()
                : order.amendments().get(amendments - 1).id();
    }

    private ExecutionReport event(
            ExecType type, String name, String id, @Nullable String origId, @Nullable String text) {
        return report(type, order.id() + ":" + name, id, origId, null, text);
    }

    private ExecutionReport report(Trade trade, @Nullable String text) {
        return report(trade.type(), trade.execId(), clOrdId(replaced), null, trade, text);
    }

    private ExecutionReport report(
            ExecType type,
            String execId,
            String id,
            @Nullable String origId,
            @Nullable Trade trade,
            @Nullable String text) {
        long leaves = ended ? 0 : Math.max(0, terms.size() - filled);
        return new ExecutionReport(
                order, type, execId, ordStatus(), id, origId, terms, filled - busted, leaves, grossMicros, trade, text);
    }
}
