package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.ParseOptions;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a client that is generated from the OpenAPI document needs of it. */
class OpenApiTest {
    @AutoClose
    private final TestServer server = new TestServer();

    private final String text = server.get("/v1/openapi.json", null).body();

    @Test
    void noObjectHasAKeyTwice() {
        JsonMapper strict = JsonMapper.builder()
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .build();

        assertThatNoException().isThrownBy(() -> strict.readTree(text));
    }

    /** This is the parser of OpenAPI Generator and of Swagger Codegen. */
    @Test
    void aGeneratorsParserFindsNoFault() {
        ParseOptions options = new ParseOptions();
        options.setValidateInternalRefs(true);

        assertThat(new OpenAPIV3Parser().readContents(text, null, options).getMessages())
                .isEmpty();
    }

    @Test
    void everyChangeDeclaresTheHeaderThatDatesIt() throws IOException {
        JsonNode document = new JsonMapper().readTree(text);

        assertThat(document.at("/components/parameters/Decided/name").asText()).isEqualTo(TimingHeaders.DECIDED);
        document.path("paths")
                .forEach(path -> path.forEachEntry((method, operation) -> {
                    String id = operation.path("operationId").asText();
                    if (!method.equals("get") && !id.equals("quoteOrder")) {
                        assertThat(operation.path("parameters").findValuesAsText("$ref"))
                                .as(id)
                                .contains("#/components/parameters/Decided");
                    }
                }));
    }

    @Test
    void everyAnswerMayGainFields() throws IOException {
        JsonNode document = new JsonMapper().readTree(text);
        Set<String> visited = new HashSet<>();

        document.path("paths").findValues("responses").forEach(answers -> assertOpen(document, answers, visited));

        assertThat(visited).contains("#/components/schemas/Order", "#/components/schemas/Problem");
    }

    private static void assertOpen(JsonNode document, JsonNode part, Set<String> visited) {
        assertThat(part.findValuesAsText("additionalProperties")).as("%s", part).doesNotContain("false");
        for (String reference : part.findValuesAsText("$ref")) {
            if (visited.add(reference)) {
                assertOpen(document, document.requiredAt(reference.substring(1)), visited);
            }
        }
    }
}
