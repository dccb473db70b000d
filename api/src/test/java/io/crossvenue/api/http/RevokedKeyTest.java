package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.config.Keys;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.router.front.Front;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The router's own copy of the desk still has the key. */
class RevokedKeyTest {
    private static final DeskChange REVOKE = new DeskChange.RevokeKey("alice", "");

    @ParameterizedTest
    @CsvSource({
        "GET,/v1/me",
        "GET,/v1/contracts",
        "GET,/v1/contracts/C0",
        "GET,/v1/venues",
        "GET,/v1/books/C0",
        "GET,/v1/fills",
        "GET,/v1/stream",
        "POST,/v1/quotes"
    })
    void aCallThatNoLeaderChecksWaitsForTheNewestDesk(String method, String path) {
        try (TestServer server = new TestServer()) {
            server.front.onConfirm = () -> server.front.change("operator", REVOKE);

            assertThat(server.call(method, path, ALICE, "").statusCode()).isEqualTo(401);
        }
    }

    @Test
    void aDemotionDuringACallIsNotCalledARevocation() {
        try (TestServer server = new TestServer()) {
            DeskChange swap = new DeskChange.PutTraders(List.of(
                    new Trader("bob", Role.OPERATOR, List.of(), Limits.UNSET),
                    new Trader("operator", Role.TRADER, List.of(), Limits.UNSET)));
            server.front.onOpenPage =
                    from -> server.front.change("operator", swap).thenApply(desk -> new Front.Page(List.of(), null));

            assertThat(server.get("/v1/admin/fills", OPERATOR).body()).contains("403", "role changed");
        }
    }

    @ParameterizedTest
    @CsvSource({"POST,vouch", "POST,pull", "GET,pull"})
    void aRescueTakesOnlyTheRescueKeyOrOneThatALeaderConfirms(String method, String path) {
        try (TestServer server = new TestServer()) {
            server.front.ready = false;
            server.front.onConfirm = () -> ScriptedFront.refuse(Refusal.Kind.UNAVAILABLE);

            HttpResponse<String> answer = server.call(method, "/v1/admin/" + path, OPERATOR, "{\"router\":1}");

            assertThat(answer.statusCode()).isEqualTo(401);
            assertThat(answer.body()).contains("rescue.key");
            assertThat(server.vouchedWithout).isEmpty();
            assertThat(server.call("POST", "/v1/admin/vouch", TestServer.RESCUE_KEY, "{\"router\":1}")
                            .statusCode())
                    .isEqualTo(202);
        }
    }

