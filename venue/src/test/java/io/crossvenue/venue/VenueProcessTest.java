package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.venue.config.VenueConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VenueProcessTest {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static VenueProcess venue;

    @BeforeAll
    static void start(@TempDir Path folder) {
        venue = VenueProcess.start(config(folder, ""));
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    @Test
    void aBookThatIsPutCountsAsUpdates() throws Exception {
        String longBook = "{\"bids\": [[0.48, 100]], \"asks\": [" + "[\"0.50\", 1], ".repeat(1000) + "[\"0.51\", 60]]}";

        assertThat(call("PUT", "/book/C1", longBook).statusCode()).isEqualTo(200);
        assertThat(Configs.read(call("GET", "/stats", "").body(), VenueStats.class)
                        .updates())
                .isEqualTo(1002);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT  | /faults   | {"lostAck": 1}                          | 200 |
            PUT  | /settings | {"statusLagMs": 3000, "fee": {}}        | 200 |
            POST | /events   | {"do": "venueCut", "forSec": 2}         | 200 |
            PUT  | /faults   | {"lostAck": 2}                          | 400 | lostAck must be from 0 to 1
            PUT  | /faults   | {"lostAk": 1}                           | 400 | unknown key lostAk
            PUT  | /faults   | {"lostAck": "x"}                        | 400 | lostAck has the wrong type
            PUT  | /faults   | {"lateMs": [3, 2]}                      | 400 | lateMs must be [least, most]
            PUT  | /faults   | {                                       | 400 | not JSON
            PUT  | /faults   | null                                    | 400 | JSON object
            PUT  | /faults   | ''                                      | 400 | JSON object
            PUT  | /settings | {"latencyMs": {"median": 9, "p99": 1}}  | 400 | latencyMs.p99
            POST | /events   | {"do": "kill"}                          | 400 | do cannot be kill
            POST | /events   | {"do": "faults"}                        | 400 | set is missing
            POST | /events   | {"do": "close", "contract": "C9"}       | 404 | there is no contract C9
            PUT  | /book/C0  | {"asks": [["0.505", 1]]}                | 400 | not a multiple of the tick
            PUT  | /book/C0  | {"asks": [["0.50", 1.5]]}               | 400 | size 1.5 is not whole
            PUT  | /book/C0  | {"asks": [["1e999999999", 1]]}          | 400 | price must be from
            PUT  | /book/C0  | {"bids": [[0.5, 1]], "asks": [[0.5, 1]]} | 400 | must be below
            GET  | /faults   | ''                                      | 405 | does not take GET
            GET  | /nothing  | ''                                      | 404 | there is no /nothing
            """)
    void badInputGetsAProblemThatNamesTheCause(String method, String path, String body, int status, String detail)
            throws Exception {
        HttpResponse<String> answer = call(method, path, body);

        assertThat(answer.statusCode()).isEqualTo(status);
        if (detail != null) {
            assertThat(answer.headers().firstValue("Content-Type")).hasValue("application/problem+json");
            assertThat(Configs.read(answer.body(), JsonNode.class).get("detail").asText())
                    .contains(detail);
        }
    }

    @Test
    void aPortInUseIsNamed(@TempDir Path folder) {
        assertThatThrownBy(() -> VenueProcess.start(config(folder, ", control: '" + venue.controlAddress() + "'")))
                .hasMessageContaining("cannot listen on " + venue.controlAddress());
    }

    @Test
    void closingLeavesOnlyTheRecord(@TempDir Path folder) {
        VenueProcess.start(config(folder, "")).close();

        assertThat(folder.toFile().list()).containsExactly("alder.jsonl");
    }

    @Test
    void aConfigSurvivesBeingWrittenAsJson(@TempDir Path folder) throws IOException {
        VenueConfig config =
                config(folder, ", contractNames: ['RAIN'], faults: {lateAck: 0.1}, market: " + Configs.market(""));

        assertThat(Configs.read(Configs.JSON.writeValueAsString(config), VenueConfig.class))
                .isEqualTo(config);
    }

    private static VenueConfig config(Path folder, String keys) {
        return Configs.venue(
                "fix: '127.0.0.1:0', feed: '127.0.0.1:0', record: '" + folder.resolve("alder.jsonl") + "'" + keys);
    }

    private static HttpResponse<String> call(String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + venue.controlAddress() + path))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
    }
}
