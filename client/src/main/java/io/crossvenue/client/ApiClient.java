package io.crossvenue.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.api.http.LocalRouter;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Calls the HTTP API, and moves on to the next router when one is down, has no leader, or leaves an outcome unknown. */
public final class ApiClient {
    public static final ObjectMapper JSON = new ObjectMapper();

    private static final Duration CONNECT = Duration.ofSeconds(2);
    /** A router answers within five seconds, if only with a 504. */
    private static final Duration ANSWER = Duration.ofSeconds(8);

    private static final Duration UPLOAD = Duration.ofMinutes(1);
    private static final String CSV = "text/csv";
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final long DELAY_MILLIS = 200;
    private static final String IN_DOUBT =
            ". An attempt may have been saved: check before you do otherwise, or repeat it unchanged";

    private final List<String> routers;
    private final HttpClient http;
    private String authorization;
    private int current;

    /** By router: its data folder, if that is on this machine and its rescue key may stand in for the operator's. */
    private Map<Integer, Path> dataDirs = Map.of();

    private @Nullable Path rescueKey;

    /** A change got no final answer, and one of its attempts may have been saved. */
    public static final class OutcomeUnknown extends IOException {
        private static final long serialVersionUID = 1;

        private final String trouble;

        OutcomeUnknown(String trouble) {
            super(trouble + IN_DOUBT);
            this.trouble = trouble;
        }

        public String trouble() {
            return trouble;
        }
    }

    public ApiClient(List<String> routers, String key, @Nullable Path authority) throws IOException {
        this(checked(routers), "Bearer " + key, client(authority));
        // The JDK's own complaint would print the key.
        Refusal.require(key.matches("[!-~]+"), "the key must be one word of printable ASCII");
    }

    private ApiClient(List<String> routers, String authorization, HttpClient http) {
        this.routers = routers;
        this.authorization = authorization;
        this.http = http;
    }

    /** A client of {@link #only} one of these routers then uses its rescue key, if the router asks for that. */
    void rescueFrom(Map<Integer, Path> folders) {
        dataDirs = folders;
    }

