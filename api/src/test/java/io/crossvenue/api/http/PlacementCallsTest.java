package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.Placement;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementCallsTest {
    private static final String PATH = "/v1/admin/placement";

    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void aRouterIsAddedAndAnotherRetired() throws IOException {
        assertThat(change("{'add':[{'id':3,'peer':'d:7100','http':'https://d:8100'}]}")
                        .statusCode())
                .isEqualTo(202);
        assertThat(change("{'retire':1}").statusCode()).isEqualTo(202);

        assertThat(TestServer.json(server.get(PATH, OPERATOR)).at("/shards/0").toString())
                .contains("\"routers\":[0,1,2],\"goal\":[0,3,2]");
    }

    @Test
    void aCommandThatWasDecidedBeforeAnotherIsRefused() {
        String decided = Instant.now().minusSeconds(1).toString();
        change("{'add':[{'id':3,'peer':'d:7100','http':'https://d:8100'}]}");

        HttpResponse<String> held = server.send(
                        server.request("POST", PATH, OPERATOR, "{\"retire\":1}").header(TimingHeaders.DECIDED, decided))
                .join();

        assertThat(held.statusCode()).isIn(409, 503);
        assertThat(held.body()).contains("held up");
        assertThat(server.get(PATH, OPERATOR).body()).doesNotContain("\"retired\":true");
    }

    @Test
    void badCommandsAreRefusedWithTheirReasons() {
        assertThat(server.call("POST", PATH, ALICE, "{\"retire\":1}").statusCode())
                .isEqualTo(403);
        assertThat(change("{'retire':1,'replicas':5}").body()).contains("give one of");
        assertThat(change("{'add':[{'id':3,'peer':'d','http':'https://d:1'}]}").body())
                .contains("peer must be");
        assertThat(change("{'add':[{'id':3,'peer':'d:99999','http':'https://d:1'}]}")
                        .statusCode())
                .isEqualTo(400);
        assertThat(change("{'add':[{'id':3,'peer':'d:1','http':'javascript:d'}]}")
                        .body())
                .contains("http must be");
        HttpResponse<String> tooFew = change("{'retire':1}");
        assertThat(tooFew.statusCode()).isEqualTo(409);
        assertThat(tooFew.body()).contains("add a router first");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommandThatChangesNothingOvertakesAnOlderOne(boolean routerIsBehind) throws InterruptedException {
        assertThat(change(
                                "{'add':[{'id':3,'peer':'d:1','http':'https://d:2'},{'id':4,'peer':'e:1','http':'https://e:2'}]}")
                        .statusCode())
                .isEqualTo(202);
        Placement before = server.placement().join().placement();
        Thread.sleep(20); // Less would count as simultaneous.
        String decided = Instant.now().toString();
        Thread.sleep(300); // Less would not count as held up.
        assertThat(change("{'replicas':3}").statusCode()).isEqualTo(202);
        server.heardFirst.addAll(routerIsBehind ? List.of(before) : List.of());

        HttpResponse<String> held = server.send(server.request("POST", PATH, OPERATOR, "{\"replicas\":5}")
                        .header(TimingHeaders.DECIDED, decided))
                .join();

        assertThat(held.body()).contains("overtaken");
    }

    private HttpResponse<String> change(String body) {
        return server.call("POST", PATH, OPERATOR, body.replace('\'', '"'));
    }
}
