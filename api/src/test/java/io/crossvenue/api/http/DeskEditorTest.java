package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static io.crossvenue.api.http.TestServer.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.config.Keys;
import io.crossvenue.config.LimitsEntry;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskHistory;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.call.Timing;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DeskEditorTest {
    @AutoClose
    private final TestServer server = new TestServer();

    private int skips;

    @ParameterizedTest
    @ValueSource(strings = {"t0", "t1199", "bob"})
    void anUploadUndoesNoChangeThatComesBetweenItsSteps(String trader) {
        server.call("POST", "/v1/admin/traders", OPERATOR, manyTraders("position", 9_000));
        int firstStep = server.front.desk.revision() + 1;
        server.front.onDeskChange(() -> {
            if (server.front.desk.revision() == firstStep) {
                long size = server.front.desk.trader(trader).limits().orderContracts();
                server.front
                        .change("other", new DeskChange.SetLimits(trader, new Limits(size, 0, 0, 7, 0, 0)))
                        .join();
            }
        });

        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, manyTraders("orderSize", 50))
                        .statusCode())
                .isEqualTo(trader.equals("t1199") ? 504 : 200);
        server.call("POST", "/v1/admin/traders", OPERATOR, manyTraders("orderSize", 50));

        assertThat(server.front.desk.trader(trader).limits().position()).isEqualTo(7_00);
        assertThat(server.front.desk.trader("t1199").limits().orderSize()).isEqualTo(50_00);
    }

    private static String manyTraders(String column, int value) {
        return IntStream.range(0, 1_200)
                .mapToObj(n -> "t" + n + "," + value + "\n")
                .collect(Collectors.joining("", "name," + column + "\n", ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"traders", "contracts"})
    void aRepeatedUploadWaitsForEveryShardToo(String sheet) {
        server.front.shardAway = true;
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(server.call("POST", "/v1/admin/" + sheet, OPERATOR, "name\nnew\n")
                            .statusCode())
                    .isEqualTo(504);
        }

        server.front.shardAway = false;
        assertThat(server.call("POST", "/v1/admin/" + sheet, OPERATOR, "name\nnew\n")
                        .statusCode())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"0,a desk may have at most", "1,a sheet may have at most"})
    void aSheetThatWouldOverfillTheDeskSavesNoRow(int extraRows, String complaint) {
        String csv = IntStream.range(0, Desk.ROWS_MAX + extraRows)
                .mapToObj(n -> "t" + n)
                .collect(Collectors.joining("\n", "name\n", "\n"));

        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, csv).body())
                .contains(complaint);
        assertThat(server.front.desk.revision()).isOne();
    }

    @Test
    void aSheetWithARevokedKeyIsRefusedByItsLine() {
        String sheet = "name,key\ncarol,a-key-that-has-leaked\n";
        server.call("POST", "/v1/admin/traders", OPERATOR, sheet);
        server.call("DELETE", "/v1/admin/traders/carol/keys", OPERATOR, "");

        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, sheet).body())
                .contains("line 2", "has been revoked");
        assertThat(server.front.desk.trader("carol").keyHashes()).isEmpty();
    }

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
    void aBodyChangesOnlyWhatItMentions() {
        FeeSchedule fee = new FeeSchedule(new FeeRates(70_000, 0, 0), new FeeRates(0, 0, 5), 10_000, Rounding.UP);
        server.front
                .change(
                        "init",
                        new DeskChange.PutVenues(List.of(new VenueTerms("alder", Finality.ORDERED, 100, 100, 0, fee))))
                .join();
        put("/contracts/C0", "{'listings':[{'venue':'alder','symbol':'DRY','outcome':'no'}]}");

        put("/contracts/C0", "{'listings':[{'venue':'alder','symbol':'DRY'}]}");
        assertThat(server.front.desk.contract("C0").title()).isEqualTo("Rain tomorrow");
        put("/contracts/C0", "{'title':''}");
        put("/traders/operator", "{}");
        put("/venues/alder/fee", "{'taker':{}}");

        assertThat(server.front.desk.contract("C0"))
                .isEqualTo(new Contract("C0", "", List.of(new Listing("alder", "DRY", Outcome.NO))));
        assertThat(server.front.desk.trader("operator").operator()).isTrue();
        assertThat(server.front.desk.venue("alder").fee())
                .isEqualTo(new FeeSchedule(FeeRates.FREE, fee.maker(), 10_000, Rounding.UP));
    }

    @Test
    void aRepeatWithTheSameHashAddsNoSecondKey() {
        String body = "{\"keyHash\":\"" + Keys.hash("a-second-key-of-bob") + "\"}";

        server.call("POST", "/v1/admin/traders/bob/keys", OPERATOR, body);
        server.call("POST", "/v1/admin/traders/bob/keys", OPERATOR, body);

        assertThat(server.front.desk.trader("bob").keyHashes())
                .containsExactly(Keys.hash(ScriptedFront.BOB), Keys.hash("a-second-key-of-bob"));
    }

    private void put(String path, String body) {
        HttpResponse<String> answer = server.call("PUT", "/v1/admin" + path, OPERATOR, body.replace('\'', '"'));
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    }

    @Test
    void anUploadSavesOnlyTheRowsThatDiffer() throws IOException {
        String csv = "name,title\nC0,Rain tomorrow\nC1,Snow tomorrow\n";

        assertThat(json(server.call("POST", "/v1/admin/contracts", OPERATOR, csv))
                        .toString())
                .isEqualTo("{\"rows\":2,\"changed\":1,\"revision\":2}");
        assertThat(json(server.call("POST", "/v1/admin/contracts", OPERATOR, csv))
                        .toString())
                .isEqualTo("{\"rows\":2,\"changed\":0,\"revision\":3}");

        JsonNode last = json(server.get("/v1/admin/history?limit=2", OPERATOR));
        assertThat(last.findValuesAsText("summary"))
                .containsExactly("confirmed contracts: C0, C1", "set contracts: C1; confirmed contracts: C0");
        assertThat(last.findValuesAsText("by")).containsOnly("operator");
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
                .isEqualTo("{\"rows\":1200,\"changed\":1200,\"revision\":13}");
        assertThat(server.front.desk.traders()).hasSize(1_203);
    }

    @Test
    void theLastOperatorCanHandOverInOneLongSheet() {
        String csv = IntStream.range(0, 600)
                .mapToObj(n -> "t" + n + ",trader,\n")
                .collect(Collectors.joining(
                        "", "name,role,key\noperator,trader,\n", "heir,operator,a-long-enough-key\n"));
        List<Desk> steps = new CopyOnWriteArrayList<>();
        server.front.onDeskChange(() -> steps.add(server.front.desk));

        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, csv).statusCode())
                .isEqualTo(200);
        assertThat(steps).isNotEmpty().allMatch(desk -> desk.traders().stream().anyMatch(Trader::operator));
        assertThat(server.front.desk.traders())
                .hasSize(604)
                .filteredOn(Trader::operator)
                .extracting(Trader::name)
                .containsExactly("heir");
    }

    @Test
    void chainsAndRingsOfSymbolsAreGivenUpAndThenTakenInSmallSteps() throws IOException {
        addAlder();

        assertThat(uploadSymbols(n -> n)).isEqualTo(12);
        assertThat(uploadSymbols(n -> n + 1)).isEqualTo(24);
        assertThat(uploadSymbols(n -> (n + 1) % 1_200 + 1)).isEqualTo(24);
        assertThat(IntStream.range(0, 1_200)).allMatch(n -> symbolOf("X" + n).equals("S" + ((n + 1) % 1_200 + 1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"NEW", "SB"})
    void aSymbolIsNotTakenWhileAChildThatSlippedPastTheFirstCheckIsLive(String inItsPlace) {
        addAlder();
        server.call("POST", "/v1/admin/contracts", OPERATOR, "name,alder\nA,SA\nB,SB\n");
        String move = "name,alder\nB,SA\nA," + inItsPlace + "\n";
        int firstStage = server.front.desk.revision() + 1;
        server.front.onDeskChange(() -> server.front.listingsInUse = server.front.desk.revision() == firstStage);

        assertThat(server.call("POST", "/v1/admin/contracts", OPERATOR, move).body())
                .contains("send it again");
        assertThat(List.of(symbolOf("A"), symbolOf("B"))).doesNotContain("SA");

        server.front.listingsInUse = false;
        assertThat(server.call("POST", "/v1/admin/contracts", OPERATOR, move).statusCode())
                .isEqualTo(200);
        assertThat(List.of(symbolOf("A"), symbolOf("B"))).containsExactly(inItsPlace, "SA");
    }

    private String symbolOf(String contract) {
        return server.front.desk.contract(contract).on("alder").symbol();
    }

    private void addAlder() {
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        server.front
                .change(
                        "init",
                        new DeskChange.PutVenues(List.of(new VenueTerms("alder", Finality.ORDERED, 100, 100, 0, free))))
                .join();
    }

    /** Returns the number of steps. */
    private int uploadSymbols(IntUnaryOperator symbol) throws IOException {
        int before = server.front.desk.revision();
        String csv = IntStream.range(0, 1_200)
                .mapToObj(n -> "X" + n + ",S" + symbol.applyAsInt(n) + "\n")
                .collect(Collectors.joining("", "name,alder\n", ""));
        return json(server.call("POST", "/v1/admin/contracts", OPERATOR, csv))
                        .path("revision")
                        .asInt()
                - before;
    }

    @Test
    void historyIsPagedByNumberOnceOldChangesHaveBeenDropped() throws IOException {
        for (int i = 0; i < DeskHistory.LINES_MAX + 10; i++) {
            Desk desk = server.front.desk;
            server.front.desk = desk.after(
                    Revision.following(desk.version(), i, "operator", 1, new DeskChange.SetLimits("", Limits.DEFAULT)));
        }

        assertThat(json(server.get("/v1/admin/history?before=14", OPERATOR)).findValuesAsText("number"))
                .containsExactly("13", "12", "1");
    }

    @Test
    void oneBadRowRefusesTheWholeFile() {
        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, "name,orderSize\ncarol,5\ndave,many\n")
                        .body())
                .contains("line 3", "orderSize");
        assertThat(server.front.desk.trader("carol")).isNull();
    }

    @Test
    void anEditThatTheShardsRefuseSavesNoRow() {
        server.front.listingsInUse = true;

        assertThat(server.call("POST", "/v1/admin/contracts", OPERATOR, "name\nC1\n")
                        .statusCode())
                .isEqualTo(409);
        assertThat(server.call("PUT", "/v1/admin/contracts/C1", OPERATOR, "{}").statusCode())
                .isEqualTo(409);
        assertThat(server.front.desk.revision()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, OVERTAKEN", "1, 1, OVERTAKEN", "1, 1200, OVERTAKEN", "1200, 0, UNAVAILABLE", "9, 9, UNAVAILABLE"
    })
    void aRowThatAnUploadLeavesAsItIsOvertakesAnOlderChange(int same, int added, Refusal.Kind refusal) {
        uploadContracts(same);
        Timing held = afterAllChanges();
        uploadContracts(same + added);

        assertThatThrownBy(() -> leadersCheck(held, contract("X0")))
                .isInstanceOfSatisfying(
                        Refusal.class, why -> assertThat(why.kind()).isEqualTo(refusal));
    }

    @Test
    void itOvertakesNoChangeToAnotherRowAndNoRevocationInDoubt() {
        String traders = IntStream.range(0, 9)
                .mapToObj(n -> "t" + n + ",a-long-enough-key-" + n + "\n")
                .collect(Collectors.joining("", "name,key\n", ""));
        uploadContracts(1);
        server.call("POST", "/v1/admin/traders", OPERATOR, traders);
        Timing held = afterAllChanges();
        uploadContracts(1);
        assertThat(server.call("POST", "/v1/admin/traders", OPERATOR, traders).body())
                .contains("\"changed\":0");

        assertThatCode(() -> leadersCheck(held, contract("C0"))).doesNotThrowAnyException();
        assertThatCode(() -> leadersCheck(held, new DeskChange.RevokeKey("t0", "")))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> leadersCheck(held, new DeskChange.SetLimits("t0", Limits.DEFAULT)))
                .hasMessageContaining("overtaken");
    }

    /** The date of a request that comes now. The clock then moves on, so that the next change is surely later. */
    private Timing afterAllChanges() {
        long arrivedMicros = server.front.clockMicros() + 500_000;
        server.front.aheadMicros = ++skips * 1_000_000L;
        return Timing.arrived(arrivedMicros, arrivedMicros, 1, 1).ageless();
    }

    private void uploadContracts(int count) {
        String csv =
                IntStream.range(0, count).mapToObj(n -> "X" + n + "\n").collect(Collectors.joining("", "name\n", ""));
        assertThat(server.call("POST", "/v1/admin/contracts", OPERATOR, csv).statusCode())
                .isEqualTo(200);
    }

    private static DeskChange contract(String name) {
        return new DeskChange.PutContracts(List.of(new Contract(name, "Held up", List.of())));
    }

    private void leadersCheck(Timing timing, DeskChange change) {
        new LastWord(timing, server.front.clockMicros()).checkDeskChange(server.front.desk, change);
    }

    @Test
    void aLimitOfZeroIsRefusedAndNoneRemovesIt() throws Exception {
        for (String path : List.of("/v1/admin/limits", "/v1/admin/traders/alice/limits")) {
            for (String limit : LimitsEntry.NAMES) {
                String body = "{\"" + limit + "\":%s}";
                JsonNode none = TestServer.json(server.call("PATCH", path, OPERATOR, body.formatted("\"none\"")));
                server.call("PATCH", path, OPERATOR, body.formatted(limit.equals("distance") ? "0.5" : "5"));
                Desk limited = server.front.desk;

                HttpResponse<String> zero = server.call("PATCH", path, OPERATOR, body.formatted("0"));

                assertThat(zero.statusCode()).isEqualTo(400);
                assertThat(zero.body()).contains(limit + " cannot be 0", "'none'");
                assertThat(server.front.desk).isSameAs(limited);
                assertThat(TestServer.json(server.call("PATCH", path, OPERATOR, body.formatted("\"none\""))))
                        .isEqualTo(none);
                assertThat(none.findValue(limit).asText()).isEqualTo("none");
            }
        }
    }

    @Test
    void limitsThatAnOperatorHasReadCanBePutBack() throws Exception {
        server.call("PATCH", "/v1/admin/limits", OPERATOR, "{\"orderSize\":500,\"distance\":\"0.05\"}");
        Limits before = server.front.desk.limits();
        String read = server.get("/v1/admin/limits", OPERATOR).body();
        server.call("PATCH", "/v1/admin/limits", OPERATOR, "{\"orderSize\":1,\"orderValue\":\"1\",\"position\":1}");

        assertThat(server.call("PATCH", "/v1/admin/limits", OPERATOR, read).statusCode())
                .isEqualTo(200);

        assertThat(server.front.desk.limits()).isEqualTo(before);
        assertThat(TestServer.json(server.get("/v1/me", ScriptedFront.ALICE)).at("/limits/position"))
                .hasToString("0");
    }
}
