package io.crossvenue.client;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends a request to one router, and to all the others if that has not taken it within a head start. */
final class Hedge {
    private Hedge() {}

    interface Sender {
        HttpResponse<String> sendTo(int router) throws IOException, InterruptedException;
    }

    /** Returns a router and its answer: the first success, or else the first refusal. It throws if none answers. */
    static Map.Entry<Integer, HttpResponse<String>> first(int routers, int usual, Duration headStart, Sender sender)
            throws IOException, InterruptedException {
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            CompletionService<Map.Entry<Integer, HttpResponse<String>>> answers =
                    new ExecutorCompletionService<>(threads);
            for (int i = 0; i < routers; i++) {
                int router = i;
                var unused = answers.submit(() -> {
                    Thread.sleep(router == usual ? 0 : headStart.toMillis());
                    return Map.entry(router, sender.sendTo(router));
                });
            }
            Map.Entry<Integer, HttpResponse<String>> refusal = null;
            Throwable failure = null;
            for (int i = 0; i < routers; i++) {
                try {
                    Map.Entry<Integer, HttpResponse<String>> answer =
                            answers.take().get();
                    if (answer.getValue().statusCode() < 300) {
                        return answer;
                    }
                    refusal = refusal == null ? answer : refusal;
                } catch (ExecutionException e) {
                    failure = e.getCause();
                }
            }
            if (refusal == null) {
                throw new IOException("no router answered", failure);
            }
            return refusal;
        } finally {
            threads.shutdownNow();
        }
    }
}
