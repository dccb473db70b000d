package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DeskCopyCallsTest {
    @AutoClose
    private final TestServer server = new TestServer();

    private final Desk older = edited(
            1,
            new DeskChange.Together(List.of(
                    new DeskChange.PutContracts(List.of(new Contract("HAIL", "Hail today", List.of()))),
                    new DeskChange.Adjust(List.of(
                            new Adjustment("a1", "alice", "HAIL", "alder", 800_00, 2_500, 0, "", "operator", 0))))));
    private final Desk newer = edited(2, new DeskChange.SetLimits("", new Limits(5_00, 0, 0, 0, 0, 0)));

    @Test
    void theStatusNamesTheCommandWhileTheDeskIsForked() {
        assertThat(server.get("/v1/status", OPERATOR).body()).doesNotContain("deskFork");

        server.front.desk = DeskCopies.ofRouter(older, newer);

        assertThat(server.get("/v1/status", OPERATOR).body()).contains("deskFork", "admin pick");
    }

    @Test
    void theDroppedCopysEditsAreShownInFullBeforeAndAfterThePick() throws IOException {
        server.front.desk = DeskCopies.ofRouter(older, newer);

        JsonNode before = copies();
        HttpResponse<String> picked = pick(newer.version().id());

        assertThat(before.path("forked").asBoolean()).isTrue();
        assertThat(before.path("copies").findValuesAsText("id"))
                .containsExactly(newer.version().id(), older.version().id());
        assertThat(before.at("/copies/1/rows").toString()).contains("Hail today", "a1", "alice", "800", "0.25");
        assertThat(picked.statusCode()).isEqualTo(200);
        assertThat(copies()).isEqualTo(new ObjectMapper().readTree(picked.body()));
        assertThat(copies().path("forked").asBoolean()).isFalse();
        assertThat(copies().path("copies")).containsExactly(before.at("/copies/1"));
        assertThat(server.get("/v1/admin/history", OPERATOR).body())
                .contains("picked copy " + newer.version().id());
    }

    @Test
    void aPickNeedsAForkAndOneOfItsCopies() {
        assertThat(pick(newer.version().id()).statusCode()).isEqualTo(409);
        server.front.desk = DeskCopies.ofRouter(older, newer);

        assertThat(pick("7-0").statusCode()).isEqualTo(404);
    }

    private HttpResponse<String> pick(String id) {
        return server.call("POST", "/v1/admin/copies/pick", OPERATOR, "{\"copy\":\"" + id + "\"}");
    }

    private JsonNode copies() throws IOException {
        return new ObjectMapper()
                .readTree(server.get("/v1/admin/copies", OPERATOR).body());
    }

    private Desk edited(int second, DeskChange change) {
        Desk desk = server.front.desk;
        long atMicros = server.front.clockMicros() + second * 1_000_000L;
        return desk.after(Revision.following(desk.version(), second + 100, "operator", atMicros, change));
    }
}
