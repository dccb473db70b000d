package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.api.audit.AuditFiles;
import io.crossvenue.api.json.ChangeSummary;
import io.crossvenue.api.json.DeskJson;
import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@Tag("slow")
class AuditedRequestTest {
    private static final String CHOSEN = "q8Zf/K2mXw7+Lp4vT9cB1nY6hJ3dS5gA0eRuIo==";

    @AutoClose
    private final TestServer server = new TestServer();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "traders name,role,key\nann,%s,",
                "traders name,role\n%s,trader",
                "traders name,orderSize\nann,%s",
                "traders name,keyHash\nann,%s",
                "traders name,%s\nann,",
                "contracts name,closesAt\nC9,%s"
            })
    void aRefusedSheetLeavesNoCellInTheTrail(String upload) throws IOException {
        String path = "/v1/admin/" + upload.substring(0, upload.indexOf(' '));
        String sheet = upload.substring(upload.indexOf(' ') + 1).formatted(CHOSEN);

        String trail = trailOf(
                () -> assertThat(server.call("POST", path, OPERATOR, sheet).statusCode())
                        .isEqualTo(400));

        assertThat(trail).contains(path, "invalid").doesNotContain("K2mX");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name,role,key\nann,%s,", "name,role\n%s,trader", "name\n%s\n%<s", "name,%s\nann,"})
    void theRefusalOfASheetOfTradersQuotesNothingThatMayBeAKey(String sheet) {
        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, sheet.formatted(CHOSEN))
                        .body())
                .contains("line ")
                .doesNotContain("K2mX", "RuIo");
    }

    @Test
    void aRefusalThatQuotesTheStartOfALongKeyIsNotKept() throws IOException {
        String key = CHOSEN + CHOSEN;
        server.front
                .change("operator", new DeskChange.AddKey("bob", Keys.hash(key)))
                .join();

        String trail = trailOf(
                () -> assertThat(server.call("PUT", "/v1/admin/traders/bob", OPERATOR, "{\"role\":\"" + key + "\"}")
                                .body())
                        .contains("K2mX"));

        assertThat(trail).contains("[a key]", "invalid").doesNotContain("K2mX");
    }

    @Test
    void norIsOneThatQuotesItFromAHeader() throws IOException {
        String key = CHOSEN + CHOSEN;
        server.front
                .change("operator", new DeskChange.AddKey("bob", Keys.hash(key)))
                .join();

        String trail =
                trailOf(() -> assertThat(server.send(server.request("POST", "/v1/orders", OPERATOR, TestServer.ORDER)
                                        .header(TimingHeaders.DECIDED, key))
                                .join()
                                .body())
                        .contains("K2mX"));

        assertThat(trail).contains("invalid").doesNotContain("K2mX");
    }

    @Test
    void aKeyThatNobodyHasUsedIsHiddenHoweverARequestSpellsIt() throws IOException {
        server.front
                .change("operator", new DeskChange.AddKey("bob", Keys.hash(CHOSEN)))
                .join();
        String inUrl = URLEncoder.encode(CHOSEN, StandardCharsets.UTF_8);

        String trail = trailOf(() -> {
            for (String key : List.of(CHOSEN, inUrl, inUrl.replace("%2F", "/"), inUrl.replace("%2F", "%2f"))) {
                server.call("DELETE", "/v1/admin/traders/bob/keys?key=" + key + "&now", OPERATOR, "");
                server.call("DELETE", "/v1/admin/traders/" + key + "/keys", OPERATOR, "");
            }
            for (String key : List.of(CHOSEN, CHOSEN.replace("/", "\\/"), CHOSEN.replace("=", "\\u003d"))) {
                server.call("PUT", "/v1/admin/traders/bob", OPERATOR, "{\"role\":\"" + key + "\"}");
                server.call(
                        "PUT",
                        "/v1/admin/traders/bob",
                        OPERATOR,
                        "{\"role\":\"with the new key: " + key + ", please\"}");
            }
        });

        assertThat(trail)
                .contains("key=[a key]&now", "traders/[a key]/keys", "[a key], please")
                .doesNotContain("K2mX");
    }

    @Test
    void aKeyInPlaceOfATimeOrBesideOneIsHiddenAndATimeIsKept() throws IOException {
        server.front
                .change("operator", new DeskChange.AddKey("bob", Keys.hash(CHOSEN)))
                .join();
        String time = "2030-01-31T16:00:00.123456Z";

        String trail = trailOf(() -> {
            for (String value : List.of(CHOSEN, time + CHOSEN, time + "\",\"account\":\"x" + CHOSEN)) {
                server.call(
                        "POST", "/v1/orders", OPERATOR, "{\"enterBy\": \"%s\",\"expireAt\":\"%<s\"}".formatted(value));
            }
        });

        assertThat(trail).contains(time + "[a key]", "x[a key]").doesNotContain("K2mX");
    }

    @Test
    void aKeyThatIsSentInPlaceOfItsHashIsHidden() throws IOException {
        assertThat(trailOf(() -> server.call(
                        "POST", "/v1/admin/traders/bob/keys", OPERATOR, "{\"keyHash\":\"" + CHOSEN + "\"}")))
                .contains("keyHash")
                .doesNotContain("K2mX");
    }

    @Test
    void allThatTheRescueKeyDoesIsKeptInItsName() throws IOException {
        Queue<AuditEntry> entries = new ConcurrentLinkedQueue<>();
        server.trail = entries::add;
        server.call("POST", "/v1/orders", null, "");
        server.call("POST", "/v1/admin/traders/operator/keys", TestServer.RESCUE_KEY, "");
        server.get("/v1/me", OPERATOR);
        AuditEntry keyless = entries.remove();

        String trail = trailOf(() -> {
            IntStream.range(0, 1_000).forEach(n -> server.trail.add(keyless));
            server.trail.add(entries.remove());
        });

        assertThat(trail.lines())
                .anyMatch(line -> line.contains("\"trader\":\"rescue.key\"") && line.contains("\"status\":201"));
    }

    static Stream<String> writingRoutes() throws IOException {
        return TestServer.JSON
                .readTree(AuditedRequestTest.class.getResourceAsStream("/openapi.json"))
                .path("paths")
                .propertyStream()
                .filter(path -> !path.getKey().equals("/v1/quotes"))
                .flatMap(path -> Stream.of("POST", "PUT", "PATCH", "DELETE")
                        .filter(method -> path.getValue().has(method.toLowerCase(Locale.ROOT)))
                        .map(method -> method + " " + path.getKey().replaceAll("\\{[^}]*}", "1")));
    }

    @ParameterizedTest
    @MethodSource("writingRoutes")
    void aRequestHasOneLineAfterAStopWhetherOrNotItWasAnswered(String route) throws IOException {
        CompletableFuture<Boolean> taken = new CompletableFuture<>();
        server.front.onConfirm = () -> never(taken);
        server.front.onSubmit = () -> never(taken);

        String trail = trailOf(() -> CompletableFuture.anyOf(
                        taken,
                        server.send(server.request(
                                route.split(" ", -1)[0], route.split(" ", -1)[1], OPERATOR, TestServer.ORDER)))
                .join());

        assertThat(trail).containsOnlyOnce(route).contains("\"trader\":\"operator\"");
        assertThat(trail.contains("\"status\":504")).isEqualTo(taken.isDone());
    }

    @ParameterizedTest
    @MethodSource("writingRoutes")
    void aRequestWhoseKeyIsRevokedOnItsWayIsRefusedInItsSendersName(String route) throws IOException {
        try (Socket caller = server.raw(route + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + OPERATOR
                + "\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")) {
            Scanner answers = new Scanner(caller.getInputStream(), StandardCharsets.UTF_8);
            assertThat(answers.nextLine()).contains("100");
            Trader other = new Trader("other", Role.OPERATOR, List.of("a".repeat(64)), Limits.UNSET);
            server.onLoop(() -> {
                server.front
                        .change("operator", new DeskChange.PutTraders(List.of(other)))
                        .join();
                server.front
                        .change("other", new DeskChange.RevokeKey("operator", ""))
                        .join();
            });
            PrintStream rest = new PrintStream(caller.getOutputStream(), true, StandardCharsets.UTF_8);

            String trail = trailOf(() -> {
                rest.print("{}");
                assertThat(answers.findWithinHorizon("HTTP/1.1 \\d{3}", 0)).endsWith("401");
            });

            assertThat(trail).containsOnlyOnce(route).contains("\"trader\":\"operator\"");
        }
    }

    @ParameterizedTest
    @MethodSource("writingRoutes")
    void aWrongKeyPutsNoTermsInTheTrail(String route) throws IOException {
        String[] call = route.split(" ", -1);

        assertThat(trailOf(() -> server.call(call[0], call[1], "a-key-that-nobody-has", "987654")))
                .contains(route)
                .doesNotContain("987654");
    }

    @Test
    void aForbiddenRequestKeepsItsTerms() throws IOException {
        assertThat(trailOf(
                        () -> server.call("PATCH", "/v1/admin/limits", ScriptedFront.ALICE, "{\"position\":987654}")))
                .contains("\"status\":403", "alice", "987654");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestFromBeforeTheFirstDeskIsWrittenOnceKeysCanBeTold(boolean deskComes) throws IOException {
        Desk desk = server.front
                .change("operator", new DeskChange.AddKey("bob", Keys.hash(CHOSEN)))
                .join();
        server.front.desk = Desk.EMPTY;

        String trail = trailOf(() -> {
            server.call("POST", "/v1/orders?key=" + CHOSEN, ScriptedFront.ALICE, TestServer.ORDER);
            if (deskComes) {
                server.front.desk = desk;
                File file = folder.resolve("1970-01-01.jsonl").toFile();
                while (!file.exists() || !contentOf(file).contains("alice")) {
                    LockSupport.parkNanos(10_000_000);
                }
            }
        });

        assertThat(trail).contains("\"status\":503", "keyId", "http-unchecked").doesNotContain("K2mX");
        assertThat(trail.contains("alice") && trail.contains("clientOrderId")).isEqualTo(deskComes);
    }

    @Test
    void uncheckedRequestsThatFindNoRoomToWaitAreCountedInAGap() throws IOException {
        server.front.desk = Desk.EMPTY;

        String trail = trailOf(() -> {
            for (int sent = 0; sent < 98; sent++) {
                server.call("POST", "/v1/orders?" + "a".repeat(3_800), ScriptedFront.ALICE, " ".repeat(8_000));
            }
        });

        assertThat(trail).contains("\"gap\"");
    }

    @Test
    void theHistoryNamesAKeyThatASheetGave() {
        DeskChange sheet = new DeskChange.PutTraders(
                List.of(new Trader("risk", Role.OPERATOR, List.of(Keys.hash(CHOSEN)), Limits.UNSET)));

        assertThat(ChangeSummary.of(sheet))
                .contains(DeskJson.keyId(Keys.hash(CHOSEN)))
                .doesNotContain(Keys.hash(CHOSEN));
    }

    private static <T> CompletableFuture<T> never(CompletableFuture<Boolean> asked) {
        asked.complete(true);
        return new CompletableFuture<>();
    }

    private String trailOf(Runnable calls) throws IOException {
        try (AuditFiles files = new AuditFiles(folder, folder.resolve("open"), () -> 0)) {
            server.trail = files;
            calls.run();
            server.onLoop(() -> {}); // Its thread has then recorded the last of them.
        }
        return Files.readString(folder.resolve("1970-01-01.jsonl"));
    }
}
