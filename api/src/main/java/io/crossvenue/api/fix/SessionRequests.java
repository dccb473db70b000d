package io.crossvenue.api.fix;

import io.crossvenue.api.fix.OrderNames.Given;
import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.OrderTarget;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.TokenRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One session's unanswered requests. It finds each one's order, and starts it in its turn. */
final class SessionRequests {
    private final SessionTasks tasks;
    private final SessionContext sessionContext;
    private final RequestSlots requests;
    private final OrderNames names;
    private final Map<OrderRef, Deque<OrderEntry>> entries = new HashMap<>();
    /** Oldest first. */
    private final Set<LeftCancels.Cancel> cancels = new LinkedHashSet<>();

    private long lastToken;
    /** Unanswered orders that may have been sent before. */
    private int resentOrders;

    SessionRequests(SessionTasks tasks, SessionContext sessionContext) {
        this.tasks = tasks;
        this.sessionContext = sessionContext;
        lastToken = sessionContext.finder().own().firstToken();
        requests = new RequestSlots(tasks);
        names = new OrderNames(sessionContext.finder(), sessionContext.reportedOrders(), tasks.session());
    }

    int unfinished() {
        return requests.unfinished();
    }

    int unfinishedCancels() {
        return cancels.size();
    }

    TokenRange ordersToCome() {
        return new TokenRange(lastToken + 1, sessionContext.finder().own().lastToken());
    }

    /** A cancel or a replacement is refused, and nothing but its ClOrdID could be read. */
    void passOver(String clOrdId) {
        names.refusedChange(clOrdId);
    }

    /** The session has ended. The rest of its requests are left to the engine's replay. */
    void handCancelsTo(LeftCancels leftCancels) {
        CompletableFuture<?> callsEnded = sessionContext.calls().allEnded();
        cancels.forEach(cancel -> leftCancels.carryOut(sessionContext.finder(), cancel, callsEnded));
    }

    /**
     * A change is refused unread. A cancel right behind it is still taken, and may name it.
     *
     * @return the task to run once the refusal has been sent
     */
    Runnable passOver(OrderKey own, OrderTarget target, long sequence) {
        Given about = trace(target, sequence);
        names.give(own, about, true).run();
        return lapse(own, about);
    }

    /** Throws a {@link Refusal}, having done nothing, for a name that no order could have. */
    void start(ApplicationRequest request) {
        String trader = sessionContext.trader().name();
        if (request instanceof ApplicationRequest.NewOrder order) {
            startOrder(order, order.target().key(trader));
        } else if (request instanceof ApplicationRequest.Cancel cancel) {
            startCancel(cancel);
        } else if (request instanceof ApplicationRequest.Replace replace) {
            startReplacement(replace);
        } else if (request instanceof ApplicationRequest.Status status) {
            requests.takeQuestion(
                    status.target().symbol(),
                    trace(status.target(), request.origin().sequence()).subject(),
                    noted(
                            request,
                            () -> {},
                            (subject, slot) -> new StatusRequest(sessionContext, slot.done())
                                    .status(status, subject, slot.release())));
        } else if (request instanceof ApplicationRequest.MassStatus mass) {
            takeListing(request, done -> new StatusRequest(sessionContext, done).massStatus(mass));
        } else if (request instanceof ApplicationRequest.Trades trades) {
            takeListing(request, done -> new StatusRequest(sessionContext, done).trades(trades));
        } else if (request instanceof ApplicationRequest.PositionList list) {
            takeListing(request, done -> new PositionRequest(sessionContext, list, done).start());
        } else if (request instanceof ApplicationRequest.ContractStatus status) {
            takeListing(request, done -> new ContractStatusRequest(sessionContext, status, done).start());
        } else if (!request.origin().type().equals("j")) {
            sessionContext
                    .answers()
                    .rejectMessage(
                            request.origin(),
                            Answers.UNSUPPORTED_TYPE,
                            "MsgType(35) must be D, F, G, H, e, q, AF, AD or AN");
        }
    }

