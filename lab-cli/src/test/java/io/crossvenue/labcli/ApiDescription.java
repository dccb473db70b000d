package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.vertx.core.json.Json;
import io.vertx.core.json.JsonObject;
import io.vertx.json.schema.Draft;
import io.vertx.json.schema.JsonSchema;
import io.vertx.json.schema.JsonSchemaOptions;
import io.vertx.json.schema.OutputFormat;
import io.vertx.json.schema.OutputUnit;
import io.vertx.json.schema.Validator;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Calls a router by the OpenAPI document that it serves, and checks each request and answer against that. */
final class ApiDescription {
    private final HttpClient http = HttpClient.newHttpClient();
    private final String router;
    private final JsonNode document;
    private final Map<String, Described> operations = new TreeMap<>();
    private final Set<String> succeeded = new TreeSet<>();

    private record Described(String method, String path, JsonNode details) {}

    ApiDescription(String router) throws Exception {
        this.router = router;
        document = ApiClient.JSON.readTree(
                send("GET", "/v1/openapi.json", "", "").body().replace("#/components/schemas/", "#/$defs/"));
        // The document lets answers gain fields. This release's own must all be described.
        closeObjects(document);
        document.path("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, details) -> operations.put(
                        details.path("operationId").asText(),
                        new Described(method.toUpperCase(Locale.ROOT), path, details))));
    }

    private static void closeObjects(JsonNode node) {
        if (node instanceof ObjectNode schema && schema.has("properties") && !schema.has("additionalProperties")) {
            schema.put("additionalProperties", false);
        }
        node.forEach(ApiDescription::closeObjects);
    }

    /** Apostrophes in the body stand for quotes. Arguments fill the path's blanks in turn, and one more is the query. */
    JsonNode call(int status, String key, String id, String body, String... arguments) throws Exception {
        Described operation = operations.get(id);
        String path = operation.path();
        for (String argument : arguments) {
            path = path.contains("{") ? path.replaceFirst("\\{.*?}", argument) : path + "?" + argument;
        }
        String sent = body.replace('\'', '"');
        HttpResponse<String> answer = id.equals("settleChild")
                ? sendUntilNoElectionInterrupts(operation.method(), path, key, sent)
                : send(operation.method(), path, key, sent);
        assertThat(answer.statusCode()).as("%s: %s", id, answer.body()).isEqualTo(status);

        JsonNode response = status < 400
                ? operation.details().path("responses").required(Integer.toString(status))
                : document.at("/components/responses/Problem");
        JsonNode request = operation.details().at("/requestBody/content/application~1json/schema");
        if (status < 400) {
            succeeded.add(id);
            boolean leftOut = sent.isEmpty()
                    && !operation.details().at("/requestBody/required").asBoolean();
            assertThat(request.isMissingNode() || leftOut ? "" : mismatch(request, sent))
                    .as(id + "'s request")
                    .isEmpty();
        }
        if (!response.has("content")) {
            assertThat(answer.body()).isEmpty();
            return response;
        }
        String type = answer.headers().firstValue("content-type").orElseThrow().replaceFirst(";.*", "");
        JsonNode schema = response.path("content").required(type).path("schema");
        if (!type.endsWith("json")) {
            return ApiClient.JSON.valueToTree(answer.body());
        }
        assertThat(mismatch(schema, answer.body()))
                .as("%s: %s", id, answer.body())
                .isEmpty();
        return ApiClient.JSON.readTree(answer.body());
    }

    /** Why this is not of the named schema; empty if it is. */
    String mismatch(String schema, String json) {
        return mismatch(document.at("/components/schemas").required(schema), json);
    }

    List<String> neverSucceeded() {
        return operations.keySet().stream()
                .filter(id -> !succeeded.contains(id))
                .toList();
    }

    private String mismatch(JsonNode schema, String json) {
        JsonObject whole = new JsonObject(schema.toString())
                .put("$defs", new JsonObject(document.at("/components/schemas").toString()));
        JsonSchemaOptions options = new JsonSchemaOptions()
                .setDraft(Draft.DRAFT202012)
                .setBaseUri("app://")
                .setOutputFormat(OutputFormat.Basic);
        OutputUnit result = Validator.create(JsonSchema.of(whole), options).validate(Json.decodeValue(json));
        return result.getValid() ? "" : result.toString();
    }

    /** A settlement waits seconds for its venue. A new leader rightly refuses a call that is so old, so the outcome is unknown. */
    private HttpResponse<String> sendUntilNoElectionInterrupts(String method, String path, String key, String body)
            throws Exception {
        while (true) {
            List<String> before = terms();
            HttpResponse<String> answer = send(method, path, key, body);
            if (answer.statusCode() != 504 || terms().equals(before)) {
                return answer;
            }
        }
    }

    private List<String> terms() throws Exception {
        return ApiClient.JSON.readTree(send("GET", "/v1/status", "", "").body()).findValuesAsText("term");
    }

    private HttpResponse<String> send(String method, String path, String key, String body) throws Exception {
        return http.send(
                HttpRequest.newBuilder(URI.create(router + path))
                        .header("Authorization", "Bearer " + key)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
