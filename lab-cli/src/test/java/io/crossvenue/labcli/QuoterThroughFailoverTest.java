package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.lab.cluster.Jvms;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.cluster.ScenarioRun;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.server.Crossvenue;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The guard against held-up requests refuses nothing that is right. Through {@code failover.yaml}, with clocks 100 ms apart, a
 * quoter sends each amendment to the next router as soon as the last is answered, so each is its last word.
 * The load is light, unless {@code -Dpeak} is given.
 */
@Tag("slow")
class QuoterThroughFailoverTest {
    private static final List<String> LIGHT = List.of(
            "warmupSec=5",
            "traders=6",
            "contracts=20",
            "orders.perSec=10",
            "market.updatesPerSec=500",
            "market.movesPerSec=2",
            "market.rivalTakesPerSec=5");
    private static final int ROUTERS = 3;
    private static final int NO_ANSWER = 0;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<Integer, Integer> byStatus = new TreeMap<>();
    private final Map<Integer, Integer> savedByRouter = new TreeMap<>();
    private final List<String> finalRefusals = new ArrayList<>();
    private final List<String> urls = new ArrayList<>();
    private String operatorKey;

    private record Answer(int status, String body) {}

    @Test
    @Timeout(900)
    void noLastWordGetsAFinalRefusal(@TempDir Path dir) throws IOException, InterruptedException, ExecutionException {
        boolean peak = Boolean.getBoolean("peak");
        String main = Crossvenue.class.getName();
        try (LocalCluster cluster = new LocalCluster(
                ScenarioFile.read(Path.of("../scenarios/failover.yaml"), peak ? List.of() : LIGHT),
                dir,
                peak ? new Jvms(main, List.of(), List.of(), 0) : Jvms.frugal(main),
                true)) {
            ScenarioRun run = new ScenarioRun(cluster, line -> {});
            run.start();
            cluster.info().routers().forEach(router -> urls.add(router.http()));
            operatorKey = cluster.info().operatorKey();
            done("PUT", "/v1/admin/traders/quoter", operatorKey, "{'role':'trader'}");
            String key = done("POST", "/v1/admin/traders/quoter/keys", operatorKey, "{}")
                    .path("key")
                    .asText();
            String terms =
                    "{'clientOrderId':'q','contract':'C0','side':'buy','size':10,'limit':'0.001','timeInForce':'gtc'}";
            String quote = "/v1/orders/"
                    + done("POST", "/v1/orders", key, terms).path("orderId").asText();

            AtomicBoolean over = new AtomicBoolean();
            FutureTask<Boolean> quoter = new FutureTask<>(() -> quote(quote, key, over));
            new Thread(quoter, "quoter").start();
            try {
                run.play();
            } finally {
                over.set(true);
            }
            quoter.get();
        }

        System.out.println("Amendments by status: " + byStatus + "; saved, by router: " + savedByRouter);
        assertThat(finalRefusals).isEmpty();
        assertThat(savedByRouter).hasSize(ROUTERS);
    }

    private boolean quote(String path, String key, AtomicBoolean over) throws InterruptedException {
        boolean[] skewed = new boolean[ROUTERS];
        for (int n = 1; !over.get(); n++) {
            int router = n % ROUTERS;
            if (!skewed[router]) {
                String skew = "{'skewMs':" + (100 * router - 100) + "}";
                skewed[router] = call(router, "PUT", "/v1/admin/faults/clock", operatorKey, skew).status == 204;
            }
            Answer answer = call(router, "PATCH", path, key, "{'amendId':'q" + n + "','size':" + (10 + n % 7) + "}");
            byStatus.merge(answer.status, 1, Integer::sum);
            if (answer.status / 100 == 2) {
                savedByRouter.merge(router, skewed[router] ? 1 : 0, Integer::sum);
            } else if (answer.status / 100 == 4 && answer.status != 429) {
                finalRefusals.add("q" + n + " at router " + router + ": " + answer);
            } else if (answer.status == NO_ANSWER) {
                skewed[router] = false; // A restart sets its clock right.
            }
        }
        savedByRouter.values().removeIf(saved -> saved == 0);
        return true;
    }

    private JsonNode done(String method, String path, String key, String body)
            throws IOException, InterruptedException {
        Answer answer = call(0, method, path, key, body);
        assertThat(answer.status).as(answer.body).isBetween(200, 204);
        return ApiClient.JSON.readTree(answer.body);
    }

    /** Apostrophes in the body stand for quotes. */
    private Answer call(int router, String method, String path, String key, String body) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(urls.get(router) + path))
                .timeout(Duration.ofSeconds(20))
                .header("Authorization", "Bearer " + key)
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        try {
            HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString());
            return new Answer(answer.statusCode(), answer.body());
        } catch (IOException e) {
            return new Answer(NO_ANSWER, e.toString());
        }
    }
}
