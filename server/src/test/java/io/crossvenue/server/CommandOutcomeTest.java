package io.crossvenue.server;

import static io.crossvenue.server.StandInRouters.TIME;
import static io.crossvenue.server.StandInRouters.answer;
import static io.crossvenue.server.StandInRouters.status;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpHandler;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command reaches the right router, dates its change, and says only what it knows of the outcome. */
@Timeout(120)
@Tag("slow")
class CommandOutcomeTest {
    private static final String DOUBT = "may have been saved";
    private static final String ORDER = "{\"orderId\":\"A\",\"status\":\"cancelled\"}";

    @AutoClose
    private final StandInRouters routers = new StandInRouters();

    private final List<Heard> heard = new CopyOnWriteArrayList<>();

    private record Heard(int status, String decided, String mayRepeat, String addressee, JsonNode body) {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "buy C0 1 0.5",
                "sell C0 1 0.5 --id a",
                "amend A --size 1",
                "cancel A",
                "requote A=1",
                "admin kill desk",
                "admin unkill desk",
                "admin issue-key ann",
                "admin waive alder"
            })
    void everyAttemptSaysWhenItsUserDecidedByTheRoutersClock(String command) throws IOException {
        routers.add(saying(504)).add(saying(503)).add(saying(422)).run(command);

        assertThat(heard)
                .hasSize(3)
                .extracting(Heard::decided)
                .containsOnly(heard.get(0).decided());
        assertThat(Instant.parse(heard.get(0).decided())).isBetween(TIME.minusSeconds(120), TIME);
    }

    @ParameterizedTest
    @CsvSource({"buy C0 1 0.5, false", "buy C0 1 0.5 --id mine, true", "sell C0 1 0.5 --id mine, true"})
    void onlyAnIdThatTheCommandMadeIsCalledNew(String command, String mayRepeat) throws IOException {
        routers.add(saying(504)).add(saying(201, ORDER)).run(command);

        assertThat(heard).extracting(Heard::mayRepeat).containsExactly(mayRepeat, mayRepeat);
    }

    @ParameterizedTest
    @CsvSource({"admin waive alder, false", "admin waive alder --nothing-restored, true"})
    void aWaiverSaysThatNothingWasRestoredOnlyIfItsOperatorDoes(String command, boolean said) throws IOException {
        routers.add(saying(200)).run(command);

        assertThat(heard.get(0).body().path("nothingRestored").asBoolean()).isEqualTo(said);
    }

    @Test
    void aWaiverCanSayThatOfEveryStart() throws IOException {
        routers.add(saying(200)).run("admin waive alder --never-restored");

        assertThat(heard.get(0).body().path("neverRestored").asBoolean()).isTrue();
    }

    @Test
    void aRequotesLoneRepeatKeepsTheBatchsDate() throws IOException {
        routers.add(saying(200, "{\"amend\":[{\"status\":503}]}")).run("requote A=1");

        assertThat(heard)
                .hasSize(2)
                .extracting(Heard::decided)
                .doesNotContainNull()
                .containsOnly(heard.get(0).decided());
    }

    @ParameterizedTest
    @ValueSource(strings = {"buy C0 1 0.5", "buy C0 1 0.5 --id mine"})
    void anOrdersDeadlineIsNotTakenFromARouterThatIsCutOff(String command) throws IOException {
        routers.add(status(0, false, TIME.plusSeconds(3_600)), saying(503)).add(saying(201, ORDER));

        assertThat(routers.run(command).exit()).isZero();

        assertThat(Instant.parse(heard.get(0).body().path("enterBy").asText()))
                .isBetween(TIME.plusSeconds(10), TIME.plusSeconds(130));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cancel A", "list"})
    void twoFrozenRoutersDoNotHideAThird(String command) throws IOException {
        assertThat(routers.addFrozen()
                        .addFrozen()
                        .add(saying(200, ORDER))
                        .run(command)
                        .exit())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "buy C0 1 0.5, 410, false",
        "buy C0 1 0.5, 409, false",
        "buy C0 1 0.5, 422, true",
        "amend A --size 1, 409, false",
        "amend A --size 1, 429, true",
        "admin unkill desk, 409, true",
        "quote buy C0 1 0.5, 422, false"
    })
    void onlyARefusalThatSpeaksForEveryAttemptEndsTheDoubt(String command, int refusal, boolean doubt)
            throws IOException {
        CommandRun run = routers.add(saying(504)).add(saying(refusal)).run(command);

        assertThat(run.exit()).isEqualTo(1);
        assertThat(run.err().contains(DOUBT)).as(run.err()).isEqualTo(doubt);
    }

    @ParameterizedTest
    @ValueSource(strings = {"buy C0 1 0.5", "cancel A", "amend A --size 1", "explain A"})
    void aCallAboutALostOrderIsNotRepeatedAndNoRepeatIsAdvised(String command) throws IOException {
        CommandRun run = routers.add(saying(504, "{\"detail\":\"it is lost\",\"lost\":true}"))
                .add(saying(422))
                .run(command);

        assertThat(run.exit()).isEqualTo(1);
        assertThat(run.err()).contains("it is lost").doesNotContain("repeat");
        assertThat(heard).hasSize(1);
    }

    @Test
    void a503ThatIsNotARoutersLeavesADoubt() throws IOException {
        HttpHandler balancer = exchange -> {
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
        };

        assertThat(routers.add(balancer).add(saying(422)).run("buy C0 1 0.5").err())
                .contains(DOUBT);
    }

    @Test
    void aCancelAllThatWasHeldUpIsNotCalledRefused() throws IOException {
        routers.add(saying(503, "{\"code\":\"held-up\",\"detail\":\"it has ended some\"}"))
                .add(saying(429));

        assertThat(routers.run("cancel --all").err()).contains(DOUBT);
    }

    @Test
    void anAmendmentInDoubtCanBeRepeatedWithItsId() throws IOException {
        CommandRun run = routers.add(saying(504)).add(saying(429)).run("amend A --size 1");
        String id = heard.get(0).body().path("amendId").asText();

        assertThat(run.err()).contains("add --id " + id);
        routers.run("amend A --size 1 --id " + id);
        assertThat(heard)
                .hasSize(4)
                .extracting(Heard::body)
                .containsOnly(heard.get(0).body());
    }

    @Test
    void aRequoteKeepsTheDoubtOfAnEarlierAttempt() throws IOException {
        CommandRun run = routers.add(saying(504))
                .add(
                        saying(
                                200,
                                "{\"amend\":[{\"status\":429,\"detail\":\"slow down\"},{\"status\":409,\"detail\":\"ended\"}]}"))
                .run("requote A=1 B=2 --id q");

        assertThat(run.out().lines())
                .satisfiesExactly(
                        first -> assertThat(first).contains("slow down", DOUBT),
                        second -> assertThat(second).isEqualTo("B=2: ended"));
        assertThat(run.err()).contains("add --id q");
    }

    @Test
    void aKillThatSomeShardsHaveIsNeitherInDoubtNorRepeatedForLong() throws IOException {
        HttpHandler partly = saying(504, "{\"detail\":\"shard 0 lacks it\",\"shardsWithIt\":[1]}");

        CommandRun run = routers.add(partly).add(partly).run("admin kill desk");

        assertThat(run.exit()).isEqualTo(1);
        assertThat(run.err()).contains("shard 0 lacks it").doesNotContain(DOUBT);
        assertThat(heard).hasSize(2);
    }

    @Test
    void aKillThatIsPartlyInForceWaitsOnlyForRoutersThatAnswer() throws IOException {
        routers.add(saying(504, "{\"detail\":\"shard 0 lacks it\",\"shardsWithIt\":[1]}"))
                .add(exchange -> {}, saying(500));

        assertThat(routers.run("admin kill desk").err()).contains("shard 0 lacks it");

        assertThat(heard).extracting(Heard::status).containsExactly(504);
    }

    @ParameterizedTest
    @CsvSource({"buy C0 1 0.5, false", "buy C0 1 0.5 --id mine, true"})
    void aLateOrdersRefusalDoesNotSpeakForAnotherRunWithItsId(String command, boolean othersMayRun) throws IOException {
        CommandRun run =
                routers.add(saying(410, "{\"detail\":\"it never will be\"}")).run(command);

        assertThat(run.exit()).isEqualTo(1);
        assertThat(run.err()).contains("it never will be");
        assertThat(run.err().contains("another run with this --id"))
                .as(run.err())
                .isEqualTo(othersMayRun);
    }

    @Test
    void anOrderThatWasRefusedUntilItsTimeRanOutSaysWhy() throws IOException {
        CommandRun run = routers.add(saying(503, "{\"detail\":\"run: crossvenue admin reopen\"}"))
                .add(saying(410, "{\"detail\":\"it never will be\"}"))
                .run("buy C0 1 0.5");

        assertThat(run.exit()).isEqualTo(1);
        assertThat(run.err()).contains("it never will be", "run: crossvenue admin reopen");
    }

    @ParameterizedTest
    @ValueSource(strings = {"admin pull 1", "admin handover 1", "admin vouch 1 --without 0"})
    void aCallForOneRouterGoesToTheGivenAddressAndNamesThatRouter(String command) throws IOException {
        routers.add(saying(500)).add(status(1, false, TIME), saying(202, "{\"done\":true}"));

        assertThat(routers.run(command).exit()).isZero();

        assertThat(heard)
                .extracting(call -> call.status() + " " + call.addressee())
                .containsExactly("202 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {",", "alder,", ",alder", ",,"})
    void anEmptyNameAmongTheVenuesSendsNothing(String venues) throws IOException {
        CommandRun run = routers.add(saying(201, ORDER)).run("buy C0 1 0.5 --venues " + venues);

        assertThat(run.exit()).isEqualTo(2);
        assertThat(heard).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"export", "list --json", "list", "cancel A", "list --version"})
    void outputThatCannotBeWrittenIsAFailure(String command) throws IOException {
        Writer closed = Writer.nullWriter();
        closed.close();
        routers.add(saying(200, ORDER));

        assertThat(Crossvenue.commandLine()
                        .setOut(new PrintWriter(closed))
                        .setErr(new PrintWriter(Writer.nullWriter()))
                        .execute((command + routers.options()).split(" ")))
                .isEqualTo(1);
    }

    @Test
    void anExportAsksForHeartbeatsAndKeepsOnlyEmptyLinesInsideACell() throws IOException {
        routers.add(exchange -> answer(
                exchange,
                exchange.getRequestURI().getQuery().contains("heartbeat=true") ? 200 : 400,
                "a,b\r\n\n\n1,\"x\n\n\"\"y\"\r\n\n"));

        assertThat(routers.run("export")).isEqualTo(new CommandRun(0, "a,b\r\n1,\"x\n\n\"\"y\"\r\n", ""));
    }

    private HttpHandler saying(int status) {
        return saying(status, "{\"detail\":\"no\"}");
    }

    private HttpHandler saying(int status, String body) {
        return exchange -> {
            heard.add(new Heard(
                    status,
                    exchange.getRequestHeaders().getFirst("Crossvenue-Decided"),
                    exchange.getRequestHeaders().getFirst("Crossvenue-May-Repeat"),
                    exchange.getRequestHeaders().getFirst("Crossvenue-Router"),
                    ApiClient.JSON.readTree(exchange.getRequestBody())));
            answer(exchange, status, body);
        };
    }
}
