package io.crossvenue.api.fix;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Starts one order's requests one after the other, in the order sent, whichever of its names each uses. */
final class RequestSlots {
    static final long CANCEL_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The name under which long answers take turns. */
    private static final String LISTING = "listing";

    private final SessionTasks tasks;
    /** A request waits here until it and those before it on its Symbol have been traced to their orders. */
    private final RequestSequencer tracing;

    private final RequestSequencer running;

    /** Replacements with one ClOrdID, so that none is saved while another's refusal has yet to be told. */
    private final RequestSequencer copies;

    private int unfinished;

    RequestSlots(SessionTasks tasks) {
        this.tasks = tasks;
        tracing = new RequestSequencer(tasks::soon);
        running = new RequestSequencer(tasks::soon);
        copies = new RequestSequencer(tasks::soon);
    }

    int unfinished() {
        return unfinished;
    }

    /** The work is given a task, which it runs once it has finished. */
    void takeListing(Consumer<Runnable> work) {
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        RequestSlot slot = begin(left);
        waitIn(running, List.of(LISTING), left, next -> work.accept(slot.done()));
    }

    /** Takes a request about one order. It also waits for those that use any of the other names. */
    void take(
            String symbol,
            CompletableFuture<Subject> about,
            List<?> otherNames,
            BiConsumer<Subject, RequestSlot> work) {
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        RequestSlot slot = begin(left);
        lineUp(symbol, about, otherNames, left, subject -> work.accept(subject, slot));
    }

    /** The same for a replacement. */
    void takeReplacement(OrderKey own, CompletableFuture<Subject> about, BiConsumer<Subject, RequestSlot> work) {
        take(
                own.contract(),
                about,
                List.of(new OrderRef.ByKey(own)),
                (subject, slot) ->
                        copies.take(List.of(own), nextCopy -> work.accept(subject, slot.andOnceDone(nextCopy))));
    }

    /** The same for a request that changes nothing, so that it holds up no request about another order. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void takeQuestion(String symbol, CompletableFuture<Subject> about, BiConsumer<Subject, RequestSlot> work) {
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        RequestSlot slot = begin(left);
        about.thenAccept(subject -> tasks.run(() -> tracing.take(List.of(symbol), next -> {
            waitIn(running, List.of(subject.root(), subject.named()), left, unused -> work.accept(subject, slot));
            next.run();
        })));
    }

    /**
     * The same for a cancel, which waits only so long for requests that keep being retried. Then it goes ahead of them, once
     * {@code orderKnown} says that its order has been entered or never will be.
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    void takeCancel(
            String symbol,
            CompletableFuture<Subject> about,
            List<?> otherNames,
            Function<Subject, CompletableFuture<?>> orderKnown,
            BiConsumer<Subject, RequestSlot> work) {
        CompletableFuture<Subject> due = new CompletableFuture<>();
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        RequestSlot slot = begin(left);
        due.thenAccept(subject -> tasks.run(() -> work.accept(subject, slot)));
        lineUp(symbol, about, otherNames, left, due::complete);
        if (!due.isDone()) {
            tasks.later(
                    CANCEL_PATIENCE_NS,
                    () -> about.thenAccept(subject -> {
                        if (!due.isDone()) {
                            orderKnown.apply(subject).thenRun(() -> due.complete(subject));
                        }
                    }));
        }
    }

    /** @param left completes once the request needs no place in any line, even if its turn has not come */
    private RequestSlot begin(CompletableFuture<Boolean> left) {
        unfinished++;
        return new RequestSlot(() -> left.complete(true), () -> {
            unfinished--;
            left.complete(true);
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void lineUp(
            String symbol,
            CompletableFuture<Subject> about,
            List<?> otherNames,
            CompletableFuture<Boolean> left,
            Consumer<Subject> work) {
        waitIn(
                tracing,
                List.of(symbol),
                left,
                next -> about.thenAccept(subject -> tasks.run(() -> {
                    List<Object> names = new ArrayList<>(List.of(subject.root(), subject.named()));
                    names.addAll(otherNames);
                    waitIn(running, names, left, unused -> work.accept(subject));
                    // Otherwise any later request on the Symbol could be about the same order.
                    if (subject.traced()) {
                        next.run();
                    }
                })));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static void waitIn(
            RequestSequencer line, List<?> names, CompletableFuture<Boolean> left, Consumer<Runnable> work) {
        left.thenRun(line.take(names, work));
    }
}
