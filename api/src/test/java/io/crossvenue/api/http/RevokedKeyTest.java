package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
