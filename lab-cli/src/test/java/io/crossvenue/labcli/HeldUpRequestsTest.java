package io.crossvenue.labcli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Every call that writes is left unread in a paused router, which then wakes. A new call must be classed here. */
@Tag("slow")
class HeldUpRequestsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String LISTING = "C9 alder";
    private static final String FEE = "{'taker':{'flat':'0.00%d'},'from':'2999-01-01T00:00:00Z'}";
    private static final String KILL = "{'scope':'trader','name':'T5','on':%s}";
    private static final String TERMS = "{'contract':'C1','side':'buy','size':100,'limit':'0.2','timeInForce':'gtc',";

    /** The first of each is held up, and the second is made meanwhile. */
    static final List<List<Call>> OVERTAKEN = List.of(
            List.of(new Call("amendOrder", "{'size':900}", "QUOTE"), new Call("amendOrder", "{'size':200}", "QUOTE")),
            List.of(
                    new Call("sendBatch", "{'amend':[{'orderId':'QUOTE','size':900}]}", ""),
                    new Call("amendOrder", "{'size':300}", "QUOTE")),
            both("setKill", KILL.formatted(false), KILL.formatted(true), ""),
            both("setKill", KILL.formatted(true), KILL.formatted(false), ""),
            both("setLimits", "{'children':400}", "{'children':300}", ""),
            both("setTraderLimits", "{'children':400}", "{'children':300}", "T4"),
            both("setVenueTerms", "{'queriesPerSec':400}", "{'queriesPerSec':300}", "cedar"),
            both("setFee", FEE.formatted(1), FEE.formatted(2), "cedar"),
            List.of(
                    new Call("withdrawFee", "", "cedar 2999-01-01T00:00:00Z"),
                    new Call("setFee", FEE.formatted(3), "cedar")),
            both("putContract", "{'title':'held'}", "{'title':'later'}", "C8"),
            both("patchContract", "{'title':'held'}", "{'title':'later'}", "C7"),
            List.of(
                    new Call("confirmListing", "", "C12 alder"),
                    new Call("patchContract", "{'listings':[{'venue':'alder','symbol':'C12','outcome':'no'}]}", "C12")),
            both("resolveContract", "{'payout':'1'}", "{'payout':'0'}", "C13"),
            List.of(new Call("withdrawResults", "", "C13"), new Call("resolveContract", "{'payout':'0.5'}", "C13")),
            List.of(new Call("retireContract", "", "C14"), new Call("patchContract", "{'title':'later'}", "C14")),
            both("setListingTerms", "{'minSize':4}", "{'minSize':3}", LISTING),
            List.of(new Call("clearListingTerms", "", LISTING), new Call("setListingTerms", "{'minSize':2}", LISTING)),
            both("uploadContracts", "name,title\nC6,held\n", "name,title\nC6,later\n", ""),
            both("uploadContracts", "name,title\nC6,held\n", "name\nC6\n", ""),
            both("uploadTraders", "name,role\nT3,operator\n", "name,role\nT3,trader\n", ""),
            both("uploadTraders", "name,role\ncarol,operator\n", "name,role\ncarol,trader\n", ""),
            both("putTrader", "{'role':'operator'}", "{'role':'trader'}", "T3"),
            List.of(new Call("issueKey", "{}", "T2"), new Call("revokeAllKeys", "", "T2")),
            List.of(new Call("revokeAllKeys", "", "T2"), new Call("issueKey", "{}", "T2")));

    /** Their targets' state decides, so only their age refuses them. {@code PlacementCallsTest} overtakes the last. */
    private static final List<Call> LAPSING = List.of(
            new Call("submitOrder", TERMS + "'clientOrderId':'held'}", ""),
            new Call("closeForTrader", TERMS + "'clientOrderId':'for','reduceOnly':true}", "T0"),
            new Call("renewLease", "{'ttlMs':60000}", "held"),
            new Call("resumeOrder", "", "QUOTE"),
            new Call("settleChild", "{'note':'a drill','fills':[]}", "QUOTE-1"),
            new Call(
                    "bookAdjustment",
                    "{'id':'held','trader':'T0','contract':'C15','venue':'alder','size':5,'price':'0.5'}",
                    ""),
            new Call("undoAdjustment", "", "booked"),
            new Call("waiveVenue", "", "alder"),
            new Call("retireVenue", "", "cedar"),
            new Call("reopen", "", ""),
            new Call("pickDeskCopy", "{'copy':'0123456789abcdef'}", ""),
            new Call("handOver", "", ""),
            new Call("vouchWithout", "{'router':0}", ""),
            new Call("changePlacement", "{'replicas':3}", ""));

    private static final List<Call> AGELESS = List.of(
            new Call("cancelOrder", "", "SPARE"),
            new Call("cancelOrders", "", "?contract=C18"),
            new Call("sendBatch", "{'cancel':[{'orderId':'SPARE'}]}", ""),
            new Call("revokeKey", "", "T1 KEY"),
            new Call("revokeAllKeys", "", "T4"),
            new Call("setKill", "{'scope':'contract','name':'C19','on':true}", ""));

    /** A quote writes nothing, a pull only cancels, and the rest are for fault drills, in which routers are paused on purpose. */
    private static final List<String> UNDATED =
            List.of("quoteOrder", "pullChildren", "isolate", "cutLink", "isolateFromVenues", "skewClock", "slowDown");

    private static final Map<String, String> ROUTES = new TreeMap<>();
    private static final Map<String, String> NAMES = new TreeMap<>();

    private int awake;
    private int paused;

    /** Apostrophes in the body stand for quotes, and the arguments fill the path's blanks. */
    record Call(String id, String body, String arguments) {}

    private record Answer(int status, String body) {
        /** Of the one change in a batch, if it is one. */
        int outcome() {
            return json(body).findValuesAsText("status").stream()
                    .filter(status -> status.matches("\\d+"))
                    .mapToInt(Integer::parseInt)
                    .findFirst()
                    .orElse(status);
        }
    }

    @BeforeAll
    static void learnRoutesAndPlaceOrders() {
        CLUSTER.call(0, "GET", "/v1/openapi.json", null, null)
                .path("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, call) -> {
                    if (!method.equals("get")) {
                        ROUTES.put(call.path("operationId").asText(), method.toUpperCase(Locale.ROOT) + " " + path);
                    }
                }));
        for (String name : List.of("QUOTE", "SPARE")) {
            JsonNode order = done(
                    0, new Call("submitOrder", TERMS + "'clientOrderId':'" + name.toLowerCase(Locale.ROOT) + "'}", ""));
            NAMES.put(name, order.path("orderId").asText());
        }
        done(
                0,
                new Call(
                        "bookAdjustment",
                        "{'id':'booked','trader':'T0','contract':'C15','venue':'alder','size':5,'price':'0.5'}",
                        ""));
        NAMES.put("KEY", done(0, new Call("issueKey", "{}", "T1")).path("keyId").asText());
    }

    @BeforeEach
    void chooseRouters() {
        CLUSTER.awaitReady();
        awake = CLUSTER.leader();
        paused = CLUSTER.otherThan(awake);
    }

    @Test
    void everyCallThatWritesIsClassed() {
        Stream<Call> tried = Stream.of(OVERTAKEN.stream().map(pair -> pair.get(0)), LAPSING.stream(), AGELESS.stream())
                .flatMap(calls -> calls);

        assertThat(Stream.concat(tried.map(Call::id), UNDATED.stream())).hasSameElementsAs(ROUTES.keySet());
    }

    @ParameterizedTest
    @FieldSource("OVERTAKEN")
    void aHeldUpChangeUndoesNoLaterOne(List<Call> calls) throws InterruptedException {
        Socket held;
        List<String> lastWord;
        CLUSTER.pause(paused, true);
        try {
            held = send(paused, calls.get(0));
            Thread.sleep(200);
            done(awake, calls.get(1));
            lastWord = state();
        } finally {
            CLUSTER.pause(paused, false);
        }

        Answer answer = read(held);

        assertThat(answer.outcome()).as(answer.body).isIn(409, 503, 504);
        assertThat(state()).isEqualTo(lastWord);
    }

    @Test
    void ageRefusesAllButCancelsKillsAndRevocations() throws InterruptedException {
        List<Socket> lapsing = new ArrayList<>();
        List<Socket> ageless = new ArrayList<>();
        CLUSTER.pause(paused, true);
        try {
            LAPSING.forEach(call -> lapsing.add(send(paused, call)));
            AGELESS.forEach(call -> ageless.add(send(paused, call)));
            Thread.sleep(3_200);
        } finally {
            CLUSTER.pause(paused, false);
        }

        // A router that has just woken may also be without a leader.
        assertThat(lapsing.stream().map(HeldUpRequestsTest::read))
                .allSatisfy(answer -> assertThat(answer.status).as(answer.body).isIn(503, 504));
        assertThat(ageless.stream().map(HeldUpRequestsTest::read)).allSatisfy(answer -> {
            assertThat(answer.body).doesNotContain("held up");
            assertThat(answer.outcome()).as(answer.body).isIn(200, 202, 503, 504);
        });
    }

    private static List<Call> both(String id, String held, String later, String arguments) {
        return List.of(new Call(id, held, arguments), new Call(id, later, arguments));
    }

    /** The desk's newest revision, and the size that the order has or is changing to. */
    private List<String> state() {
        String operator = CLUSTER.info().operatorKey();
        JsonNode order = CLUSTER.call(awake, "GET", "/v1/orders/" + NAMES.get("QUOTE"), operator, null);
        return List.of(
                CLUSTER.call(awake, "GET", "/v1/admin/history?limit=1", operator, null)
                        .toString(),
                (order.hasNonNull("amending") ? order.get("amending") : order)
                        .path("size")
                        .asText());
    }

    private static JsonNode done(int router, Call call) {
        Answer answer = read(send(router, call));
        assertThat(answer.outcome()).as(answer.body).isBetween(200, 204);
        return json(answer.body);
    }

    private static Socket send(int router, Call call) {
        String route = ROUTES.get(call.id);
        for (String argument : call.arguments.split(" ", -1)) {
            route = argument.startsWith("?") ? route + argument : route.replaceFirst("\\{.*?}", named(argument));
        }
        String body = named(call.body).replace('\'', '"');
        String key = route.contains("/admin/") ? CLUSTER.info().operatorKey() : CLUSTER.key(0);
        URI url = URI.create(CLUSTER.info().routers().get(router).http());
        try {
            Socket socket = new Socket(url.getHost(), url.getPort());
            socket.setSoTimeout((int) Duration.ofMinutes(1).toMillis());
            socket.getOutputStream()
                    .write((route + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer " + key
                                    + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                            .getBytes(UTF_8));
            return socket;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String named(String text) {
        return NAMES.entrySet().stream()
                .reduce(text, (so, name) -> so.replace(name.getKey(), name.getValue()), (one, other) -> other);
    }

    private static Answer read(Socket socket) {
        try (socket) {
            String answer = new String(socket.getInputStream().readAllBytes(), UTF_8);
            return new Answer(Integer.parseInt(answer.substring(9, 12)), answer.split("\r\n\r\n", 2)[1]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static JsonNode json(String text) {
        try {
            return ApiClient.JSON.readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
