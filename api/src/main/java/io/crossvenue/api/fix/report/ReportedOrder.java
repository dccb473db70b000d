package io.crossvenue.api.fix.report;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderStep;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How much of one order's life a session has told. The cluster gives states, with gaps; FIX wants events. This goes through
 * the order's versions one by one, so a report is the same whichever states a session happened to see.
 */
public final class ReportedOrder {
    private Order order;
    /** The last step that has been told whole. */
    private OrderStep step;

    private Terms terms;

    /** Of the last amendment that has been told as done, which the order may have trimmed since. */
    private String clOrdId;

    private int fills;
    private int corrections;
    /** CumQty, which is net of corrections. */
    private long filled;
    /** What corrections have added to {@link #filled}. */
    private long corrected;
    /** What busts have taken off OrderQty. */
    private long declined;

    private long grossMicros;
    /** How many amendments have been told as pending or better, and how many of those as done. */
    private int requested;

    private int replaced;
    private boolean triggered;
    private boolean paused;
    private boolean cancelling;
    private boolean ended;
    private boolean cancelAnswered;

    /** What {@link ReportedOrders} has counted for its copy of the order. */
    long copyBytes;

    ReportedOrder(Order order) {
        this.order = order;
        this.step = OrderStep.first(order);
        this.terms = order.submitted();
        this.clOrdId = order.key().clientOrderId();
    }

    public Order order() {
        return order;
    }

    /** @param known whether the trader has had this version of the order in an earlier session */
    List<ExecutionReport> begin(LongPredicate known) {
        List<ExecutionReport> reports = new ArrayList<>();
        long firstVersion = order.timeline().kept()
                ? step.version()
                : order.fills().isEmpty()
                        ? order.ended().version()
                        : order.fills().get(0).version();
        if (!known.test(firstVersion)) {
            reports.add(event(ExecType.NEW, "new", step.atMicros(), clOrdId(), null, null));
        }
        catchUp(reports, known);
        if (!order.timeline().kept()) {
            // Nothing shows which of these an earlier session told, and the last says all that is in force.
            List<ExecutionReport> replacements = reports.stream()
                    .filter(report -> report.type() == ExecType.REPLACED)
                    .toList();
            if (replacements.size() > 1) {
                int first = reports.indexOf(replacements.get(0));
                reports.subList(first, first + replacements.size() - 1).clear();
            }
        }
        return reports;
    }

    /** The reports from the last state seen to this newer one. */
    List<ExecutionReport> advance(Order newer) {
        order = newer;
        return catchUp(new ArrayList<>(), version -> false);
    }

    /** Where the order stands, under its cancel's ClOrdID if that was asked about. FIX gives it the ExecID 0. */
    ExecutionReport status(String askedId) {
        boolean ofCancel = askedId.equals(cancelId()) && !askedId.isEmpty();
        return report(
                ExecType.STATUS,
                "0",
                order.updatedAtMicros(),
                ofCancel ? askedId : clOrdId(),
                ofCancel ? clOrdId() : null,
                null,
                Causes.of(order));
    }

    /** Refuses another order with one of this order's ClOrdIDs, and says where this one stands. */
    ExecutionReport duplicate(String execId, String clOrdId) {
        String text = "duplicate: ClOrdID(11) already names order " + order.id() + ", which is unchanged";
        return report(ExecType.REJECTED, execId, order.updatedAtMicros(), clOrdId, null, null, text);
    }

    String clOrdId() {
        return clOrdId;
    }

    /** The ClOrdID of the cancel that the order has taken, or "". */
    String cancelId() {
        return order.timeline().cancelId();
    }