    /** A client of one router only, for the calls that act on the router that gets them. */
    public ApiClient only(int id) throws IOException, InterruptedException {
        for (JsonNode router : get("/v1/status").path("routers")) {
            if (router.path("id").asInt() == id) {
                ApiClient one = new ApiClient(List.of(router.path("http").asText()), authorization, http);
                one.rescueKey = dataDirs.containsKey(id) ? dataDirs.get(id).resolve(LocalRouter.RESCUE_KEY_FILE) : null;
                return one;
            }
        }
        throw new IllegalArgumentException("this cluster has no router " + id);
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

    public JsonNode get(String path) throws IOException, InterruptedException {
        return call("GET", path, null);
    }

    /** Fields whose value is null are sent so, and the API takes them as left out. */
    public JsonNode call(String method, String path, @Nullable JsonNode body) throws IOException, InterruptedException {
        byte[] bytes = body == null ? new byte[0] : JSON.writeValueAsBytes(body);
        return JSON.readTree(send(method, path, "application/json", bytes, BodyHandlers.ofString(), () -> 0));
    }

    public JsonNode upload(String path, Path csv) throws IOException, InterruptedException {
        return JSON.readTree(send("POST", path, CSV, Files.readAllBytes(csv), BodyHandlers.ofString(), () -> 0));
    }

    /** Fills an existing file. A download that breaks off or stalls starts again on the next router. */
    public void download(String path, Path file) throws IOException, InterruptedException {
        send(
                "GET",
                path,
                "application/json",
                new byte[0],
                answer -> HttpResponse.BodySubscribers.mapping(
                        HttpResponse.BodySubscribers.ofFile(
                                file, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING),
                        Path::toString),
                file.toFile()::length);
    }

    /** Each call tries the next router. */
    public CompletableFuture<WebSocket> openSocket(String path, WebSocket.Listener listener) {
        URI uri = URI.create(routers.get(current).replaceFirst("http", "ws") + path);
        current = (current + 1) % routers.size();
        return http.newWebSocketBuilder()
                .connectTimeout(CONNECT)
                .header("Authorization", authorization)
                .buildAsync(uri, listener);
    }

    private String send(
            String method,
            String path,
            String type,
            byte[] body,
            HttpResponse.BodyHandler<String> success,
            LongSupplier received)
            throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        boolean inDoubt = false;
        String reached = "";
        int attempts = 0;
        int lastTimedOut = -routers.size();
        for (int unreached = 0; ; current = (current + 1) % routers.size()) {
            String router = routers.get(current);
            HttpRequest request = HttpRequest.newBuilder(URI.create(router + path))
                    .timeout(type.equals(CSV) ? UPLOAD : ANSWER)
                    .headers("Authorization", authorization, "Content-Type", type)
                    .method(method, BodyPublishers.ofByteArray(body))
                    .build();
            String trouble;
            boolean unknown = false;
            try {
                HttpResponse<String> answer = exchange(
                        request,
                        received,
                        head -> head.statusCode() < 300
                                ? success.apply(head)
                                : BodyHandlers.ofString().apply(head));
                if (answer.statusCode() < 300) {
                    return answer.body();
                }
                trouble = detail(answer);
                if (answer.statusCode() == 401 && trouble.contains(LocalRouter.RESCUE_KEY_FILE) && takeRescueKey()) {
                    continue;
                } else if (answer.statusCode() < 500 && inDoubt) {
                    throw new OutcomeUnknown(trouble);
                } else if (answer.statusCode() == 400) {
                    throw new IllegalArgumentException(trouble);
                } else if (answer.statusCode() == 410) {
                    throw new IllegalStateException(trouble); // It speaks for every earlier attempt too.
                } else if (answer.statusCode() < 500) {
                    throw new IllegalStateException(trouble);
                }
                unknown = answer.statusCode() != 503;
                unreached = 0;
            } catch (OutcomeUnknown e) {
                throw e;
            } catch (SSLHandshakeException e) {
                trouble = "TLS with " + router + " failed; is --ca the cluster's authority? " + e.getMessage();
                unreached++;
            } catch (ConnectException | HttpConnectTimeoutException e) {
                trouble = "cannot connect to " + String.join(" or ", routers);
                lastTimedOut = e instanceof HttpConnectTimeoutException ? attempts : lastTimedOut;
                unreached++;
            } catch (IOException e) {
                trouble = router + " did not answer: " + e.getMessage();
                unknown = true;
            }
            inDoubt |= unknown && !method.equals("GET");
            // What a live router said tells more than that another is down.
            reached = unreached == 0 || unknown ? trouble : reached;
            // A download that stalled has used up the patience, and each other router still gets its turn.
            boolean mayGiveUp = ++attempts >= routers.size() || received.getAsLong() == 0;
            // A router that is slow to connect may only be busy with a storm of traders, so it is tried again.
            boolean allRefuse = unreached >= routers.size() && attempts - lastTimedOut > routers.size();
            if (allRefuse || (mayGiveUp && System.nanoTime() - deadlineNs > 0)) {
                String why = (unreached >= routers.size() || reached.isEmpty()) ? trouble : reached;
                throw inDoubt ? new OutcomeUnknown(why) : new IOException(why);
            }
            Thread.sleep(unreached > 0 ? 0 : DELAY_MILLIS);
        }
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

    private static String detail(HttpResponse<String> answer) throws IOException {
        return answer.headers().firstValue("Content-Type").orElse("").startsWith("application/problem+json")
                ? JSON.readTree(answer.body()).path("detail").asText()
                : answer.uri() + " answered " + answer.statusCode() + ", and does not seem to be a router";
    }

    private static List<String> checked(List<String> urls) {
        urls.forEach(url -> Refusal.require(
                url.matches("https?://[^/\\s_]+/?"),
                "'" + url + "' is not a router's URL, such as https://host:8100"
                        + (url.contains("_") ? "; a host name cannot have '_'" : "")));
        return urls.stream().map(url -> url.replaceFirst("/$", "")).toList();
    }

    private static HttpClient client(@Nullable Path authority) throws IOException {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT);
        return authority == null
                ? builder.build()
                : builder.sslContext(trusting(authority)).build();
    }

    private static SSLContext trusting(Path authority) throws IOException {
        try (InputStream pem = Files.newInputStream(authority)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority" + store.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(authority + " is not a PEM certificate", e);
        }
    }
}
