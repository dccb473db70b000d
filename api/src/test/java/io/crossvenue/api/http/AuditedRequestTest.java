package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.api.audit.AuditFiles;
import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.DeskChange;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    private String trailOf(Runnable calls) throws IOException {
        try (AuditFiles files = new AuditFiles(folder, folder.resolve("open"), () -> 0)) {
            server.trail = files;
            calls.run();
            server.get("/v1/me", OPERATOR); // Its thread has then recorded the last of them.
        }
        return Files.readString(folder.resolve("1970-01-01.jsonl"));
    }
}
