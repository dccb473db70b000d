package io.crossvenue.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.api.http.LocalRouter;
import io.crossvenue.api.http.TimingHeaders;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API, and moves on to the next router when one is down, has no leader, or leaves an outcome unknown. Every
 * attempt at a change says when it was decided, so that none can undo a later change.
 */
public final class ApiClient {
    public static final ObjectMapper JSON = new ObjectMapper();

    /** A router answers within five seconds, if only with a 504. */
    private static final Duration ANSWER = Duration.ofSeconds(8);

    private static final Duration AWAKE = Duration.ofSeconds(1);
    private static final Duration UPLOAD = Duration.ofMinutes(1);
    private static final String CSV = "text/csv";
    private static final String JSON_TYPE = "application/json";
    private static final long DELAY_MILLIS = 200;

    private final List<String> routers;
    private final HttpClient http;
    private String authorization;
    private int current;

    /** By router: its data folder, if that is on this machine and its rescue key may stand in for the operator's. */
    private Map<Integer, Path> dataDirs = Map.of();

    private @Nullable Path rescueKey;

    /** The id of the only router that may act on this client's calls. */
    private @Nullable Integer addressee;

    private Survey.@Nullable Reading clock;

    /** A command's first change was decided when the command began, however long it took to find a router. */
    private final long beganNs;

    /** When the latest change was decided, by the routers' clock. */
    private @Nullable Instant decided;

    private boolean inDoubt;

    /** @param decided null for a call that changes nothing */
    private record Request(
            String method,
            String path,
            String type,
            BodyPublisher body,
            @Nullable Instant decided,
            Duration patience,
            boolean mayRepeat) {
        Request(String method, String path, String type, BodyPublisher body, @Nullable Instant decided) {
            this(method, path, type, body, decided, type.equals(CSV) ? UPLOAD : ANSWER, false);
        }
    }

    public ApiClient(List<String> routers, String key, @Nullable Path authority) throws IOException {
        this(System.nanoTime(), checked(routers), "Bearer " + key, HttpClients.of(authority));
        // The JDK's own complaint would print the key.
        Refusal.require(key.matches("[!-~]+"), "the key must be one word of printable ASCII");
    }

    private ApiClient(long beganNs, List<String> routers, String authorization, HttpClient http) {
        this.beganNs = beganNs;
        this.routers = routers;
        this.authorization = authorization;
        this.http = http;
    }

    /** A client of {@link #only} one of these routers then uses its rescue key, if the router asks for that. */
    void rescueFrom(Map<Integer, Path> folders) {
        dataDirs = folders;
    }

