package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One NewOrderSingle, until its outcome is known. A trader takes "rejected" to mean that its ClOrdID is dead, so that
 * is said only once a leader has confirmed that the id names no order, and that no copy on its way can make one. Other
 * refusals reject the message alone.
 */
final class OrderEntry {
    /** A flood can leave thousands of orders pending on each session, and their repeats must not keep it going. */
    private static final long FLOOD_RETRY_MAX_NS = 8 * ClusterRequests.RETRY_NS;

    private final SessionContext sessionContext;
    private final ApplicationRequest.NewOrder request;
    private final Origin origin;
    private final OrderKey key;
    private final long token;
    private final FixOrigin message;
    private final RequestDates.Sending sending;
    private final CompletableFuture<Boolean> known = new CompletableFuture<>();
    private final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private long floodRetryNs = ClusterRequests.RETRY_NS;
    /** Set while the next attempt is waiting for its time. */
    private @Nullable CompletableFuture<Boolean> retryDue;

    private ChangeDate date;
    private boolean redated;
    private boolean inDoubt;
    private boolean toldPending;
    private boolean givenUp;

    /** The token differs from that of every other message. One that may have been sent before does not keep it. */
    OrderEntry(SessionContext sessionContext, ApplicationRequest.NewOrder request, OrderKey key, long token) {
        this.sessionContext = sessionContext;
        this.request = request;
        this.key = key;
        this.token = token;

        origin = request.origin();
        message = new FixOrigin(
                origin.resent() ? 0 : token,
                origin.staleAtMicros(),
                origin.address().fields(),
                sessionContext.finder().epoch().logon(),
                Math.max(1, origin.resent() ? origin.decided().earliestMicros() : origin.transactMicros()),
                origin.numberIn(sessionContext.checkpoints().numbering()));
        sending = sessionContext.dates().next(origin);
        date = sending.ofOrder();
        inDoubt = origin.resent();
    }

    static void reject(SessionContext sessionContext, ApplicationRequest.NewOrder request, Refusal refusal) {
        boolean listed =
                sessionContext.front().desk().contract(request.orderFields().symbol()) != null;
        sessionContext.answers().rejectOrder(request, listed, refusal);
    }

    long token() {
        return token;
    }