    @Test
    void aVouchForAnotherRouterIsNotTaken() throws IOException {
        try (TestServer server = new TestServer();
                Socket caller = server.raw("POST /v1/admin/vouch HTTP/1.1\r\nHost: a\r\nCrossvenue-Router: 7\r\n"
                        + "Authorization: Bearer " + OPERATOR + "\r\nContent-Length: 12\r\n\r\n{\"router\":1}")) {
            assertThat(caller.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 421");
        }
    }

    @Test
    void healthShowsNoSwitchesThatNoLeaderHasConfirmed() throws IOException {
        try (TestServer server = new TestServer()) {
            assertThat(TestServer.json(server.get("/v1/admin/health", OPERATOR)).has("kills"))
                    .isFalse();
        }
    }

    @Test
    void aKeyThatIsKnownToBeRevokedIsRefusedForGoodWithAShardDown() {
        try (TestServer server = new TestServer()) {
            server.front.change("operator", REVOKE).join();
            server.front.ready = false;

            assertThat(server.get("/v1/me", ALICE).statusCode()).isEqualTo(401);
        }
    }

    @Test
    void aRouterThatReachesNoLeaderAnswersOnlyWhatAnOutageNeeds() {
        try (TestServer server = new TestServer()) {
            server.front.onConfirm = () -> ScriptedFront.refuse(Refusal.Kind.UNAVAILABLE);

            assertThat(server.get("/v1/me", ALICE).statusCode()).isEqualTo(503);
            assertThat(server.get("/v1/admin/traders", OPERATOR).statusCode()).isEqualTo(503);
            assertThat(server.get("/v1/admin/health", OPERATOR).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void onlyALeaderCanSayThatAKeyIsWrong() {
        try (TestServer server = new TestServer()) {
            assertThat(server.call("POST", "/v1/orders", "just-issued", "{}").statusCode())
                    .isEqualTo(401);
            server.front.onConfirm = () -> ScriptedFront.refuse(Refusal.Kind.UNAVAILABLE);

            assertThat(server.call("POST", "/v1/orders", "just-issued", "{}").statusCode())
                    .isEqualTo(503);
        }
    }

    @ParameterizedTest
    @CsvSource({"traders,false", "traders,true", "contracts,false", "contracts,true"})
    void anUploadSavesNoStepAfterItsOperatorHasLostTheKeyOrTheRole(String rows, boolean demoted) {
        try (TestServer server = new TestServer()) {
            Trader other = new Trader("other", Role.OPERATOR, List.of("a".repeat(64)), Limits.UNSET);
            Desk before = server.front
                    .change("operator", new DeskChange.PutTraders(List.of(other)))
                    .join();
            DeskChange loss = demoted
                    ? new DeskChange.PutTraders(
                            List.of(before.trader("operator").with(Role.TRADER)))
                    : new DeskChange.RevokeKey("operator", "");
            server.front.onDeskChange(() -> {
                if (server.front.desk().revision() == before.revision() + 1) {
                    server.front.change("other", loss).join();
                }
            });

            HttpResponse<String> answer = server.call("POST", "/v1/admin/" + rows, OPERATOR, "name\n" + manyRows(""));

            assertThat(answer.body()).contains("partly-saved", "key");
            assertThat(server.front.desk().revision()).isEqualTo(before.revision() + 2);
        }
    }

    @Test
    void aSheetThatReplacesItsOwnOperatorsKeyIsSavedWhole() {
        try (TestServer server = new TestServer()) {
            String sheet = "name,key\noperator," + Keys.newKey() + "\n" + manyRows(",");

            assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, sheet).body())
                    .contains("\"changed\":301");
            assertThat(server.get("/v1/me", OPERATOR).statusCode()).isEqualTo(401);
        }
    }

    private static String manyRows(String ending) {
        return IntStream.range(0, 300).mapToObj(n -> "N" + n + ending + "\n").collect(Collectors.joining());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "x", "fifteen-letters"})
    void aKeyThatIsTooShortIsNobodysEvenIfTheDeskHasItsHash(String key) {
        try (TestServer server = new TestServer()) {
            server.front
                    .change("operator", new DeskChange.AddKey("alice", Keys.hash(key)))
                    .join();
            String offer = "bearer."
                    + Base64.getUrlEncoder().withoutPadding().encodeToString(key.getBytes(StandardCharsets.UTF_8));

            assertThat(server.send(server.request("GET", "/v1/me", null, "").header("Sec-WebSocket-Protocol", offer))
                            .join()
                            .statusCode())
                    .isEqualTo(401);
            assertThat(server.get("/v1/me", key).statusCode()).isEqualTo(401);
            // A connection's later submits take a shorter way.
            server.call("POST", "/v1/orders", ALICE, TestServer.ORDER);
            assertThat(server.call("POST", "/v1/orders", key, TestServer.ORDER).statusCode())
                    .isEqualTo(401);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "\r\n"})
    void theHashOfNoKeyIsRefused(String nothing) {
        try (TestServer server = new TestServer()) {
            String hash = Keys.hash(nothing);

            assertThat(server.call("POST", "/v1/admin/traders/bob/keys", OPERATOR, "{\"keyHash\":\"" + hash + "\"}")
                            .body())
                    .contains("empty key");
            assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, "name,keyHash\nbob," + hash)
                            .body())
                    .contains("empty key");
        }
    }

    @Test
    void anExportBreaksOffWhenItsKeyIsRevoked() {
        try (TestServer server = new TestServer()) {
            server.front.onPage = from -> from.positions().isEmpty()
                    ? ScriptedFront.page(1L, ScriptedFront.order(1, "before", 1))
                    : server.front
                            .change("operator", REVOKE)
                            .thenCompose(desk -> ScriptedFront.page(null, ScriptedFront.order(2, "after", 1)));

            assertThatThrownBy(() -> server.get("/v1/fills", ALICE)).hasCauseInstanceOf(IOException.class);
        }
    }
}