    /**
     * A client of one router only, for the calls that act on the router that gets them. The given URLs are tried before the
     * one that the cluster publishes, which may be a balancer's.
     */
    public ApiClient only(int id) throws IOException, InterruptedException {
        Survey.Reading any = survey(routers).any(current);
        String published = any.status()
                .path("routers")
                .valueStream()
                .filter(router -> router.path("id").asInt() == id)
                .map(router -> router.path("http").asText())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("this cluster has no router " + id));
        List<String> urls =
                Stream.concat(routers.stream(), Stream.of(published)).distinct().toList();
        Survey.Reading own =
                any.status().path("id").asInt() == id ? any : survey(urls).of(id, any.router());
        ApiClient one = new ApiClient(beganNs, List.of(urls.get(own.router())), authorization, http);
        one.addressee = id;
        one.clock = own;
        one.rescueKey = dataDirs.containsKey(id) ? dataDirs.get(id).resolve(LocalRouter.RESCUE_KEY_FILE) : null;
        return one;
    }

    /**
     * Ends every HTTP client of a process that is about to exit. The JVM would wait 300 ms for their threads, and Java 17
     * cannot close a client.
     */
    public static void stopAll() {
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("HttpClient-.*-SelectorManager"))
                .forEach(Thread::interrupt);
    }

    /** Makes any text safe as one part of a path, or as a parameter's value. */
    public static String escape(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** By the routers' clock, since this machine's may be wrong. */
    public Instant now() throws IOException, InterruptedException {
        return clock().timeAt(System.nanoTime()).truncatedTo(ChronoUnit.MICROS);
    }

    public JsonNode get(String path) throws IOException, InterruptedException {
        return json(new Request("GET", path, JSON_TYPE, BodyPublishers.noBody(), null), false);
    }

    /** A read that may take minutes. */
    public JsonNode report(String path) throws IOException, InterruptedException {
        return json(
                new Request("GET", path, JSON_TYPE, BodyPublishers.noBody(), null, Duration.ofHours(1), false), false);
    }

    /** A POST that changes nothing. */
    public JsonNode ask(String path, JsonNode body) throws IOException, InterruptedException {
        return json(new Request("POST", path, JSON_TYPE, bytes(body), null), false);
    }

    /** Makes a change. Fields whose value is null are sent so, and the API takes them as left out. */
    public JsonNode call(String method, String path, @Nullable JsonNode body) throws IOException, InterruptedException {
        return json(new Request(method, path, JSON_TYPE, bytes(body), decide()), false);
    }

    /** Makes a change that the command has only now worked out, however long ago it began. */
    public JsonNode callAsOfNow(String method, String path, JsonNode body) throws IOException, InterruptedException {
        decided = now();
        return repeat(method, path, body, false);
    }

    /** Submits an order under an id that its user gave, and that an earlier command may therefore have sent. */
    public JsonNode submitPerhapsAgain(String path, JsonNode order) throws IOException, InterruptedException {
        Instant first = decided == null ? decide() : decided;
        return json(new Request("POST", path, JSON_TYPE, bytes(order), first, ANSWER, true), false);
    }

    /**
     * A PUT that silent routers must not hold up, so all the others are asked at once if the first does not take it soon.
     * Each attempt is a decision of its own, so none says when it was made.
     */
    public void renew(String path, JsonNode body, Duration patience) throws IOException, InterruptedException {
        Request request = new Request("PUT", path, JSON_TYPE, bytes(body), null, patience, false);
        Map.Entry<Integer, HttpResponse<String>> best = Hedge.first(
                routers.size(),
                current,
                patience.dividedBy(3),
                router -> exchange(build(request, router), () -> 0, BodyHandlers.ofString()));
        current = best.getKey();
        HttpResponse<String> answer = best.getValue();
        if (answer.statusCode() >= 500) {
            throw new IOException(detail(answer));
        } else if (answer.statusCode() >= 300) {
            throw refused(answer);
        }
    }

    /** Sends the latest change, or a part of it, in another form. It keeps its date. */
    public JsonNode repeat(String method, String path, JsonNode body, boolean mayBeSaved)
            throws IOException, InterruptedException {
        return json(new Request(method, path, JSON_TYPE, bytes(body), Objects.requireNonNull(decided)), mayBeSaved);
    }

    /** Whether the latest call had an attempt, before its last, that may have been saved. */
    public boolean wasInDoubt() {
        return inDoubt;
    }

    public JsonNode upload(String path, Path csv) throws IOException, InterruptedException {
        return json(
                new Request("POST", path, CSV, BodyPublishers.ofByteArray(Files.readAllBytes(csv)), decide()), false);
    }

    /** Fills an existing file, and returns the cursor that came with it, or "". A download that breaks off or stalls starts again on the next router. */
    String download(String path, Path file) throws IOException, InterruptedException {
        return send(
                new Request("GET", path, JSON_TYPE, BodyPublishers.noBody(), null),
                false,
                answer -> HttpResponse.BodySubscribers.mapping(
                        HttpResponse.BodySubscribers.ofFile(
                                file, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING),
                        saved -> answer.headers()
                                .firstValue(TimingHeaders.CURSOR)
                                .orElse("")),
                file.toFile()::length);
    }

    public int routerCount() {
        return routers.size();
    }

    /** Each call tries the next router that answers. */
    public CompletableFuture<WebSocket> openSocket(String path, WebSocket.Listener listener)
            throws InterruptedException {
        try {
            current = survey(routers).any(current).router();
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        URI uri = URI.create(routers.get(current).replaceFirst("http", "ws") + path);
        current = (current + 1) % routers.size();
        return http.newWebSocketBuilder()
                .connectTimeout(HttpClients.CONNECT)
                .header("Authorization", authorization)
                .buildAsync(uri, listener);
    }

    private Survey survey(List<String> urls) {
        return new Survey(urls, url -> status(url, ANSWER));
    }

    private HttpResponse<String> status(String url, Duration patience) throws IOException, InterruptedException {
        return exchange(
                HttpRequest.newBuilder(URI.create(url + "/v1/status"))
                        .timeout(patience)
                        .build(),
                () -> 0,
                BodyHandlers.ofString());
    }

    private Survey.Reading clock() throws IOException, InterruptedException {
        if (clock == null) {
            clock = survey(routers).withLeader(current);
            current = clock.router();
        }
        return clock;
    }

    private Instant decide() throws IOException, InterruptedException {
        long decidedNs = decided == null ? beganNs : System.nanoTime();
        decided = clock().timeAt(decidedNs).truncatedTo(ChronoUnit.MICROS);
        return decided;
    }

    private JsonNode json(Request request, boolean mayBeSaved) throws IOException, InterruptedException {
        return JSON.readTree(send(request, mayBeSaved, BodyHandlers.ofString(), () -> 0));
    }

    private String send(
            Request request, boolean mayBeSaved, HttpResponse.BodyHandler<String> success, LongSupplier received)
            throws IOException, InterruptedException {
        Attempts attempts = new Attempts(routers);
        boolean change = request.decided() != null;
        String partly = null;
        inDoubt = mayBeSaved;
        for (; ; current = (current + 1) % routers.size()) {
            HttpResponse<String> answer = null;
            try {
                if (partly != null) {
                    requireAwake();
                }
                answer = exchange(
                        build(request, current),
                        received,
                        head -> (head.statusCode() < 300 ? success : BodyHandlers.ofString()).apply(head));
            } catch (IOException e) {
                inDoubt |= attempts.failed(current, e) && change;
            }
            if (answer != null) {
                int status = answer.statusCode();
                if (status < 300) {
                    return answer.body();
                }
                String trouble = detail(answer);
                if (status == 401 && trouble.contains(LocalRouter.RESCUE_KEY_FILE) && takeRescueKey()) {
                    continue;
                } else if (status < 500 && status != LocalRouter.MISDIRECTED) {
                    refuse(request, answer, partly, attempts.why());
                } else if (problem(answer).has("lost")) {
                    throw refused(answer);
                }
                // The routers spread an edit of the desk by themselves. An upload's later steps, or a trader's change,
                // need the repeat.
                boolean spreads = request.path().startsWith("/v1/admin/")
                        && !request.type().equals(CSV);
                partly = problem(answer).has("shardsWithIt") && spreads ? trouble : partly;
                // A balancer may say 503 of a request that it had passed on.
                inDoubt |= change
                        && status >= 500
                        && (status != 503 || problem(answer).isMissingNode());
                // A cancel-all that was held up has ended the orders that surely came before it.
                inDoubt |= request.method().equals("DELETE")
                        && request.path().startsWith("/v1/orders")
                        && problem(answer).path("code").asText().equals("held-up");
                attempts.answered(current, trouble);
            }
            if (partly != null && attempts.allTried()) {
                throw new PartlyInForce(partly);
            } else if (attempts.exhausted()) {
                throw inDoubt ? new OutcomeUnknown(attempts.why(), false) : new IOException(attempts.why());
            }
            Thread.sleep(answer != null || attempts.allTried() ? DELAY_MILLIS : 0);
        }
    }

    /** A change that is partly in force needs no repeat, so its user is not kept waiting for a frozen router. */
    private void requireAwake() throws IOException, InterruptedException {
        status(routers.get(current), AWAKE);
    }

    /** Always throws. {@code earlier} is why the call had to be repeated, or empty. */
    private void refuse(Request request, HttpResponse<String> answer, @Nullable String partly, String earlier)
            throws IOException {
        int status = answer.statusCode();
        String trouble = detail(answer);
        // An order's repeat is recognised first, so these speak for every earlier attempt too.
        boolean forAll = status == 410 || (status == 409 && request.path().startsWith("/v1/orders"));
        if (partly != null) {
            throw new PartlyInForce(partly + "; a repeat was then refused: " + trouble);
        } else if (inDoubt && !forAll) {
            throw new OutcomeUnknown(trouble, true);
        }
        if (status == 410) {
            throw new TooLate(earlier.isEmpty() ? trouble : trouble + " (until then: " + earlier + ")");
        }
        throw status == 400 ? new IllegalArgumentException(trouble) : refused(answer);
    }

    private static Refused refused(HttpResponse<String> answer) throws IOException {
        return new Refused(problem(answer).path("code").asText(), detail(answer));
    }

    private HttpRequest build(Request request, int router) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(routers.get(router) + request.path()))
                .timeout(request.patience())
                .headers("Authorization", authorization, "Content-Type", request.type())
                .method(request.method(), request.body());
        if (request.decided() != null) {
            builder.header(TimingHeaders.DECIDED, request.decided().toString());
        }
        if (request.method().equals("POST") && request.path().endsWith("/orders")) {
            builder.header(TimingHeaders.MAY_REPEAT, String.valueOf(request.mayRepeat()));
        }
        if (addressee != null) {
            builder.header(LocalRouter.ADDRESSEE_HEADER, addressee.toString());
        }
        return builder.build();
    }

    private static BodyPublisher bytes(@Nullable JsonNode body) throws IOException {
        return BodyPublishers.ofByteArray(body == null ? new byte[0] : JSON.writeValueAsBytes(body));
    }

    private boolean takeRescueKey() throws IOException {
        Path file = rescueKey;
        rescueKey = null;
        if (file == null || !Files.isReadable(file)) {
            return false;
        }
        authorization = "Bearer " + Files.readString(file).strip();
        return true;
    }

    /** A request's own timeout ends with the answer's head, so a body that stops arriving is timed here. */
    private HttpResponse<String> exchange(
            HttpRequest request, LongSupplier received, HttpResponse.BodyHandler<String> handler)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<String>> answer = http.sendAsync(request, handler);
        long silenceMillis = request.timeout().orElseThrow().toMillis();
        while (true) {
            long before = received.getAsLong();
            try {
                return answer.get(silenceMillis, TimeUnit.MILLISECONDS);
            } catch (ExecutionException e) {
                throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
            } catch (TimeoutException e) {
                if (received.getAsLong() == before) {
                    answer.cancel(true);
                    throw new HttpTimeoutException("nothing came for " + silenceMillis / 1_000 + " s");
                }
            }
        }
    }

    static String detail(HttpResponse<String> answer) throws IOException {
        return problem(answer)
                .path("detail")
                .asText(answer.uri() + " answered " + answer.statusCode() + ", and does not seem to be a router");
    }

    private static JsonNode problem(HttpResponse<String> answer) throws IOException {
        return answer.headers().firstValue("Content-Type").orElse("").startsWith("application/problem+json")
                ? JSON.readTree(answer.body())
                : JSON.missingNode();
    }

    private static List<String> checked(List<String> urls) {
        urls.forEach(url -> Refusal.require(
                url.matches("https?://[^/\\s_]+/?"),
                "'" + url + "' is not a router's URL, such as https://host:8100"
                        + (url.contains("_") ? "; a host name cannot have '_'" : "")));
        return urls.stream().map(url -> url.replaceFirst("/$", "")).toList();
    }

    /** One more parameter for a query that has begun, or nothing if the value is null. */
    public static String andIfGiven(String name, @Nullable String value) {
        return value == null ? "" : "&" + name + "=" + escape(value);
    }
}
