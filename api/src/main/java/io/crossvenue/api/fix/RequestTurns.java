package io.crossvenue.api.fix;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Starts one order's requests one after the other, in the order sent, whichever of its names each uses. */
final class RequestTurns {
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

    /** @param stepAside lets the order's later requests start, since this one can no longer change it */
    record Turn(Runnable stepAside, Runnable done) {}

    RequestTurns(SessionTasks tasks) {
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
        unfinished++;
        run(List.of(LISTING), work);
    }

    /** The same for a request about one order. It also waits for those that use any of the other names. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void take(String symbol, CompletableFuture<Subject> about, List<?> otherNames, BiConsumer<Subject, Runnable> work) {
        unfinished++;
        tracing.take(
                List.of(symbol),
                next -> about.thenAccept(subject -> tasks.run(() -> {
                    List<?> names = Stream.concat(Stream.of(subject.root(), subject.named()), otherNames.stream())
                            .toList();
                    if (subject.traced()) {
                        run(names, done -> work.accept(subject, done));
                        next.run();
                    } else {
                        // Any later request on the Symbol could be about the same order.
                        run(
                                names,
                                done -> work.accept(subject, () -> {
                                    done.run();
                                    next.run();
                                }));
                    }
                })));
    }

    /** The same for a replacement, which may give up its turn before it has been answered. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void takeReplacement(OrderKey own, CompletableFuture<Subject> about, BiConsumer<Subject, Turn> work) {
        take(
                own.contract(),
                about,
                List.of(new OrderRef.ByKey(own)),
                (subject, next) -> copies.take(List.of(own), nextCopy -> {
                    CompletableFuture<Boolean> aside = new CompletableFuture<>();
                    aside.thenRun(() -> {
                        unfinished++;
                        tasks.run(next);
                    });
                    work.accept(subject, new Turn(() -> aside.complete(true), () -> {
                        aside.complete(true);
                        unfinished--;
                        nextCopy.run();
                    }));
                }));
    }

    /** The same for a request that changes nothing, so that it holds up no request about another order. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void takeQuestion(String symbol, CompletableFuture<Subject> about, BiConsumer<Subject, Runnable> work) {
        unfinished++;
        about.thenAccept(subject -> tasks.run(() -> tracing.take(List.of(symbol), next -> {
            run(List.of(subject.root(), subject.named()), done -> work.accept(subject, done));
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
            BiConsumer<Subject, Runnable> work) {
        CompletableFuture<Subject> due = new CompletableFuture<>();
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        due.thenAccept(subject -> tasks.run(() -> work.accept(subject, () -> finished.complete(true))));
        take(symbol, about, otherNames, (subject, done) -> {
            finished.thenRun(done);
            due.complete(subject);
        });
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

    private void run(List<?> names, Consumer<Runnable> work) {
        running.take(
                names,
                done -> work.accept(() -> {
                    unfinished--;
                    done.run();
                }));
    }
}
