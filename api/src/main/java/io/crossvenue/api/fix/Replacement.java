package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replacement, until it is saved or refused. A trader takes a refusal as final, and a copy from this engine or another may
 * be held up somewhere, so the order's shard rules that out first.
 */
final class Replacement {
    private final ChangeRequest request;
    private final ApplicationRequest.Replace message;
    private final SessionContext sessionContext;
    private final Origin origin;
    private final Subject subject;
    private final ChangeDate date;
    private final RequestSlot slot;
    private boolean inDoubt;

    Replacement(
            ChangeRequest request,
            ApplicationRequest.Replace message,
            ChangeDate date,
            Subject subject,
            RequestSlot slot) {
        this.date = date;
        this.request = request;
        this.message = message;
        this.subject = subject;
        this.slot = slot;
        sessionContext = request.sessionContext();
        origin = message.origin();
        inDoubt = origin.resent();
    }

    /** A replacement restates the whole order, so the order is needed to see what would change. */
    void start() {
        ReportedOrder known = sessionContext.reportedOrders().get(subject.named());
        // A copy may have been saved, and this session may have yet to hear of it.
        if (known != null && !inDoubt) {
            amend(known);
        } else {
            request.lookUp(
                    subject,
                    order -> amend(sessionContext.reporter().answered(order)),
                    refusal -> refuse(null, refusal));
        }
    }

    private void amend(ReportedOrder reported) {
        Order order = reported.order();
        Amendment amendment;
        try {
            amendment = message.orderFields().amendmentOf(order, origin.id());
            checkStillWanted(order, amendment);
        } catch (Refusal refusal) {
            refuse(reported, refusal);
            return;
        }
        if (sessionContext.checkpoints().endsForATakeover()) {
            return;
        }
        Timing timing = new Timing(dateAfter(order), lapsesMicros(), true, 0, null, origin.resent(), List.of(), 0);
        sessionContext
                .calls()
                .change(
                        request.shard(),
                        () -> attempt(order, amendment, timing),
                        inDoubt,
                        accepted -> saved(accepted.order(), accepted.changed()),
                        (refusal, doubted) -> {
                            inDoubt = doubted;
                            refuse(reported, refusal);
                        });
    }

    /** A repeat is sent however late, since it gets the order's status. */
    private CompletableFuture<Front.Accepted> attempt(Order order, Amendment amendment, Timing timing) {
        if (sessionContext.front().clockMicros() > timing.lapsesMicros()
                && !order.amendments().contains(amendment)) {
            return CompletableFuture.failedFuture(stale(
                    timing.lapsesMicros() < origin.copiesStaleAtMicros()
                            ? "ValidUntilTime(62) has passed"
                            : "the replacement could not be saved within 2 minutes"));
        }
        return sessionContext
                .finder()
                .epoch()
                .call(epoch -> sessionContext
                        .front()
                        .amend(sessionContext.trader(), new OrderRef.ById(order.id()), amendment, timing.in(epoch)));
    }

    private void saved(Order order, boolean changed) {
        sessionContext.answer(order, slot.release(), told -> {
            if (!changed) {
                sessionContext.answers().status(told);
            }
            slot.done().run();
        });
    }

    private long lapsesMicros() {
        Long validUntil = message.orderFields().instructions().enterByMicros();
        return Math.min(origin.copiesStaleAtMicros(), validUntil == null ? Long.MAX_VALUE : validUntil);
    }

    /** Clocks need not decide if it names the order's last amendment, or if it has surely not been held up. */
    private ChangeDate dateAfter(Order order) {
        boolean prompt = sessionContext.front().clockMicros() - date.earliestMicros() < ChangeRequest.CLOCKS_MICROS;
        return prompt || message.target().clOrdId().equals(ResentReplacements.lastIdOf(order))
                ? date.noEarlierThan(order.amendedAt().latestMicros())
                : date;
    }

    /** A stale replacement is taken only if it asks for less, which like a cancel is safe at any time. */
    private void checkStillWanted(Order order, Amendment amendment) {
        boolean mayBeOvertaken = !sessionContext.resent().followsLast(message, order);
        if (order.amendments().contains(amendment)) {
            return;
        }
        Terms now = Objects.requireNonNullElse(order.amending(), order.terms());
        boolean widens = amendment.applyTo(now).widerThan(now);
        boolean stale = widens && sessionContext.front().latestClockMicros() > origin.staleAtMicros();
        if (stale
                || sessionContext.mayHaveRefused(origin, sessionContext.ownKey(message))
                || request.meantAnother(order)) {
            throw stale("the replacement came too late in a replay");
        } else if (mayBeOvertaken) {
            throw stale("the order was replaced by " + ResentReplacements.lastIdOf(order)
                    + ", perhaps after this was first sent");
        }
    }

    private Refusal stale(String why) {
        sessionContext.host().count(FixEvent.STALE_REQUEST);
        return new Refusal(Refusal.Kind.NOT_ALLOWED, "stale: " + why + "; send a new one");
    }

    private void refuse(@Nullable ReportedOrder reported, Refusal refusal) {
        Runnable tell = () -> tell(reported, refusal);
        if (!inDoubt && ClusterRequests.passing(refusal)) {
            tell.run();
            return;
        }
        String contract = reported == null
                ? message.target().symbol()
                : reported.order().key().contract();
        OrderKey own = new OrderKey(sessionContext.trader().name(), contract, origin.id());
        sessionContext
                .calls()
                .change(
                        request.shard(),
                        () -> sessionContext.finder().ruleOut(own, null),
                        true,
                        named -> {
                            if ((reported == null || reported.order().id().equals(named.id())) && isSavedIn(named)) {
                                saved(named, false);
                            } else {
                                tell.run();
                            }
                        },
                        (ruledOut, doubted) -> tell.run());
    }

    /** Until the refusal can be saved, a replacement that may yet be taken is tried again, and any other gives up its slot. */
    private void tell(@Nullable ReportedOrder reported, Refusal refusal) {
        RequestSlot noted = slot.andOnceDone(
                () -> sessionContext.replayRefusals().add(origin, new OrderRef.ByKey(sessionContext.ownKey(message))));
        request.refuse(subject, reported, refusal, noted, () -> {
            if (reported == null || ClusterRequests.passing(refusal)) {
                sessionContext.calls().retry(this::start);
            } else {
                slot.release().run();
                sessionContext.calls().retry(() -> tell(reported, refusal));
            }
        });
    }

    private boolean isSavedIn(Order order) {
        try {
            return order.amendments().contains(message.orderFields().amendmentOf(order, origin.id()));
        } catch (Refusal otherTerms) {
            return false;
        }
    }
}