    /** A cancel is waiting, so no new attempt is made. The result completes once the outcome is known. */
    CompletableFuture<?> giveUp() {
        givenUp = true;
        CompletableFuture<Boolean> due = retryDue;
        if (due != null) {
            sessionContext.calls().retry(() -> due.complete(true));
        }
        return known;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void start(RequestSlot slot) {
        known.thenRun(slot.release());
        answered.thenRun(slot.done());
        Terms terms;
        try {
            Terms stated = request.orderFields().terms();
            OrderOptions options = stated.options().withFix(message);
            terms = stated.with(sessionContext.lease().isEmpty() ? options : options.withLease(sessionContext.lease()));
        } catch (Refusal refusal) {
            // No leader has seen this message, so one must yet keep the other engines' copies out.
            lookUp(
                    () -> sessionContext.finder().ruleOut(key, null),
                    refusal,
                    () -> reject(refusal),
                    () -> rejectMessage(Answers.NOT_ACCEPTED, refusal));
            return;
        }
        sessionContext.reporter().entering(key, !inDoubt);
        attempt(terms);
    }

    private void attempt(Terms terms) {
        if (sessionContext.mayHaveRefused(origin, key)) {
            // The trader may think this order dead, so it is not entered.
            ruleOut(terms, stale(terms), "its terms differ");
        } else if (givenUp) {
            ruleOut(
                    terms,
                    new Refusal(Refusal.Kind.NOT_ALLOWED, "its cancel came before it could be entered"),
                    "its terms differ");
        } else {
            submit(terms);
        }
    }

    /** Rejects an order of which another router, or an earlier attempt, may still hold a copy. */
    private void ruleOut(Terms terms, Refusal why, String whyNot) {
        sessionContext
                .calls()
                .call(() -> sessionContext.finder().ruleOut(key, terms), order -> found(order, whyNot), refusal -> {
                    if (refusal.kind() == Refusal.Kind.NEVER_ENTERED) {
                        refuse(terms, () -> reject(why));
                    } else if (ClusterRequests.passing(refusal)) {
                        keepTrying(terms);
                    } else {
                        rejectMessage(Answers.NOT_ACCEPTED, refusal);
                    }
                });
    }

    private void submit(Terms terms) {
        if (sessionContext.checkpoints().endsForATakeover()) {
            return;
        }
        Front front = sessionContext.front();
        LogonEpoch epoch = sessionContext.finder().epoch();
        sessionContext
                .calls()
                .call(
                        () -> epoch.call(current ->
                                front.submit(key, terms, timing(front).in(current))),
                        this::accepted,
                        refusal -> {
                            Runnable rejectMessage = () -> refuse(
                                    terms,
                                    () -> rejectMessage(
                                            ClusterRequests.passing(refusal)
                                                    ? Answers.NOT_AVAILABLE
                                                    : Answers.NOT_ACCEPTED,
                                            refusal));
                            if (refusal.kind() == Refusal.Kind.OVERTAKEN && !redated && sending.mayBeTooEarly()) {
                                redate(terms);
                            } else if (refusal.code() == RefusalCode.DISMISSED) {
                                // That bars only new orders. A cancel or a held-up replacement may have the ClOrdID.
                                ruleOut(terms, refusal, "its terms differ");
                            } else if (refusal.kind() == Refusal.Kind.NEVER_ENTERED) {
                                reject(stale(terms));
                            } else if (refusal.kind() == Refusal.Kind.FORGOTTEN) {
                                rejectMessage(Answers.NOT_ACCEPTED, refusal);
                            } else if (ClusterRequests.leavesDoubt(refusal, inDoubt)) {
                                keepTrying(terms, waitAfter(refusal));
                            } else if (ClusterRequests.passing(refusal)) {
                                rejectMessage.run();
                            } else if (inDoubt) {
                                ruleOut(terms, isPastDeadline(terms) ? stale(terms) : refusal, refusal.detail());
                            } else {
                                lookUp(
                                        () -> sessionContext.finder().read(key),
                                        refusal,
                                        () -> refuse(terms, () -> reject(refusal)),
                                        rejectMessage);
                            }
                        });
    }

    /** One slow answer, or none yet, can date an order before a cancel-all that it followed. So it gets a second chance. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void redate(Terms terms) {
        redated = true;
        sending.restate()
                .thenRun(() -> sessionContext.calls().tasks().run(() -> {
                    date = sending.ofOrder();
                    attempt(terms);
                }));
    }

    private Timing timing(Front front) {
        Timing timing = front.now().dated(date);
        return origin.resent() ? timing.firstSentAt(message.firstSentMicros()) : timing;
    }

    private boolean isPastDeadline(Terms terms) {
        return sessionContext.front().clockMicros() > terms.options().deadlineMicros();
    }

    private Refusal stale(Terms terms) {
        String why;
        if (!isPastDeadline(terms)) {
            why = "a router may have refused it before";
        } else if (terms.options().deadlineMicros() == origin.staleAtMicros()) {
            why = "the message was first sent over 2 minutes ago";
        } else {
            why = "ValidUntilTime(62) has passed";
        }
        return new Refusal(Refusal.Kind.NEVER_ENTERED, "stale: " + why + "; the order was never entered");
    }

    /** A replay could still enter the order unless the refusal is saved, so then the truth is that it is pending. */
    private void refuse(Terms terms, Runnable refusal) {
        sessionContext.checkpoints().refuse(origin.sequence(), refusal, () -> keepTrying(terms));
    }

    private void accepted(Front.Accepted accepted) {
        if (accepted.changed()) {
            sessionContext.reporter().created(accepted.order());
            finish();
        } else {
            found(accepted.order(), "its terms differ");
        }
    }

    private long waitAfter(Refusal refusal) {
        if (refusal.kind() != Refusal.Kind.FLOODED || givenUp) {
            return ClusterRequests.RETRY_NS;
        }
        floodRetryNs = Math.min(2 * floodRetryNs, FLOOD_RETRY_MAX_NS);
        return floodRetryNs;
    }

    private void keepTrying(Terms terms) {
        keepTrying(terms, ClusterRequests.RETRY_NS);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void keepTrying(Terms terms, long waitNs) {
        if (!toldPending) {
            known.thenRun(() -> sessionContext.calls().settled(shard()));
            sessionContext.host().count(FixEvent.OUTCOME_UNKNOWN);
            ReportedOrders told = sessionContext.reportedOrders();
            // Pending New would take back whatever the session has told of the order.
            if (!told.toldOf(key) && !(origin.resent() && told.hasForgottenAny())) {
                sessionContext.answers().pendingNew(request, terms);
            }
        }
        toldPending = true;
        inDoubt = true;
        SessionTasks tasks = sessionContext.calls().tasks();
        CompletableFuture<Boolean> due = new CompletableFuture<>();
        retryDue = due;
        due.thenRun(() -> tasks.run(() -> {
            retryDue = null;
            attempt(terms);
        }));
        sessionContext.calls().repeat(shard(), waitNs, () -> due.complete(true));
    }

    private int shard() {
        return sessionContext.front().shardOf(key.contract());
    }

    private void lookUp(
            Supplier<CompletableFuture<Order>> search, Refusal refusal, Runnable unknown, Runnable unanswered) {
        sessionContext
                .calls()
                .call(
                        search,
                        order -> found(order, refusal.detail()),
                        failure -> (ClusterRequests.passing(failure) ? unanswered : unknown).run());
    }

    /** The ClOrdID names an order, which an earlier attempt with this very message may have made. */
    private void found(Order order, String whyNot) {
        boolean noCheckpoint = origin.replayed() && sessionContext.checkpoints().firstWanted() == 1;
        ReportedOrder reported = noCheckpoint
                ? sessionContext.reporter().retold(order)
                : sessionContext.reporter().answered(order);
        settle();
        sessionContext.reporter().afterReports(reported, () -> answerRepeat(order, reported, whyNot));
    }

    private void answerRepeat(Order order, ReportedOrder reported, String whyNot) {
        if (!origin.resent() && !message.equals(order.submitted().options().fix())) {
            sessionContext.host().count(FixEvent.CLIENT_ID_REUSED);
            sessionContext.answers().rejectDuplicate(request, reported);
        } else {
            if (!request.orderFields().states(order.submitted()) || !order.key().equals(key)) {
                sessionContext.host().count(FixEvent.CLIENT_ID_REUSED);
                String text = "ClOrdID(11) already names order " + order.id() + ", which is unchanged: " + whyNot;
                sessionContext.answers().rejectMessage(origin, Answers.NOT_ACCEPTED, text);
            }
            sessionContext.answers().status(reported);
        }
        answered.complete(true);
    }

    private void reject(Refusal refusal) {
        if (refusal.kind() == Refusal.Kind.NEVER_ENTERED) {
            sessionContext.host().count(FixEvent.STALE_REQUEST);
        }
        sessionContext.replayRefusals().add(origin, new OrderRef.ByKey(key));
        reject(sessionContext, request, refusal);
        finish();
    }

    private void rejectMessage(int reason, Refusal refusal) {
        sessionContext.answers().rejectMessage(origin, reason, refusal.detail());
        finish();
    }

    private void finish() {
        settle();
        answered.complete(true);
    }

    /** The outcome is known, though its answer may have to wait for the order's reports. */
    private void settle() {
        sessionContext.reporter().entering(key, false);
        known.complete(true);
    }
}
