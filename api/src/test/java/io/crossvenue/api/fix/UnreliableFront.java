package io.crossvenue.api.fix;

import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The way from a session to its cluster. The test decides which calls and answers are late, lost or refused. */
abstract class UnreliableFront extends FixOnlyFront {
    final Gate answers = new Gate();
    final Gate stream = new Gate();
    /** How the next calls fail. */
    final Deque<Failure> failures = new ArrayDeque<>();

    int calls;
    boolean down;
    /** Sessions can be neither opened nor saved. */
    boolean sessionsDown;

    Refusal whySessionsAreDown = new Refusal(Refusal.Kind.UNAVAILABLE, "no leader");

    /** While it is set, it picks calls that fail, that lose their answers, or that arrive after their callers gave up. */
    SplittableRandom faults;

    final Loop loop;
    private final List<Runnable> held = new ArrayList<>();
    private boolean holdsNext;
    private boolean losesNext;

    record Failure(Refusal.Kind kind, boolean saved) {}

    /** Lets deliveries through at once, or holds them in order. */
    final class Gate {
        private final Deque<Runnable> held = new ArrayDeque<>();
        private boolean shut;

        void shut() {
            shut = true;
        }

        void open() {
            shut = false;
            loop.execute(this::drain);
        }

        /** Lets the oldest delivery through a shut gate. Returns whether there was one. */
        boolean passOne() {
            Runnable oldest = held.poll();
            if (oldest != null) {
                loop.execute(oldest);
            }
            return oldest != null;
        }

        void pass(Runnable delivery) {
            held.add(delivery);
            loop.execute(this::drain);
        }

        private void drain() {
            while (!shut && !held.isEmpty()) {
                held.remove().run();
            }
        }
    }

    UnreliableFront(Loop loop) {
        this.loop = loop;
    }

    /** The next submit or amendment reaches the ledger only at {@link #release}. */
    void holdNextChange() {
        holdsNext = true;
    }

    /** The same, and its caller is told at once that its outcome is unknown. */
    void loseNextChange() {
        holdsNext = true;
        losesNext = true;
    }

    void release() {
        held.forEach(loop::execute);
        held.clear();
    }

    <T> CompletableFuture<T> change(Supplier<T> work) {
        if (!holdsNext) {
            return call(work);
        }
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        held.add(() -> released.complete(true));
        CompletableFuture<T> late = released.thenCompose(unused -> call(work));
        boolean lost = losesNext;
        holdsNext = false;
        losesNext = false;
        return lost ? CompletableFuture.failedFuture(new Refusal(Refusal.Kind.OUTCOME_UNKNOWN, "no answer")) : late;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    <T> CompletableFuture<T> call(Supplier<T> work) {
        calls++;
        int fault = faults == null ? -1 : faults.nextInt(30);
        if (fault < 0 || fault > 3) {
            return arrive(work);
        }
        CompletableFuture<T> late = new CompletableFuture<>();
        if (fault > 0) {
            long delayNs = fault == 1 ? 0 : faults.nextLong(TimeUnit.SECONDS.toNanos(3));
            loop.schedule(
                    delayNs,
                    () -> arrive(work).whenComplete((answer, failure) -> {
                        if (failure == null) {
                            late.complete(answer);
                        } else {
                            late.completeExceptionally(failure);
                        }
                    }));
        }
        if (fault < 3) {
            late.completeExceptionally(new Refusal(
                    fault == 0 ? Refusal.Kind.UNAVAILABLE : Refusal.Kind.OUTCOME_UNKNOWN, "the leader has changed"));
        }
        return late;
    }

    private <T> CompletableFuture<T> arrive(Supplier<T> work) {
        CompletableFuture<T> future = new CompletableFuture<>();
        Failure failure = down ? new Failure(Refusal.Kind.UNAVAILABLE, false) : failures.poll();
        try {
            T answer = failure == null || failure.saved() ? work.get() : null;
            if (failure != null) {
                throw new Refusal(failure.kind(), "the shard has no leader");
            }
            answers.pass(() -> future.complete(answer));
        } catch (Refusal refusal) {
            answers.pass(() -> future.completeExceptionally(refusal));
        }
        return future;
    }

    <T> CompletableFuture<T> sessionCall(Supplier<T> work) {
        CompletableFuture<T> future = new CompletableFuture<>();
        loop.execute(
                sessionsDown
                        ? () -> future.completeExceptionally(whySessionsAreDown)
                        : () -> future.complete(work.get()));
        return future;
    }
}
