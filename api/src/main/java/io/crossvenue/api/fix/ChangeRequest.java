package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.TraderClock;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.MessageNumber;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderStep;
import io.crossvenue.router.call.LastWord;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cancel or a replacement, as one session received it.
 */
record ChangeRequest(SessionContext sessionContext, ApplicationRequest.Change message, RequestDates.Sending sending) {
    /** More than two routers' readings of the cluster's clock differ by. */
    static final long CLOCKS_MICROS = 100_000;

    Origin origin() {
        return message.origin();
    }

    int shard() {
        return sessionContext.front().shardOf(message.target().symbol());
    }

    private ChangeDate date() {
        return sending.stated();
    }

    /** A ClOrdID that named no order can be given to one later, and a replay or a held-up message must not reach that order. If a later Logon has only sent this request's own order again, it sends this request again too. */
    boolean meantAnother(Order order) {
        return meantAnother(order, 0);
    }

    /** @param laterMicros how much later than its date's start to suppose that it was sent */
    private boolean meantAnother(Order order, long laterMicros) {
        Origin origin = origin();
        if (message.target().orderId() != null
                || origin.id().equals(order.timeline().cancelId())) {
            return false;
        }
        FixOrigin entry = order.submitted().options().fix();
        return (entry != null && entry.follows(sessionContext.finder().epoch().logon()))
                || (origin.replayed()
                        ? sessionContext.checkpoints().refused(origin.sequence()) || precedes(order, laterMicros)
                        : heldUpPastItsNaming(order, laterMicros));
    }

    /**
     * Whether the order may have got its name from someone else after this was sent. If the engine has logged on again
     * meanwhile, it may have been told that no order had that name.
     */
    boolean namedSince(Order order) {
        return namedByAnotherMicros(order) + CLOCKS_MICROS > date().earliestMicros();
    }

    /** An engine's own orders go by its Logons, and not by its clock. */
    private boolean heldUpPastItsNaming(Order order, long laterMicros) {
        FixOrigin entry = order.submitted().options().fix();
        boolean firstName = order.key().clientOrderId().equals(message.target().clOrdId());
        boolean cancel = message instanceof ApplicationRequest.Cancel;
        long sentMicros = sending.earliestButForTicks() + laterMicros;
        if ((firstName
                        && entry != null
                        && entry.precedes(sessionContext.finder().epoch().logon()))
                || sessionContext.front().clockMicros() - sentMicros <= TraderClock.LATE_MICROS) {
            return false;
        }
        // The name may have waited to be saved, too. A cancel gets the benefit of any doubt about that.
        ChangeDate naming = firstName ? dateOf(order) : order.amendedAt();
        long namingMicros = naming.equals(ChangeDate.NONE)
                ? Long.MAX_VALUE
                : cancel ? naming.earliestMicros() : naming.latestMicros();
        return sentMicros + LastWord.RESOLUTION_MICROS < Math.min(namingMicros, namedByAnotherMicros(order));
    }

    private static ChangeDate dateOf(Order order) {
        return Objects.requireNonNullElse(order.vagueDate(), ChangeDate.at(order.decidedAtMicros()));
    }

    /** When the order got the name that this request uses. It is 0 if this connection gave that, or if it is the OrderID. */
    private long namedByAnotherMicros(Order order) {
        FixOrigin entry = order.submitted().options().fix();
        int amendment = order.amendments().stream()
                .map(Amendment::id)
                .toList()
                .indexOf(message.target().clOrdId());
        boolean ownName = order.amendedAt().sharesSourceWith(date())
                || (amendment < 0
                        && entry != null
                        && sessionContext.finder().epoch().logon().equals(entry.enteredBy()));
        if (ownName || message.target().orderId() != null) {
            return 0;
        }
        return amendment < 0
                ? order.createdAtMicros()
                : order.timeline().steps().stream()
                        .filter(step -> step.requested() > order.trimmed().amendments() + amendment)
                        .mapToLong(OrderStep::atMicros)
                        .findFirst()
                        .orElse(order.updatedAtMicros());
    }

    /** The order that a cancel has found, unless the cancel is in doubt and a later Logon is there to send it again. */
    CompletableFuture<Order> unlessLeftBehind(Order order) {
        boolean clockDecides = meantAnother(order) && !meantAnother(order, sending.doubtMicros());
        CompletableFuture<?> dated = clockDecides ? sending.restate() : CompletableFuture.completedFuture(null);
        return dated.thenCompose(unused -> namedSince(order) && !meantAnother(order)
                ? sessionContext.finder().unlessSuperseded(order)
                : CompletableFuture.completedFuture(order));
    }

    /** For a replay. Its engine's own orders go by their numbers. Another engine's clock may be off, so the cluster's has a say. */
    private boolean precedes(Order order, long laterMicros) {
        FixOrigin entry = order.submitted().options().fix();
        if (entry == null) {
            return date().latestMicros() + CLOCKS_MICROS < order.createdAtMicros();
        }
        MessageNumber number = origin().numberIn(sessionContext.checkpoints().numbering());
        FixOrigin.SessionLogon logon = sessionContext.finder().epoch().logon();
        boolean own = logon.equals(entry.enteredBy()) || entry.precedes(logon);
        return (number != null && number.isLowerThan(entry.number()))
                || (!own
                        && date().latestMicros() + CLOCKS_MICROS < dateOf(order).latestMicros())
                || (origin().staleAtMicros() < entry.staleAtMicros()
                        && date().earliestMicros() + laterMicros < order.createdAtMicros() + CLOCKS_MICROS);
    }

    void lookUp(Subject subject, Consumer<Order> found, Consumer<Refusal> refused) {
        sessionContext
                .calls()
                .change(
                        shard(),
                        () -> find(subject),
                        origin().resent(),
                        found,
                        (refusal, inDoubt) -> refused.accept(refusal));
    }

    /** A resent cancel may have taken effect by a name that has lapsed since. Its order then has the cancel's own ClOrdID. */
    private CompletableFuture<Order> find(Subject subject) {
        OrderFinder finder = sessionContext.finder();
        if (!(message instanceof ApplicationRequest.Cancel)) {
            return finder.findOrRuleOut(subject);
        }
        CompletableFuture<Order> found = finder.findOrRuleOut(subject).thenCompose(this::unlessLeftBehind);
        return origin().resent() ? finder.orCancelledBy(found, sessionContext.ownKey(message)) : found;
    }

    /** Refuses it once every router will know not to act on its replay. If that cannot be saved, it runs {@code unsaved}. */
    void refuse(
            Subject subject, @Nullable ReportedOrder reported, Refusal refusal, RequestSlot slot, Runnable unsaved) {
        Consumer<Refusal> tell = why -> {
            slot.release().run();
            sessionContext.reporter().afterReports(reported, () -> {
                sessionContext.answers().rejectChange(message, reported, why);
                slot.done().run();
            });
        };
        if (reported == null && Answers.rulesOut(refusal)) {
            sessionContext.ruleOut(origin(), subject, refusal, tell, unsaved);
        } else {
            sessionContext.checkpoints().refuse(origin().sequence(), () -> tell.accept(refusal), unsaved);
        }
    }
}
