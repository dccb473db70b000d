package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static io.crossvenue.api.http.TestServer.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.router.call.VenueContact;
import io.crossvenue.router.front.Front;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AccessTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void pipelinedSubmitsAreAnsweredInOrderEachByItsOwnKey() throws IOException {
        String submit = "POST /v1/orders HTTP/1.1\r\n%sAuthorization: Bearer %s\r\nContent-Length: "
                + TestServer.ORDER.length() + "\r\n\r\n" + TestServer.ORDER;
        String host = "Host: a\r\n";
        String requests = submit.formatted(host, ScriptedFront.ALICE)
                + submit.formatted(host, "x".repeat(ScriptedFront.ALICE.length()))
                + submit.formatted("", ScriptedFront.ALICE)
                + submit.formatted(host + "Connection: close\r\n", ScriptedFront.ALICE);

        try (Socket socket = server.raw(requests)) {
            String answers = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(Pattern.compile("HTTP/1.1 (\\d+)")
                            .matcher(answers)
                            .results()
                            .map(match -> match.group(1)))
                    .containsExactly("201", "401", "400", "201");
        }
    }

    @Test
    void everyCallNeedsTheKeyThatItsDescriptionNames() throws IOException {
        JsonNode paths = json(server.get("/v1/openapi.json", null)).path("paths");
        assertThat(paths.size()).isGreaterThan(30);
        paths.forEachEntry((template, operations) -> operations.forEachEntry((method, operation) -> {
            String who = operation.at("/tags/0").asText();
            Function<String, Integer> status =
                    key -> server.call(method.toUpperCase(Locale.ROOT), template.replaceAll("\\{.*?}", "C0"), key, "{}")
                            .statusCode();
            assertThat(status.apply(null)).as(template).isEqualTo(who.equals("public") ? 200 : 401);
            assertThat(status.apply("wrong")).as(template).isEqualTo(who.equals("public") ? 200 : 401);
            assertThat(status.apply(ALICE) == 403).as(template).isEqualTo(who.equals("operator"));
        }));
    }

    @Test
    void anIssuedKeyWorksUntilItIsRevokedAndIsNeverShownAgain() throws IOException {
        JsonNode issued = json(server.call("POST", "/v1/admin/traders/bob/keys", OPERATOR, ""));
        String key = issued.path("key").asText();
        assertThat(json(server.get("/v1/me", key)).path("name").asText()).isEqualTo("bob");

        String revoke = "/v1/admin/traders/bob/keys/" + issued.path("keyId").asText();
        assertThat(server.call("DELETE", revoke, OPERATOR, "").statusCode()).isEqualTo(200);
        assertThat(server.call("DELETE", revoke, OPERATOR, "").statusCode())
                .as("a repeat")
                .isEqualTo(200);

        assertThat(server.get("/v1/me", key).statusCode()).isEqualTo(401);
        assertThat(server.get("/v1/me", ScriptedFront.BOB).statusCode()).isEqualTo(200);
        assertThat(server.get("/v1/admin/history", OPERATOR).body())
                .contains("issued key", "revoked key")
                .doesNotContain(key, Keys.hash(key));
    }

    @Test
    void aTraderIsNotToldOfAnothersKillSwitch() throws IOException {
        server.call("PUT", "/v1/admin/kills", OPERATOR, "{\"scope\":\"trader\",\"name\":\"bob\",\"on\":true}");

        assertThat(json(server.get("/v1/me", ALICE)).path("kills")).isEmpty();
        assertThat(json(server.get("/v1/me", ScriptedFront.BOB)).path("kills")).hasSize(1);
        assertThat(json(server.get("/v1/me", OPERATOR)).path("kills")).hasSize(1);
    }

    @Test
    void aRouterThatMayBeBehindDoesNotCallAKeyUnknown() {
        server.front.ready = false;

        assertThat(server.get("/v1/me", "issued-while-it-was-down").statusCode())
                .isEqualTo(503);
        assertThat(server.get("/v1/me", ALICE).statusCode()).isEqualTo(200);
    }

    @Test
    void withNoLeaderKeysAreNotJudgedAndOnlyTheRescueKeyCanVouch() {
        assertThat(server.call("POST", "/v1/admin/vouch", TestServer.RESCUE_KEY, "{\"router\":1}")
                        .statusCode())
                .as("while there is a leader")
                .isEqualTo(401);
        server.front.desk = Desk.EMPTY;

        assertThat(server.get("/v1/me", ALICE).statusCode()).isEqualTo(503);
        assertThat(server.get("/v1/admin/traders", OPERATOR).statusCode()).isEqualTo(503);
        assertThat(server.call("POST", "/v1/admin/vouch", OPERATOR, "{\"router\":1}")
                        .statusCode())
                .isEqualTo(401);
        assertThat(server.vouchedWithout).isEmpty();
        assertThat(server.call("POST", "/v1/admin/vouch", TestServer.RESCUE_KEY, "{\"router\":1}")
                        .statusCode())
                .isEqualTo(202);
        assertThat(server.vouchedWithout).containsExactly(1);
    }

    @Test
    void aRouterThatCanCheckKeysTellsARescuerToUseAnOperatorsKey() {
        assertThat(server.call("POST", "/v1/admin/pull", TestServer.RESCUE_KEY, "{\"router\":1}")
                        .body())
                .contains("use an operator's key");
    }

    @Test
    void aRouterWhoseRestoredDeskLacksTheOperatorsKeyAsksForTheRescueKey() {
        server.front.ready = false;

        assertThat(server.call("POST", "/v1/admin/vouch", "issued-after-the-backup", "{\"router\":1}")
                        .body())
                .contains("rescue.key");
        assertThat(server.call("POST", "/v1/admin/vouch", TestServer.RESCUE_KEY, "{\"router\":1}")
                        .statusCode())
                .isEqualTo(202);
        assertThat(server.vouchedWithout).containsExactly(1);
    }

    @Test
    void theRescueKeyGivesAnOperatorANewKeyAndReadsNothing() throws IOException {
        HttpResponse<String> lost = server.call("POST", "/v1/admin/traders/operator/keys", "a-wrong-key", "");
        assertThat(lost.statusCode()).isEqualTo(401);
        assertThat(lost.body()).contains("rescue.key");
        assertThat(server.call("POST", "/v1/admin/traders/operator/keys", ALICE, "")
                        .statusCode())
                .isEqualTo(403);
        assertThat(server.call("POST", "/v1/admin/traders/alice/keys", TestServer.RESCUE_KEY, "")
                        .body())
                .contains("only to an operator: operator");
        assertThat(server.get("/v1/admin/traders", TestServer.RESCUE_KEY).statusCode())
                .isEqualTo(401);
        assertThat(server.front.desk.revision()).isOne();

        String key = json(server.call("POST", "/v1/admin/traders/operator/keys", TestServer.RESCUE_KEY, ""))
                .path("key")
                .asText();

        assertThat(json(server.get("/v1/admin/history?limit=1", key))
                        .at("/changes/0/by")
                        .asText())
                .isEqualTo("rescue.key");
    }

    @Test
    void theRescueKeyTurnsASwitchOnButNeverOff() throws IOException {
        server.front.ready = false;

        assertThat(server.call("PUT", "/v1/admin/kills", TestServer.RESCUE_KEY, "{\"scope\":\"desk\",\"on\":true}")
                        .statusCode())
                .isEqualTo(200);
        assertThat(server.call("PUT", "/v1/admin/kills", TestServer.RESCUE_KEY, "{\"scope\":\"desk\",\"on\":false}")
                        .statusCode())
                .isEqualTo(403);

        assertThat(server.front.desk.kills()).containsExactly(Kill.DESK);
        assertThat(json(server.get("/v1/admin/history?limit=1", OPERATOR))
                        .at("/changes/0/by")
                        .asText())
                .isEqualTo("rescue key");
    }

    @Test
    void aRouterIsNotReadyWhileNewOrdersWouldWaitForTheVenuesLists() throws IOException {
        server.front.reopening = true;
        assertThat(server.get("/v1/ready", "").body()).contains("checking with the venues");
        assertThat(json(server.get("/v1/status", "")).path("ready").asBoolean()).isFalse();

        server.front.reopening = false;
        assertThat(server.get("/v1/ready", "").statusCode()).isEqualTo(200);
    }

    @Test
    void aRouterIsReadyForCancelsWhileOnlyNewOrdersAreRefused() {
        server.front.awaitsReopen = true;
        assertThat(server.get("/v1/ready", "").statusCode()).isEqualTo(503);
        assertThat(server.get("/v1/ready?for=cancels", "").statusCode()).isEqualTo(200);
        assertThat(server.get("/v1/ready?for=orders", "").body()).contains("for must be cancels");

        server.front.ready = false;
        assertThat(server.get("/v1/ready?for=cancels", "").statusCode()).isEqualTo(503);
    }

    @Test
    void onlyAReopenThatSaysSoEndsADoubtAboutPositions() {
        assertThat(server.call("POST", "/v1/admin/reopen", OPERATOR, "").statusCode())
                .isEqualTo(204);
        assertThat(server.front.positionsCheckedBy).isEmpty();

        server.front.awaitsReopen = true;
        assertThat(server.call("POST", "/v1/admin/reopen", OPERATOR, "{\"positionsChecked\":true}")
                        .statusCode())
                .isEqualTo(204);
        assertThat(server.front.positionsCheckedBy).isNotEmpty();
        assertThat(server.front.awaitsReopen).isTrue();
    }

    @Test
    void aRouterThatHasADeskButCanConfirmNoKeyNamesTheRescueKeyInItsVouch() throws IOException {
        String step = "run on this router's machine: crossvenue admin vouch 0 --accept-loss";
        ReplicaStatus empty = new ReplicaStatus("recovering", 0, -1, 0, false, step);
        server.replicas = List.of(new Front.ReplicaView(1, 0, empty, VenueContact.NONE));
        server.front.ready = false;

        assertThat(json(server.get("/v1/status", "")).path("waitingFor").asText())
                .endsWith(step + " --key-file rescue.key");
    }

    @Test
    void theStatusAsksForAReopenOnlyOnceItsReplicasAreReady() throws IOException {
        server.front.awaitsReopen = true;
        ReplicaStatus empty = new ReplicaStatus("recovering", 0, -1, 0, false, "a replica that has a log");
        server.replicas = List.of(new Front.ReplicaView(0, 0, empty, VenueContact.NONE));

        JsonNode status = json(server.get("/v1/status", ""));

        assertThat(status.path("waitingFor").asText()).isEqualTo("shard 0 is waiting: a replica that has a log");
        assertThat(status.path("awaitsReopen").asBoolean()).isTrue();
        server.replicas = List.of();
        assertThat(server.get("/v1/ready", "").body()).contains("crossvenue admin reopen");
    }

    @Test
    void faultHooksDoNotExistUnlessConfigured() {
        assertThat(server.call("PUT", "/v1/admin/faults/isolate", OPERATOR, "{\"on\":true}")
                        .statusCode())
                .isEqualTo(404);
        assertThat(server.call("PUT", "/v1/admin/faults/clock", OPERATOR, "{\"skewMs\":5}")
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void onlyTheClustersOwnPagesMayReadAnswers() {
        Function<String, HttpResponse<String>> preflight = origin -> server.send(
                        server.request("OPTIONS", "/v1/orders", null, "").header("Origin", origin))
                .join();

        assertThat(preflight.apply(TestServer.PEER).headers().firstValue("access-control-allow-origin"))
                .hasValue(TestServer.PEER);
        assertThat(preflight.apply("https://elsewhere.example").headers().firstValue("access-control-allow-origin"))
                .isEmpty();
        assertThat(server.get("/", null)
                        .headers()
                        .firstValue("content-security-policy")
                        .orElseThrow())
                .contains("default-src 'none'", "script-src 'self';", "ws://127.0.0.1:8101")
                .doesNotContain("unsafe", "*");
    }
}
