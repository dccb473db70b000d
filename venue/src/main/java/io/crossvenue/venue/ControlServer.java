package io.crossvenue.venue;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import io.crossvenue.platform.Address;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.ListingSettings;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.json.JsonObject;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A venue's control API over HTTP. A call is answered once the engine has carried it out. */
final class ControlServer implements AutoCloseable {
    private static final int BODY_BYTES_MAX = 1 << 20;

    private final ObjectMapper json = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);
    private final Venue venue;
    private final Vertx vertx;
    private final Address address;

    ControlServer(Venue venue, Address wanted) {
        this.venue = venue;
        vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        Router routes = routes();
        HttpServer server = vertx.createHttpServer().requestHandler(request -> {
            // Every body is JSON, although curl and others call it a form unless told.
            request.headers().remove(HttpHeaders.CONTENT_TYPE);
            routes.handle(request);
        });
        try {
            server.listen(wanted.port(), wanted.host())
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            close();
            throw new UncheckedIOException(new IOException("cannot listen on " + wanted + ": " + e.getMessage(), e));
        }
        address = new Address(wanted.host(), server.actualPort());
    }

    Address address() {
        return address;
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    private Router routes() {
        Router routes = Router.router(vertx);
        routes.route().handler(BodyHandler.create(false).setBodyLimit(BODY_BYTES_MAX));
        routes.put("/book/:contract").handler(call -> {
            String contract = call.pathParam("contract");
            change(call, OtherOrders.class, orders -> venue.setBook(contract, orders));
        });
        routes.put("/listings/:contract").handler(call -> {
            String contract = call.pathParam("contract");
            change(call, ListingSettings.class, terms -> venue.play(new VenueEvent.SetListing(contract, terms)));
        });
        routes.put("/faults").handler(call -> change(call, Faults.class, venue::setFaults));
        routes.put("/settings").handler(call -> change(call, SettingsChange.class, venue::setSettings));
        routes.post("/events").handler(call -> change(call, VenueEvent.class, venue::play));
        routes.get("/stats").handler(call -> answer(call, venue::stats));
        routes.errorHandler(400, call -> problem(call, 400, "the request is not valid HTTP"));
        routes.errorHandler(
                404, call -> problem(call, 404, "there is no " + call.request().path()));
        routes.errorHandler(
                405,
                call -> problem(
                        call,
                        405,
                        call.request().path() + " does not take "
                                + call.request().method()));
        routes.errorHandler(413, call -> problem(call, 413, "the body is over " + BODY_BYTES_MAX + " bytes"));
        return routes;
    }

    private <T> void change(RoutingContext call, Class<T> type, Consumer<T> action) {
        Buffer body = call.body().buffer();
        T value;
        try {
            value = body == null || body.length() == 0 ? null : json.readValue(body.getBytes(), type);
        } catch (IOException e) {
            problem(call, 400, describe(e));
            return;
        }
        if (value == null) {
            problem(call, 400, "the body must be a JSON object");
            return;
        }
        answer(call, () -> {
            action.accept(value);
            return Map.of();
        });
    }

    private void answer(RoutingContext call, Supplier<Object> work) {
        Future.fromCompletionStage(CompletableFuture.supplyAsync(work, venue.loop()), vertx.getOrCreateContext())
                .onSuccess(result -> call.response()
                        .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                        .end(json.valueToTree(result).toString()))
                .onFailure(failure -> {
                    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
                    if (cause instanceof NoSuchElementException || cause instanceof IllegalArgumentException) {
                        problem(
                                call,
                                cause instanceof NoSuchElementException ? 404 : 400,
                                String.valueOf(cause.getMessage()));
                    } else {
                        // The engine may be half changed, so this halts it as any other failed task would.
                        venue.loop().execute(() -> {
                            throw new IllegalStateException("a control call failed", cause);
                        });
                    }
                });
    }

    private static String describe(IOException failure) {
        if (failure instanceof UnrecognizedPropertyException e) {
            return "unknown key " + e.getPropertyName();
        }
        if (failure instanceof InvalidTypeIdException e) {
            return e.getTypeId() == null ? "do is missing" : "do cannot be " + e.getTypeId() + " on a venue";
        }
        if (failure instanceof ValueInstantiationException e && e.getCause() != null) {
            return String.valueOf(e.getCause().getMessage());
        }
        if (failure instanceof JsonMappingException e && !(e.getCause() instanceof JacksonException)) {
            String path = e.getPath().stream()
                    .map(step -> Objects.requireNonNullElse(step.getFieldName(), String.valueOf(step.getIndex())))
                    .collect(Collectors.joining("."));
            return path.isEmpty() ? "the body must be one JSON object" : path + " has the wrong type or value";
        }
        return "the body is not JSON: " + (failure instanceof JacksonException e ? e.getOriginalMessage() : failure);
    }

    private static void problem(RoutingContext call, int status, String detail) {
        JsonObject problem = new JsonObject()
                .put("title", HttpResponseStatus.valueOf(status).reasonPhrase())
                .put("status", status)
                .put("detail", detail);
        call.response()
                .setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/problem+json")
                .end(problem.encode());
    }
}
