package io.crossvenue.server;

import static io.crossvenue.server.StandInRouters.answer;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import io.crossvenue.client.ApiClient;
import io.crossvenue.config.Keys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands against stand-ins for routers that lose an answer, or freeze in the middle of one. */
@Tag("slow")
class FlakyRouterTest {
    @AutoClose
    private final StandInRouters routers = new StandInRouters();

    private final List<String> hashes = new CopyOnWriteArrayList<>();

    @Test
    void everyAttemptToIssueAKeyCarriesTheKeyThatIsPrinted() throws IOException {
        CommandRun run = run("admin issue-key ann", savingAKey(504), savingAKey(201));

        assertThat(run.exit()).isZero();
        assertThat(hashes).hasSize(2).containsOnly(Keys.hash(run.out().strip()));
    }

    @Test
    void aKeyThatMayHaveBeenSavedIsPrintedToo() throws IOException {
        CommandRun run = run("admin issue-key ann", savingAKey(504), savingAKey(401));

        assertThat(run.exit()).isEqualTo(1);
        assertThat(run.err()).contains("This key may have been saved");
        assertThat(hashes).containsOnly(Keys.hash(run.out().strip()));
    }

    @Test
    @Timeout(120)
    void aRenewalReachesALiveRouterWithoutWaitingForEachFrozenOne() throws Exception {
        for (int i = 0; i < 20; i++) {
            routers.addFrozen();
        }
        routers.add(savingAKey(200));

        new ApiClient(routers.urls, "k", null)
                .renew("/v1/leases/mine", ApiClient.JSON.createObjectNode(), Duration.ofSeconds(9));

        assertThat(hashes).hasSize(1);
    }

    @Test
    void aStreamIsRefusedOnlyOnceEveryRouterIsFull() throws IOException {
        List<Integer> asked = new CopyOnWriteArrayList<>();
        HttpHandler full = exchange -> {
            boolean upgrade = exchange.getRequestURI().getPath().endsWith("stream");
            if (upgrade) {
                asked.add(exchange.getLocalAddress().getPort());
            }
            answer(exchange, upgrade ? 429 : 200, "{\"detail\":\"too many streams\"}");
        };

        assertThat(run("book C0 --watch", full, full, full).err()).contains("too many streams");
        assertThat(asked).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostChildrenAreSettledOnlyWhereTheirVenueCanBeAskedAfresh(boolean loggedOn) throws IOException {
        String health = ("{'shards':[{'unknownChildren':1,'venues':[{'name':'alder','loggedOn':" + loggedOn
                        + "}],'oldestUnknown':[{'childId':'K-1','venue':'alder','ageMs':9000,'lastAnswer':'not-found'}]}]}")
                .replace('\'', '"');

        CommandRun run =
                run("admin settle-lost --all-on alder --note asked", exchange -> answer(exchange, 200, health));

        assertThat(run.out().contains("settled")).isEqualTo(loggedOn);
        assertThat(run.err().contains("There may be more")).isEqualTo(!loggedOn);
    }

    @Test
    void aRequoteTakesAFraction() throws IOException {
        List<String> sizes = new CopyOnWriteArrayList<>();

        run("requote A=11.5 B=12@0.4", exchange -> {
            sizes.addAll(ApiClient.JSON.readTree(exchange.getRequestBody()).findValuesAsText("size"));
            answer(exchange, 200, "{}");
        });

        assertThat(sizes).containsExactly("11.5", "12");
    }

    @Test
    void anExportThatStallsStartsAgainOnTheNextRouter() throws IOException {
        HttpHandler freezes = exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("the first half".getBytes(UTF_8));
            exchange.getResponseBody().flush();
        };

        assertThat(run("export", freezes, exchange -> answer(exchange, 200, "whole")))
                .isEqualTo(new CommandRun(0, "whole", ""));
    }

    @Test
    @Timeout(60)
    void aRouterThatIsTooBusyToShakeHandsIsTriedAgain() throws Exception {
        CompletableFuture<CommandRun> pull;
        try (ServerSocket busy = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            busy.setSoTimeout(30_000);
            pull = CompletableFuture.supplyAsync(
                    () -> CommandRun.of("admin pull 0 --key k --url https://localhost:" + busy.getLocalPort()));

            try (Socket ignored = busy.accept();
                    Socket second = busy.accept()) {
                assertThat(second.getPort()).isNotEqualTo(ignored.getPort());
                assertThat(pull).isNotDone();
            }
        }
        assertThat(pull.get().exit()).isNotZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {503, 504})
    void aRequoteGoesOnToTheNextRouterForTheChangesThatOneCouldNotServe(int status) throws IOException {
        List<String> amendIds = new CopyOnWriteArrayList<>();
        HttpHandler cutOff = exchange -> {
            if (exchange.getRequestMethod().equals("POST")) {
                amendIds.add(ApiClient.JSON
                        .readTree(exchange.getRequestBody())
                        .at("/amend/1/amendId")
                        .asText());
                answer(exchange, 200, "{\"amend\":[{\"status\":200,\"order\":{}},{\"status\":" + status + "}]}");
            } else {
                answer(exchange, 503, "{}");
            }
        };
        HttpHandler well = exchange -> {
            amendIds.add(ApiClient.JSON
                    .readTree(exchange.getRequestBody())
                    .path("amendId")
                    .asText());
            answer(exchange, exchange.getRequestURI().getPath().equals("/v1/orders/B") ? 200 : 404, "{}");
        };

        CommandRun run = run("requote A=1 B=2", cutOff, well);

        assertThat(run.out()).contains("A=1: saved", "B=2: saved");
        assertThat(run.exit()).isZero();
        assertThat(amendIds).hasSize(2).containsOnly(amendIds.get(0));
    }

    @Test
    void aRequoteMayNotNameAnOrderTwice() throws IOException {
        CommandRun run = run("requote A=1 A=2", exchange -> answer(exchange, 200, "{}"));

        assertThat(run.err()).contains("order A is named twice");
        assertThat(run.exit()).isEqualTo(2);
    }

    @Test
    void aRouterThatHasNotHeardOfAChangeDoesNotEndTheWaitForIt() throws IOException {
        Iterator<String> answers = List.of(
                        "{\"version\":5,\"moving\":true}",
                        "{\"version\":0,\"moving\":false}",
                        "{\"version\":7,\"moving\":false}")
                .iterator();

        CommandRun run = run("admin retire-router 1 --json", exchange -> answer(exchange, 200, answers.next()));

        assertThat(run.out()).contains("\"version\":7");
    }

    private HttpHandler savingAKey(int status) {
        return exchange -> {
            hashes.add(ApiClient.JSON
                    .readTree(exchange.getRequestBody())
                    .path("keyHash")
                    .asText());
            answer(exchange, status, "{}");
        };
    }

    private CommandRun run(String command, HttpHandler... handlers) throws IOException {
        for (HttpHandler handler : handlers) {
            routers.add(handler);
        }
        return routers.run(command);
    }
}