    /** Whether this session has sent a report under {@link #cancelId}. */
    boolean cancelAnswered() {
        return cancelAnswered;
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

    private List<ExecutionReport> catchUp(List<ExecutionReport> reports, LongPredicate known) {
        Deque<OrderStep> steps = newSteps(known);
        List<Trade> allCorrections = Trade.correctionsOf(order);
        while (true) {
            long stepAt = steps.isEmpty() ? Long.MAX_VALUE : steps.getFirst().version();
            long endAt = order.isFinal() && !ended ? order.ended().version() : Long.MAX_VALUE;
            long tradeAt = Math.min(nextFillAt(), nextCorrectionAt(allCorrections));
            long version = Math.min(Math.min(stepAt, endAt), Math.min(tradeAt, triggerAt()));
            if (version == Long.MAX_VALUE) {
                cancelAnswered |= !cancelId().isEmpty()
                        && reports.stream().anyMatch(report -> report.clOrdId().equals(cancelId()));
                return reports;
            }
            List<ExecutionReport> into = known.test(version) ? new ArrayList<>() : reports;
            if (triggerAt() == version) {
                tellTrigger(into);
            }
            tellVersion(into, version, stepAt == version ? steps.removeFirst() : step, endAt == version);
            while (nextCorrectionAt(allCorrections) == version) {
                tellCorrection(into, allCorrections.get(corrections++));
            }
        }
    }

    private Deque<OrderStep> newSteps(LongPredicate known) {
        Deque<OrderStep> news = new ArrayDeque<>();
        List<OrderStep> all = order.timeline().steps();
        for (int i = all.size() - 1; i >= 0 && all.get(i).version() > step.version(); i--) {
            news.addFirst(all.get(i));
        }
        OrderStep undated = order.timeline().kept() ? null : step.towards(order, guessVersion(known));
        if (undated != null) {
            news.add(undated);
        }
        return news;
    }

    /** When an order with no timeline changed. Its terms go before the fills to be told, unless one would break them. */
    private long guessVersion(LongPredicate known) {
        return order.fills().stream()
                .skip(fills)
                .mapToLong(Fill::version)
                .filter(version -> !known.test(version))
                .findFirst()
                .stream()
                .filter(version -> goesBeforeFills(order.terms(), version))
                .findFirst()
                .orElse(order.ended().version());
    }

    /** No fill may seem to break the terms that it is reported under, so only wider terms that allow it go first. */
    private boolean goesBeforeFills(Terms next, long version) {
        return order.timeline().kept()
                ? next.widerThan(terms) && allowsFills(next, at -> at == version)
                : next.widerThan(terms) || (order.filled() <= next.size() && allowsFills(next, at -> at >= version));
    }

    private boolean allowsFills(Terms next, LongPredicate versions) {
        return order.fills().stream()
                .skip(fills)
                .filter(fill -> versions.test(fill.version()))
                .allMatch(fill -> next.surplusMicros(fill.price(), fill.size(), fill.feeMicros()) >= 0);
    }

    private long triggerAt() {
        Released released = order.released();
        return triggered || released == null || released.triggerVersion() == 0
                ? Long.MAX_VALUE
                : released.triggerVersion();
    }

    /** FIX 4.4 has no ExecType for a trigger. */
    private void tellTrigger(List<ExecutionReport> reports) {
        triggered = true;
        Released released = Objects.requireNonNull(order.released());
        String text = "its stop triggered, with the market at " + Dollars.priceText(released.triggerPrice());
        reports.add(event(ExecType.RESTATED, "triggered", released.triggeredAtMicros(), clOrdId(), null, text));
    }

    private long nextFillAt() {
        return fills < order.fills().size() ? order.fills().get(fills).version() : Long.MAX_VALUE;
    }

    private long nextCorrectionAt(List<Trade> all) {
        return corrections < all.size() ? all.get(corrections).figures().version() : Long.MAX_VALUE;
    }

    private void tellVersion(List<ExecutionReport> reports, long version, OrderStep next, boolean ends) {
        if (next.replaced() > replaced && goesBeforeFills(terms.with(next.size(), next.limit()), version)) {
            tellTerms(reports, next, ends);
        }
        while (nextFillAt() == version) {
            Trade fill = count(Trade.of(order.fills().get(fills++)));
            endIfFilled(next, ends);
            reports.add(report(fill, null));
        }
        tellTerms(reports, next, ends);
        if (ends && !ended) {
            tellEnd(reports);
        } else if (!ends && next.version() != step.version()) {
            tellOpen(reports, next);
        }
        step = next;
    }

    private Trade count(Trade trade) {
        filled += trade.sizeChange();
        grossMicros += trade.grossChangeMicros();
        return trade;
    }

    private void tellTerms(List<ExecutionReport> reports, OrderStep next, boolean ends) {
        if (replaced < next.replaced() && next.replaced() <= order.trimmed().amendments()) {
            // The amendment's id is gone, but a trade needs its terms.
            replaced = next.replaced();
            requested = Math.max(requested, replaced);
            terms = terms.with(next.size(), next.limit());
            reports.add(
                    stepEvent(ExecType.RESTATED, "restated:" + replaced, next.atMicros(), clOrdId(), null, "replaced"));
        }
        while (replaced < next.replaced()) {
            // One report stands for all the amendments that were trimmed before they could be told.
            replaced = Math.max(replaced, order.trimmed().amendments());
            Amendment amendment = order.amendment(replaced++);
            String origClOrdId = clOrdId;
            clOrdId = amendment.id();
            Terms asked = amendment.applyTo(terms);
            // Fills that beat a smaller size stand, so what is in force can be more than was asked for.
            terms = replaced == next.replaced()
                    ? terms.with(next.size(), next.limit())
                    : asked.with(Math.max(asked.size(), filled - corrected), asked.limit());
            requested = Math.max(requested, replaced);
            endIfFilled(next, ends);
            reports.add(stepEvent(
                    ExecType.REPLACED, "replaced:" + replaced, next.atMicros(), clOrdId(), origClOrdId, null));
        }
    }

    private void endIfFilled(OrderStep next, boolean ends) {
        ended |= ends
                && order.status() == Status.FILLED
                && fills == order.fills().size()
                && replaced == next.replaced();
    }

    private void tellOpen(List<ExecutionReport> reports, OrderStep next) {
        long at = next.atMicros();
        requested =
                Math.max(requested, Math.min(next.requested(), order.trimmed().amendments()));
        while (requested < next.requested()) {
            requested++;
            reports.add(stepEvent(
                    ExecType.PENDING_REPLACE,
                    "replacing:" + requested,
                    at,
                    order.amendment(requested - 1).id(),
                    clOrdId(),
                    null));
        }
        cancelling = next.cancelling();
        if (next.cancelNamed() && !step.cancelNamed()) {
            reports.add(
                    stepEvent(ExecType.PENDING_CANCEL, "cancelling:" + cancelId(), at, cancelId(), clOrdId(), null));
        }
        // A step that changes nothing has overtaken a pause or its end, which the trader may have been told of.
        OrderStep.Pause pause = next.pause();
        if (!Objects.equals(pause, step.pause()) || next.sameButForPause(step)) {
            paused = pause != null;
            ExecType type = paused ? ExecType.SUSPENDED : ExecType.RESTATED;
            reports.add(stepEvent(
                    type, "v" + next.version(), at, clOrdId(), null, pause != null ? Causes.of(pause) : "resumed"));
        }
    }

    private void tellEnd(List<ExecutionReport> reports) {
        ended = true;
        ExecType type = switch (ordStatus()) {
            case CANCELLED -> ExecType.CANCELLED;
            case EXPIRED -> ExecType.EXPIRED;
            // Its last fill was told while a venue still had to confirm that nothing more could come.
            default -> ExecType.RESTATED;
        };
        boolean asked = type == ExecType.CANCELLED && !cancelId().isEmpty();
        reports.add(event(
                type,
                "end",
                order.ended().atMicros(),
                asked ? cancelId() : clOrdId(),
                asked ? clOrdId() : null,
                Causes.of(order)));
    }

    private void tellCorrection(List<ExecutionReport> reports, Trade correction) {
        long before = orderQty();
        corrected += count(correction).sizeChange();
        // Busted size is not routed again, so only a smaller OrderQty keeps it equal to CumQty plus LeavesQty.
        if (!ended || order.status() == Status.FILLED) {
            declined = Math.max(0, -corrected);
        }
        reports.add(report(correction, correction.type() == ExecType.TRADE ? Trade.LATE_FILL : null));
        if (orderQty() != before) {
            String why = orderQty() < before ? "busted size is not routed again" : "a correction added size";
            reports.add(event(
                            ExecType.RESTATED,
                            ExecutionReport.RESIZED + corrections,
                            correction.figures().atMicros(),
                            clOrdId(),
                            null,
                            why)
                    .withReason(orderQty() < before ? ExecutionReport.PARTIAL_DECLINE : ExecutionReport.OTHER_REASON));
        }
    }

    private long orderQty() {
        if (terms.inDollars()) {
            // Engines take a LeavesQty of 0 for the end, so there is always some until then.
            return ended ? filled : Math.max(filled + Sizes.ONE, terms.size());
        }
        return Math.max(filled, terms.size() - declined);
    }

    /** With no timeline, a step's figures depend on the state in which it was seen, so its ExecID names that state. */
    private ExecutionReport stepEvent(
            ExecType type, String name, long atMicros, String id, @Nullable String origId, @Nullable String text) {
        String seen = order.timeline().kept()
                ? ""
                : ":" + order.version() + "." + Sizes.text(filled) + "." + ordStatus().code;
        return event(type, name + seen, atMicros, id, origId, text);
    }

    private ExecutionReport event(
            ExecType type, String name, long atMicros, String id, @Nullable String origId, @Nullable String text) {
        return report(type, order.id() + ":" + name, atMicros, id, origId, null, text);
    }

    private ExecutionReport report(Trade trade, @Nullable String text) {
        return report(trade.type(), trade.execId(), trade.figures().tradedAtMicros(), clOrdId(), null, trade, text);
    }

    private ExecutionReport report(
            ExecType type,
            String execId,
            long atMicros,
            String id,
            @Nullable String origId,
            @Nullable Trade trade,
            @Nullable String text) {
        Terms shown = terms.with(orderQty(), terms.limit());
        long leaves = ended ? 0 : shown.size() - filled;
        return new ExecutionReport(
                order,
                type,
                execId,
                atMicros,
                ordStatus(),
                id,
                origId,
                shown,
                filled,
                leaves,
                grossMicros,
                trade,
                text,
                ExecutionReport.OTHER_REASON);
    }
}
