package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.RefusalCode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ErrorCodesTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void theOpenApiDocumentListsEveryCodeWithItsStatus() throws IOException {
        JsonNode listed = TestServer.json(server.get("/v1/openapi.json", null)).at("/components/schemas/ErrorCode");
        List<Problem> all = Stream.concat(
                        Stream.of(RefusalCode.values()).map(code -> new Problem(code, "why")),
                        Stream.of(Problem.HttpCode.values()).map(code -> new Problem(code, "why")))
                .toList();

        List<String> codes = new ArrayList<>();
        for (Problem problem : all) {
            JsonNode sent = TestServer.JSON.readTree(problem.answer().body().toString());
            String code = sent.required("code").asText();
            codes.add(code);
            assertThat(listed.path("x-enumDescriptions").path(code).asText())
                    .as(code)
                    .startsWith(sent.get("status") + ". ");
        }
        assertThat(listed.path("enum")).map(JsonNode::asText).containsExactlyInAnyOrderElementsOf(codes);
    }

    @Test
    void failuresOfHttpItselfHaveCodes() throws IOException {
        assertThat(code(server.get("/v1/orders", null))).isEqualTo("bad-key");
        assertThat(code(server.get("/v1/admin/limits", ScriptedFront.ALICE))).isEqualTo("forbidden");
        assertThat(code(server.get("/v1/nothing", ScriptedFront.ALICE))).isEqualTo("not-found");
        assertThat(code(server.call("PUT", "/v1/orders", ScriptedFront.ALICE, "")))
                .isEqualTo("wrong-method");
        assertThat(code(server.call("POST", "/v1/orders", ScriptedFront.ALICE, "{")))
                .isEqualTo("invalid");
    }

    private static String code(HttpResponse<String> answer) throws IOException {
        return TestServer.json(answer).required("code").asText();
    }
}
