package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static io.crossvenue.api.http.TestServer.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DeskEditorTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void oneOperatorsChangeNeverUndoesAnothers() {
        server.front.savedFirst = new DeskChange.SetLimits("", new Limits(0, 0, 0, 70, 0, 0));

        assertThat(server.call("PATCH", "/v1/admin/limits", OPERATOR, "{\"orderSize\":5}")
                        .statusCode())
                .isEqualTo(503);
        assertThat(server.call("PATCH", "/v1/admin/limits", OPERATOR, "{\"orderSize\":5}")
                        .statusCode())
                .isEqualTo(200);

        assertThat(server.front.desk.limits()).isEqualTo(new Limits(5, 0, 0, 70, 0, 0));
    }

    @Test
    void anUploadSavesOnlyTheRowsThatDiffer() throws IOException {
        String csv = "name,title\nC0,Rain tomorrow\nC1,Snow tomorrow\n";

        assertThat(json(server.call("POST", "/v1/admin/contracts", OPERATOR, csv))
                        .toString())
                .isEqualTo("{\"rows\":2,\"changed\":1,\"revision\":2}");
        assertThat(json(server.call("POST", "/v1/admin/contracts", OPERATOR, csv))
                        .toString())
                .isEqualTo("{\"rows\":2,\"changed\":0,\"revision\":2}");

        JsonNode last = json(server.get("/v1/admin/history?limit=1", OPERATOR)).at("/changes/0");
        assertThat(last.path("summary").asText()).isEqualTo("set contracts: C1");
        assertThat(last.path("by").asText()).isEqualTo("operator");
    }

    @Test
    void aLargeUploadIsCheckedWholeAndSavedInSteps() throws IOException {
        String csv = IntStream.range(0, 1_200)
                .mapToObj(n -> "t" + n + ",a-long-enough-key-" + n + "\n")
                .collect(Collectors.joining("", "name,key\n", ""));

        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, csv + "last,a-long-enough-key-0")
                        .body())
                .contains("already in use");
        assertThat(server.front.desk.revision()).isEqualTo(1);

        assertThat(json(server.call("POST", "/v1/admin/traders", OPERATOR, csv)).toString())
                .isEqualTo("{\"rows\":1200,\"changed\":1200,\"revision\":4}");
        assertThat(server.front.desk.traders()).hasSize(1_203);
    }

    @Test
    void rowsThatAreValidOnlyTogetherAreSavedTogether() {
        String csv = IntStream.range(0, 600)
                .mapToObj(n -> "t" + n + ",trader,\n")
                .collect(Collectors.joining(
                        "", "name,role,key\noperator,trader,\n", "heir,operator,a-long-enough-key\n"));

        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, csv).statusCode())
                .isEqualTo(200);
        assertThat(server.front.desk.revision()).isEqualTo(2);
    }

    @Test
    void oneBadRowRefusesTheWholeFile() {
        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, "name,orderSize\ncarol,5\ndave,many\n")
                        .body())
                .contains("line 3", "orderSize");
        assertThat(server.front.desk.trader("carol")).isNull();
    }
}
