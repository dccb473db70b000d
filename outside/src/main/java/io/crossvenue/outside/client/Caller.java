package io.crossvenue.outside.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.outside.record.Event;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Json;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Makes HTTP calls with one key, and records each. */
record Caller(Routers routers, String trader, String key) {
    static final long PATIENCE = 120 * Micros.SECOND;

    record Answer(Call call, String body) {
        JsonNode json() {
            return Json.read(body, JsonNode.class);
        }
    }

    Answer once(Request request) throws InterruptedException {
        return at(routers.any(), request);
    }

    /** Repeats the call until its answer is conclusive, for two minutes at most. */
    Answer persist(Request request) throws InterruptedException {
        long deadline = Micros.now() + PATIENCE;
        Answer answer = once(request);
        while (!answer.call().conclusive() && Micros.now() < deadline) {
            Chance.pause(100, 600);
            answer = once(request);
        }
        return answer;
    }

    /** For a call without which the run cannot go on. */
    Answer require(Request request) throws InterruptedException {
        Answer answer = persist(request);
        if (!answer.call().succeeded()) {
            throw new IllegalStateException(request.method() + " " + request.path() + " failed: " + answer.call());
        }
        return answer;
    }

    Answer at(int router, Request request) throws InterruptedException {
        long sent = Micros.now();
        int status;
        String body;
        try {
            HttpResponse<String> response =
                    routers.http().send(build(router, request), HttpResponse.BodyHandlers.ofString());
            status = response.statusCode();
            body = response.body();
        } catch (IOException e) {
            // The JDK repeats only a GET by itself, so a change that found no connection was never sent.
            status = e instanceof ConnectException || e instanceof HttpConnectTimeoutException
                    ? Call.NO_CONNECTION
                    : Call.NO_ANSWER;
            body = e.toString();
        }
        long heard = Micros.now();
        boolean succeeded = status / 100 == 2;
        OrderView order = succeeded && request.returnsOrder() ? Json.read(body, OrderView.class) : null;
        Call call = new Call(
                heard,
                sent,
                trader,
                router,
                request.action(),
                request.subject(),
                status,
                order,
                succeeded ? null : body);
        routers.recorder().write(call);
        return new Answer(call, body);
    }

    private HttpRequest build(int router, Request request) {
        Object body = request.body();
        HttpRequest.Builder builder =
                HttpRequest.newBuilder(routers.urls().get(router).resolve(request.path()));
        if (request.decided() != null) {
            builder.header("Crossvenue-Decided", request.decided());
        }
        return builder.timeout(Routers.TIMEOUT)
                .header("Authorization", "Bearer " + key)
                .method(
                        request.method(),
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(Json.write(body)))
                .build();
    }

    void record(Event event) {
        routers.recorder().write(event);
    }
}
