package io.crossvenue.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a router by its status, and reads its clock. A router that is slow to answer does not hold up the next. */
final class Survey {
    private static final long HEAD_START_MILLIS = 500;
    private static final long DELAY_MILLIS = 100;
    private static final long PRECISE_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int REREADS_MAX = 2;

    private final List<String> routers;
    private final Asker asker;

    /** Calls {@code GET /v1/status}, from any thread. */
    interface Asker {
        HttpResponse<String> status(String url) throws IOException, InterruptedException;
    }

    /** A router's status, which it gave between these two readings of this process's clock. */
    record Reading(int router, JsonNode status, long askedNs, long answeredNs) {
        /** It errs late, by under one round trip, so that a user's last word never seems older than an earlier one. */
        Instant timeAt(long nanoTime) {
            return Instant.parse(status.path("time").asText()).plusNanos(nanoTime - askedNs);
        }

        long tookNs() {
            return answeredNs - askedNs;
        }
    }

    Survey(List<String> routers, Asker asker) {
        this.routers = routers;
        this.asker = asker;
    }

    Reading any(int first) throws IOException, InterruptedException {
        return find(first, status -> true, (attempts, other) -> {});
    }

    /** A router that hears no leader may be cut off from the other clocks, and could save no change anyway. */
    Reading withLeader(int first) throws IOException, InterruptedException {
        return find(
                first,
                status -> status.path("leaderInReach").asBoolean()
                        || status.path("serving").asBoolean(),
                (attempts, other) -> attempts.answered(
                        other.router(), "no router that answers has a leader in reach; nothing was sent"));
    }

    Reading of(int id, int first) throws IOException, InterruptedException {
        try {
            return find(
                    first,
                    status -> status.path("id").asInt() == id,
                    (attempts, other) -> attempts.absent(
                            other.router(),
                            routers.get(other.router()) + " is router "
                                    + other.status().path("id")));
        } catch (IOException e) {
            throw new IOException(
                    "router " + id + " was not reached (" + e.getMessage()
                            + "); if it runs, give its own address with --url",
                    e);
        }
    }

    private Reading find(int first, Predicate<JsonNode> wanted, BiConsumer<Attempts, Reading> passedOver)
            throws IOException, InterruptedException {
        Attempts attempts = new Attempts(routers);
        ExecutorService threads = Executors.newCachedThreadPool();
        CompletionService<Reading> answers = new ExecutorCompletionService<>(threads);
        IdentityHashMap<Future<Reading>, Integer> asked = new IdentityHashMap<>();
        try {
            for (int turn = 0; !attempts.exhausted(); turn++) {
                int next = (first + turn) % routers.size();
                if (!asked.containsValue(next)) {
                    Thread.sleep(turn < routers.size() ? 0 : DELAY_MILLIS);
                    asked.put(answers.submit(() -> read(next)), next);
                }
                Future<Reading> done = answers.poll(HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
                for (; done != null; done = answers.poll()) {
                    Reading reading = result(done, Objects.requireNonNull(asked.remove(done)), attempts);
                    if (reading != null && wanted.test(reading.status())) {
                        return sharpened(reading, wanted, threads);
                    } else if (reading != null) {
                        passedOver.accept(attempts, reading);
                    }
                }
            }
            throw new IOException(attempts.why());
        } finally {
            threads.shutdownNow();
        }
    }

    private static @Nullable Reading result(Future<Reading> done, int router, Attempts attempts)
            throws InterruptedException {
        try {
            return done.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof NoStatus refusal) {
                if (refusal.mayPass) {
                    attempts.answered(router, refusal.detail);
                } else {
                    attempts.absent(router, refusal.detail);
                }
            } else {
                attempts.failed(
                        router, e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause()));
            }
            return null;
        }
    }

    /** The first call of a process also loads classes and connects, which says nothing of when the clock was read. */
    private Reading sharpened(Reading first, Predicate<JsonNode> wanted, ExecutorService threads)
            throws InterruptedException {
        Reading best = first;
        for (int i = 0; i < REREADS_MAX && best.tookNs() > PRECISE_NS; i++) {
            try {
                Reading again = threads.submit(() -> read(first.router())).get(best.tookNs(), TimeUnit.NANOSECONDS);
                best = wanted.test(again.status()) && again.tookNs() < best.tookNs() ? again : best;
            } catch (ExecutionException | TimeoutException noBetter) {
                break;
            }
        }
        return best;
    }

    private Reading read(int router) throws IOException, InterruptedException {
        long askedNs = System.nanoTime();
        HttpResponse<String> answer = asker.status(routers.get(router));
        long answeredNs = System.nanoTime();
        try {
            JsonNode status = ApiClient.JSON.readTree(answer.body());
            if (answer.statusCode() == 200 && status.has("time")) {
                return new Reading(router, status, askedNs, answeredNs);
            }
        } catch (JsonProcessingException notJson) {
            // It is told below.
        }
        throw new NoStatus(ApiClient.detail(answer), answer.statusCode() >= 500);
    }

    private static final class NoStatus extends IOException {
        private static final long serialVersionUID = 1;

        final String detail;
        final boolean mayPass;

        NoStatus(String detail, boolean mayPass) {
            super(detail);
            this.detail = detail;
            this.mayPass = mayPass;
        }
    }
}
