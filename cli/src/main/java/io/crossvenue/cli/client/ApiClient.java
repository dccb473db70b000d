package io.crossvenue.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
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
import java.util.concurrent.CompletableFuture;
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
    private static final long PAUSE_MILLIS = 200;

    private final List<String> routers;
    private final String authorization;
    private final HttpClient http;
    private int current;

    ApiClient(List<String> routers, String key, @Nullable Path authority) throws IOException {
        this(checked(routers), "Bearer " + key, client(authority));
        // The JDK's own complaint would print the key.
        Refusal.require(key.matches("[!-~]+"), "the key must be one word of printable ASCII");
    }

    private ApiClient(List<String> routers, String authorization, HttpClient http) {
        this.routers = routers;
        this.authorization = authorization;
        this.http = http;
    }

    /** A client of one router only, for the calls that act on the router that gets them. */
    public ApiClient only(int id) throws IOException, InterruptedException {
        for (JsonNode router : get("/v1/status").path("routers")) {
            if (router.path("id").asInt() == id) {
                return new ApiClient(List.of(router.path("http").asText()), authorization, http);
            }
        }
        throw new IllegalArgumentException("this cluster has no router " + id);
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
        return JSON.readTree(send(method, path, "application/json", bytes, BodyHandlers.ofString()));
    }

    public JsonNode upload(String path, Path csv) throws IOException, InterruptedException {
        return JSON.readTree(send("POST", path, CSV, Files.readAllBytes(csv), BodyHandlers.ofString()));
    }

    /** Fills an existing file. A download that breaks off starts again on the next router. */
    public void download(String path, Path file) throws IOException, InterruptedException {
        send(
                "GET",
                path,
                "application/json",
                new byte[0],
                answer -> HttpResponse.BodySubscribers.mapping(
                        HttpResponse.BodySubscribers.ofFile(
                                file, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING),
                        Path::toString));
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

    private String send(String method, String path, String type, byte[] body, HttpResponse.BodyHandler<String> success)
            throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        String doubt = "";
        String reached = "";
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
                HttpResponse<String> answer = http.send(
                        request,
                        head -> head.statusCode() < 300
                                ? success.apply(head)
                                : BodyHandlers.ofString().apply(head));
                if (answer.statusCode() < 300) {
                    return answer.body();
                }
                trouble = detail(answer);
                if (answer.statusCode() == 400) {
                    throw new IllegalArgumentException(trouble + doubt);
                } else if (answer.statusCode() < 500) {
                    throw new IllegalStateException(trouble + doubt);
                }
                unknown = answer.statusCode() != 503;
                unreached = 0;
            } catch (SSLHandshakeException e) {
                trouble = "TLS with " + router + " failed; is --ca the cluster's authority? " + e.getMessage();
                unreached++;
            } catch (ConnectException | HttpConnectTimeoutException e) {
                trouble = "cannot connect to " + String.join(" or ", routers);
                unreached++;
            } catch (IOException e) {
                trouble = router + " did not answer: " + e.getMessage();
                unknown = true;
            }
            if (unknown && !method.equals("GET")) {
                doubt = ". An attempt may have been saved: check before you do otherwise, or repeat it unchanged";
            }
            // What a live router said tells more than that another is down.
            reached = unreached == 0 || unknown ? trouble : reached;
            if (unreached >= routers.size() || System.nanoTime() - deadlineNs > 0) {
                throw new IOException((unreached >= routers.size() || reached.isEmpty() ? trouble : reached) + doubt);
            }
            Thread.sleep(unreached > 0 ? 0 : PAUSE_MILLIS);
        }
    }

    private static String detail(HttpResponse<String> answer) throws IOException {
        return answer.headers().firstValue("Content-Type").orElse("").startsWith("application/problem+json")
                ? JSON.readTree(answer.body()).path("detail").asText()
                : answer.uri() + " answered " + answer.statusCode() + ", and does not seem to be a router";
    }

    private static List<String> checked(List<String> urls) {
        urls.forEach(url -> Refusal.require(
                url.matches("https?://[^/\\s]+/?"), "'" + url + "' is not a router's URL, such as https://host:8100"));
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