    private void startOrder(ApplicationRequest.NewOrder order, OrderKey key) {
        Given about = OrderNames.ofNewOrder(key, order.origin().sequence());
        OrderEntry entry = new OrderEntry(sessionContext, order, key, ++lastToken);
        OrderRef ref = new OrderRef.ByKey(key);
        entries.computeIfAbsent(ref, unused -> new ArrayDeque<>()).add(entry);
        Runnable named = names.give(key, about, false);
        int resent = order.origin().resent() ? 1 : 0;
        resentOrders += resent;
        Runnable answered = () -> {
            resentOrders -= resent;
            named.run();
            entries.computeIfPresent(ref, (unused, same) -> same.remove(entry) && same.isEmpty() ? null : same);
        };
        requests.take(
                key.contract(),
                about.subject(),
                List.of(),
                noted(order, answered, (subject, slot) -> entry.start(slot)));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void startReplacement(ApplicationRequest.Replace replace) {
        OrderKey.checkId("ClOrdID", replace.origin().id());
        OrderKey own = sessionContext.ownKey(replace);
        ChangeRequest change = received(replace);
        Given about = trace(replace.target(), replace.origin().sequence());
        CompletableFuture<ChangeDate> timed = change.sending().ofReplacement();
        requests.takeReplacement(
                own,
                about.subject(),
                noted(
                        replace,
                        nameChange(own, about),
                        (subject, slot) -> timed.thenAccept(
                                date -> tasks.run(new Replacement(change, replace, date, subject, slot)::start))));
    }

    private void startCancel(ApplicationRequest.Cancel cancel) {
        ChangeRequest change = received(cancel);
        Given about = trace(cancel.target(), cancel.origin().sequence());
        LeftCancels.Cancel unanswered = new LeftCancels.Cancel(change, about.subject());
        cancels.add(unanswered);
        OrderKey own = sessionContext.ownKey(cancel);
        Runnable named = nameChange(own, about);
        Runnable answered = () -> {
            named.run();
            cancels.remove(unanswered);
        };
        long lastEntry = lastToken;
        requests.takeCancel(
                own.contract(),
                about.subject(),
                refsOf(own),
                subject -> giveUpEntries(subject.root(), lastEntry),
                noted(cancel, answered, (subject, slot) -> new Cancellation(change, cancel, subject, slot).start()));
    }

    /** Returns the task to run once the cancel or replacement has been answered. */
    private Runnable nameChange(OrderKey own, Given about) {
        Runnable answered = names.give(own, about, true);
        Runnable lapse = lapse(own, about);
        return () -> {
            answered.run();
            lapse.run();
        };
    }

    /** For as long as a change may be replayed or named, so must the requests through which its order was traced. */
    private Runnable lapse(OrderKey own, Given about) {
        Runnable gone =
                about.since() < about.sequence() ? sessionContext.checkpoints().stayBefore(about.since()) : () -> {};
        return () -> names.expireOnceRead(own, about, gone);
    }

    /** Completes once each NewOrderSingle with this name, up to this token, has been entered or rejected. */
    private CompletableFuture<?> giveUpEntries(OrderRef ref, long lastEntry) {
        return CompletableFuture.allOf(entries.getOrDefault(ref, new ArrayDeque<>()).stream()
                .filter(entry -> entry.token() <= lastEntry)
                .map(OrderEntry::giveUp)
                .toArray(CompletableFuture[]::new));
    }

    private ChangeRequest received(ApplicationRequest.Change message) {
        return new ChangeRequest(sessionContext, message, sessionContext.dates().next(message.origin()));
    }

    private Given trace(OrderTarget target, long sequence) {
        String trader = sessionContext.trader().name();
        target.key(trader); // Refuses an impossible ClOrdID, even beside an OrderID.
        return names.trace(target.ref(trader), sequence, resentOrders > 0);
    }

    private static List<OrderRef> refsOf(OrderKey key) {
        return List.of(new OrderRef.ByKey(key));
    }

    /** The checkpoint stays behind the request until the work has finished. */
    private BiConsumer<Subject, RequestSlot> noted(
            ApplicationRequest request, Runnable afterwards, BiConsumer<Subject, RequestSlot> work) {
        Runnable answered = sessionContext.checkpoints().began(request.origin().sequence());
        return (subject, slot) -> work.accept(subject, slot.andOnceDone(() -> {
            afterwards.run();
            answered.run();
        }));
    }

    private void takeListing(ApplicationRequest request, Consumer<Runnable> work) {
        Runnable answered = sessionContext.checkpoints().began(request.origin().sequence());
        requests.takeListing(done -> work.accept(() -> {
            answered.run();
            done.run();
        }));
    }
}
