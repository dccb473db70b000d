package io.crossvenue.lab.sim;

import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection from the traders' machine to one router process. Each way it keeps order, and takes a fixed time. */
final class Channel {
    private static final long ONE_WAY_NS = 60_000;

    private final Loop home;
    private final @Nullable Incarnation far;
    private final Runnable reset;
    private boolean closed;

    /** If the router is down, {@code onFailure} hears so. A machine without power says nothing until it is back. */
    Channel(Loop home, SimRouter router, Consumer<String> onFailure) {
        this.home = home;
        far = router.running();
        reset = () -> toTrader(() -> {
            closed = true;
            onFailure.accept(far == null ? "connection refused" : "connection reset");
        });
        if (far == null) {
            reset.run();
        } else {
            far.onReset.add(reset);
        }
    }

    /** Makes one call on a connection of its own. A refusal counts as a failure. */
    static <T> void callOnce(
            Loop home,
            SimRouter router,
            Function<Front, CompletableFuture<T>> request,
            Consumer<T> answer,
            Consumer<String> onFailure) {
        Channel channel = new Channel(home, router, onFailure);
        channel.call(
                request,
                result -> {
                    channel.close();
                    answer.accept(result);
                },
                refusal -> {
                    channel.close();
                    onFailure.accept(refusal.detail());
                });
    }

    void send(Consumer<Front> request) {
        if (far != null) {
            far.loop.schedule(ONE_WAY_NS, () -> request.accept(far.front));
        }
    }

    /** For the router's side. */
    void reply(Runnable answer) {
        if (far != null && far.host.alive()) {
            toTrader(answer);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    <T> void call(Function<Front, CompletableFuture<T>> request, Consumer<T> answer, Consumer<Refusal> refused) {
        send(front -> request.apply(front)
                .whenComplete((result, failure) -> reply(() -> {
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    if (cause == null) {
                        answer.accept(result);
                    } else if (cause instanceof Refusal refusal) {
                        refused.accept(refusal);
                    } else {
                        throw new IllegalStateException("a front failed with something other than a refusal", cause);
                    }
                })));
    }

    void close() {
        closed = true;
        if (far != null) {
            far.onReset.remove(reset);
        }
    }

    private void toTrader(Runnable task) {
        home.schedule(ONE_WAY_NS, () -> {
            if (!closed) {
                task.run();
            }
        });
    }
}
