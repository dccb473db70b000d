package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.core.Refusal;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A session's calls to the cluster. */
final class ClusterRequests {
    static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final SessionTasks tasks;
    private final ReportedOrders reportedOrders;
    private final Reporter reporter;
    private final Repeats<Integer> repeats;
    private final Map<Long, CompletableFuture<?>> underWay = new HashMap<>();

    /** Hears a refusal, and whether any attempt or copy may have reached a leader unanswered. */
    interface Refused {
        void accept(Refusal refusal, boolean inDoubt);
    }

    ClusterRequests(SessionTasks tasks, ReportedOrders reportedOrders, Reporter reporter) {
        this.tasks = tasks;
        this.reportedOrders = reportedOrders;
        this.reporter = reporter;
        repeats = new Repeats<>(tasks.loop());
    }

    SessionTasks tasks() {
        return tasks;
    }

    /** Completes once each call that is now under way has been answered or has failed. */
    CompletableFuture<?> allEnded() {
        return CompletableFuture.allOf(underWay.values().toArray(CompletableFuture[]::new))
                .handle((unused, failure) -> null);
    }

    /** Whether asking again later could give another answer. */
    static boolean passing(Refusal refusal) {
        return switch (refusal.kind()) {
            case TOO_FAST, FLOODED, UNAVAILABLE, OUTCOME_UNKNOWN -> true;
            case INVALID, NOT_FOUND, CONFLICT, OVERTAKEN, NOT_ALLOWED, NEVER_ENTERED, FORGOTTEN, MAY_BE_LOST -> false;
        };
    }

    /** A name that may be lost is searched for like any that is not found. The leader, which is asked last, brings the doubt back. */
    static Refusal refusalIn(Throwable failure) {
        if ((failure instanceof CompletionException ? failure.getCause() : failure) instanceof Refusal refusal) {
            return refusal.kind() == Refusal.Kind.MAY_BE_LOST
                    ? new Refusal(Refusal.Kind.NOT_FOUND, refusal.detail())
                    : refusal;
        }
        throw new IllegalStateException(failure);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    <T> void call(Supplier<CompletableFuture<T>> request, Consumer<T> answered, Consumer<Refusal> refused) {
        long call = reportedOrders.callBegan();
        CompletableFuture<T> asked = request.get();
        underWay.put(call, asked);
        // Unlike whenComplete, handle gives a failure no stack trace, and a flood is mostly refusals.
        asked.handle((answer, failure) -> {
            underWay.remove(call);
            tasks.run(() -> {
                if (failure == null) {
                    answered.accept(answer);
                } else {
                    refused.accept(refusalIn(failure));
                }
                reportedOrders.callEnded(call);
                reporter.forget();
            });
            return null;
        });
    }

    /**
     * Makes a change that is safe to repeat. Once any attempt may have been saved, here or on another router, a passing
     * refusal proves nothing, so the change is repeated until a leader answers.
     */
    <T> void change(
            int shard, Supplier<CompletableFuture<T>> request, boolean inDoubt, Consumer<T> saved, Refused refused) {
        call(
                request,
                answer -> {
                    settled(shard);
                    saved.accept(answer);
                },
                refusal -> {
                    if (!passing(refusal)) {
                        settled(shard);
                    }
                    if (leavesDoubt(refusal, inDoubt)) {
                        repeat(shard, RETRY_NS, () -> change(shard, request, true, saved, refused));
                    } else {
                        refused.accept(refusal, inDoubt);
                    }
                });
    }

    static boolean leavesDoubt(Refusal refusal, boolean inDoubt) {
        return inDoubt ? passing(refusal) : refusal.kind() == Refusal.Kind.OUTCOME_UNKNOWN;
    }

    /** The attempt takes its turn among the session's other {@link Repeats} for this shard. */
    void repeat(int shard, long waitNs, Runnable attempt) {
        repeats.later(shard, waitNs, () -> tasks.run(attempt));
    }

    void settled(int shard) {
        repeats.settled(shard);
    }

    void retry(Runnable attempt) {
        tasks.later(RETRY_NS, attempt);
    }
}
