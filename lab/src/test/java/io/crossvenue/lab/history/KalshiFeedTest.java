package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.FeedSession.SymbolState;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.lab.scenario.PublishedTerms;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.Venue;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.kalshi.DeskKey;
import io.crossvenue.venuekalshi.KalshiAdapter;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.crossvenue.venuekalshi.wire.SigningKey;
import io.crossvenue.virtual.World;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The adapter's feed alone, on a still market whose changes trail the engine. */
class KalshiFeedTest implements FeedSession.Listener {
    private static final int MARKETS = 3_000;
    private static final String SERIES_DOUBLES =
            "\"series_ticker\": \"SIM\", \"fee_type\": \"quadratic\", \"fee_multiplier\": 2";

    private final World world = new World(1);
    private final VenueConfig config = PlainVenues.configOf(
            "alder",
            MARKETS,
            new ObjectMapper().convertValue(Map.of("protocol", "kalshi", "feedLagMs", 120), VenueSettings.class));
    private final Venue venue = new Venue(world.machine("alder").start(), config);
    private final KalshiAdapter adapter = new KalshiAdapter(SigningKey.ofPem(DeskKey.privatePem(config)));
    private final List<Long> caughtUpAtEachChange = new ArrayList<>();
    private final List<ListingTerms> allTerms = new ArrayList<>();
    private final List<String> requests = new ArrayList<>();
    private final List<Integer> resolved = new ArrayList<>();
    private final List<Boolean> halts = new ArrayList<>();
    private final Map<Integer, SymbolState> states = new HashMap<>();
    private final Map<Integer, ListingTerms> terms = new HashMap<>();
    private Map<Integer, String> symbols = Map.of(0, "C0");
    private FeedSession feed;
    private long caughtUpMicros;
    private long lastSize;
    private int connections;
    private String closedBecause = "";
    private Runnable beforeSubscribing = () -> {};
    private UnaryOperator<String> rewrite = UnaryOperator.identity();

    @Test
    void itNeverPassesAChangeThatIsOnItsWayThoughTheLagVaries() {
        open();

        for (int size = 1; size <= 200; size++) {
            play(new VenueEvent.SetSettings(
                    new ObjectMapper().convertValue(Map.of("feedLagMs", 120 + size % 2 * 30), SettingsChange.class),
                    null));
            long changedAt = world.wallMicros();
            offer(size);
            world.runFor(Duration.ofMillis(607));
            assertThat(caughtUpMicros).isGreaterThan(changedAt);
            // Until its first change, a feed cannot know its lag.
            assertThat(size == 1 || caughtUpAtEachChange.get(0) < changedAt)
                    .as("change %d", size)
                    .isTrue();
            caughtUpAtEachChange.clear();
        }
        assertThat(closedBecause).isEmpty();
    }

    @Test
    void itClosesIfItsSnapshotsAreLost() {
        beforeSubscribing = () -> play(new VenueEvent.FeedFreeze(1.0));
        open();

        world.runFor(Duration.ofSeconds(6));

        assertThat(closedBecause).contains("snapshot");
    }

    @Test
    void aResultFromJustBeforeItsConnectionIsFoundOnceTheCacheHasIt() {
        play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(5_000), null));
        symbols = Map.of(0, "C2500");
        open(); // This feed only fills the cache.
        feed.close();
        play(new ObjectMapper()
                .convertValue(Map.of("do", "resolve", "contract", "C2500", "payout", "0"), VenueEvent.class));

        resolved.clear();
        symbols = first(MARKETS);
        open();
        world.runFor(Duration.ofSeconds(5));

        assertThat(resolved).contains(2_500);
    }

    @Test
    void aHaltAndItsEndAreHeardThoughEachReadTakesOverASecond() {
        open();
        play(new VenueEvent.SetSettings(
                new ObjectMapper()
                        .convertValue(Map.of("latencyMs", Map.of("median", 1_200, "p99", 1_200)), SettingsChange.class),
                null));

        play(new VenueEvent.Halt(10.0));
        world.runFor(Duration.ofSeconds(20));

        assertThat(halts).containsExactly(true, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"429", "503"})
    void aNewOrderInABookEndsAHaltWhileTheStatusCannotBeRead(String status) {
        open();
        play(new VenueEvent.Halt(10.0));
        world.runFor(Duration.ofSeconds(3));
        rewrite = answer -> answer.contains("trading_active") ? answer.replaceFirst("200", status) : answer;
        world.runFor(Duration.ofSeconds(8));
        assertThat(halts).containsExactly(true);

        offer(10);
        world.runFor(Duration.ofSeconds(1));

        assertThat(halts).containsExactly(true, false);
        assertThat(states).containsEntry(0, SymbolState.OPEN);
    }

    /** Kalshi shows an exchange shard in that way if it has failed to read that one's status. */
    @Test
    void oneReadingOfAnotherExchangeShardAsInactiveIsNoPause() {
        symbols = first(2);
        open();
        states.clear();
        rewrite = answer -> {
            if (answer.contains("trading_active")) {
                rewrite = UnaryOperator.identity();
            }
            return answer.replaceFirst("(?s)(.*\"trading_active\":)true", "$1false");
        };

        world.runFor(Duration.ofSeconds(5));

        assertThat(states).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aStatusThatListsNoExchangeShardsSpeaksOnlyForTheFirst(int paused) {
        symbols = first(2);
        open();
        play(new VenueEvent.Halt(null, paused));
        world.runFor(Duration.ofSeconds(3));

        rewrite = answer -> answer.replace("exchange_index_statuses", "other");
        world.runFor(Duration.ofSeconds(3));

        assertThat(halts).isEmpty();
        assertThat(states).isEqualTo(Map.of(paused, SymbolState.PAUSED, 1 - paused, SymbolState.OPEN));
    }

    /** A turn through all the markets takes 30 s. Reads show the change 2 s late, as cached ones would. */
    @ParameterizedTest
    @CsvSource({
        "open_time, initialized, active, UNLISTED, UNLISTED, OPEN",
        "close_time, active, closed, OPEN, PAUSED, CLOSED"
    })
    void aScheduledOpenOrCloseIsSeenWithoutWaitingForTheMarketsTurn(
            String field, String was, String becomes, SymbolState before, SymbolState meanwhile, SymbolState after) {
        long atMicros = world.wallMicros() + 15_000_000;
        rewrite = answer -> answer.replaceFirst(
                "(\"ticker\":\"C2500\".*?\"status\":\")active(.*?\"" + field + "\":\")[^\"]*",
                "$1" + (world.wallMicros() < atMicros + 2_000_000 ? was : becomes) + "$2"
                        + KalshiJson.timeText(atMicros));
        symbols = first(MARKETS);
        open();

        world.runFor(Duration.ofNanos((atMicros - 100_000 - world.wallMicros()) * 1_000));
        assertThat(states).containsEntry(2_500, before);
        world.runFor(Duration.ofMillis(1_500));
        assertThat(states).containsEntry(2_500, meanwhile);
        world.runFor(Duration.ofSeconds(2));
        assertThat(states).containsEntry(2_500, after);
    }

    /** Each mistake is in C0's part of an answer, which is the first. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "markets"            | "step":"0.0100"    | "step":"0.00001"  | PAUSED
            "markets"            | "step":"0.0100"    | "step":0.01       | PAUSED
            "markets"            | "event_ticker"     | "other"           | PAUSED
            "markets"            | "status"           | "other"           | UNLISTED
            "markets"            | "ticker"           | "other"           | UNLISTED
            "markets"            | "status":"active"  | "status":"determined","settlement_value_dollars":"7" | CLOSED
            "market_ticker":"C0" | "0.5000"           | "0.500001"        | PAUSED
            "events"             | "series_ticker"    | "other"           | OPEN
            """)
    void aMalformedMarketStopsNoOther(String inAnswersWith, String right, String wrong, SymbolState state) {
        offer(10);
        rewrite = answer -> answer.contains(inAnswersWith) ? answer.replaceFirst(right, wrong) : answer;
        symbols = first(2);
        open();
        offer(20);
        world.runFor(Duration.ofSeconds(1));

        assertThat(closedBecause).isEmpty();
        assertThat(states).isEqualTo(Map.of(0, state, 1, SymbolState.OPEN));
        assertThat(resolved).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "0.5000"           | "0.500001"
            "delta_fp"         | "other"
            "delta_fp":"[^"]*" | "delta_fp":"-99.00"
            "side":"no"        | "side":"other"
            """)
    void aMalformedChangePausesOnlyItsMarketUntilANewSnapshot(String right, String wrong) {
        offer(10);
        symbols = first(2);
        open();
        rewrite = frame -> frame.contains("delta_fp") ? frame.replaceFirst(right, wrong) : frame;

        offer(20);
        world.runFor(Duration.ofMillis(500));
        assertThat(closedBecause).isEmpty();
        assertThat(states).isEqualTo(Map.of(0, SymbolState.PAUSED, 1, SymbolState.OPEN));

        world.runFor(Duration.ofSeconds(2));
        assertThat(closedBecause).isEmpty();
        assertThat(states.values()).containsOnly(SymbolState.OPEN);
        assertThat(lastSize).isEqualTo(20_00);
    }

    /** Reads of the series go on showing the old fee, as cached ones would. */
    @ParameterizedTest
    @CsvSource({"2, 140000, 29500", "0.5, 35000, 30500"})
    void aSeriesScheduledFeeCountsOnTimeAndAHigherOneJustBefore(String multiplier, long rate, long byMs) {
        long startMicros = world.wallMicros();
        String changes = """
                "series_fee_change_arr": [{"series_ticker": "OTHER", "scheduled_ts": "soon"},
                 {"series_ticker": "SIM", "fee_type": "quadratic", "fee_multiplier": %s, "scheduled_ts": "%s"}]""".formatted(multiplier, KalshiJson.timeText(startMicros + 30_000_000));
        rewrite = answer -> answer.replaceFirst("\"fee_multiplier\":[0-9.]+", "\"fee_multiplier\":1")
                .replace("\"series_fee_change_arr\":[]", changes);
        open();

        world.runFor(Duration.ofMillis(byMs - 1_000 - (world.wallMicros() - startMicros) / 1_000));
        assertThat(terms.get(0).fee().taker().quadratic()).isEqualTo(70_000);
        world.runFor(Duration.ofSeconds(1));
        assertThat(terms.get(0).fee().taker().quadratic()).isEqualTo(rate);
    }

    /** Kalshi stops listing the change once it has taken effect, and reads go on showing the old fee. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            series_fee_change_arr | "series_ticker": "SIM", "fee_type": "quadratic", "fee_multiplier": 2
            event_fee_changes     | "event_ticker": "SIM-EVENT", "fee_type_override": "quadratic", "fee_multiplier_override": 2
            """)
    void aScheduledFeeCountsThoughTheFeedWasAwayAtItsTime(String list, String change) {
        long atMicros = world.wallMicros() + 10_000_000;
        rewrite = answer -> world.wallMicros() < atMicros ? listing(answer, list, change, atMicros) : answer;
        open();
        assertThat(terms.get(0).fee().taker().quadratic()).isLessThan(140_000);

        feed.close();
        world.runFor(Duration.ofSeconds(8));
        open();

        assertThat(terms.get(0).fee().taker().quadratic()).isEqualTo(140_000);
    }

    @Test
    void aSeriesFeeWithNoNoticeCountsAfterTheNextListOfChanges() {
        open();
        long atMicros = world.wallMicros();
        rewrite = answer -> listing(answer, "series_fee_change_arr", SERIES_DOUBLES, atMicros);

        world.runFor(Duration.ofSeconds(15));

        assertThat(terms.get(0).fee().taker().quadratic()).isEqualTo(140_000);
    }

    @Test
    void pastChangesAreAskedForToo() {
        open();

        assertThat(requests)
                .filteredOn(request -> request.contains("/series/fee_changes"))
                .isNotEmpty()
                .allMatch(request -> request.contains("?show_historical=true "));
    }

    /** The change is announced just after one read of the list, and the next read is never answered. */
    @Test
    void aFeeWithFifteenSecondsOfNoticeCountsOnTimeThoughAReadHangs() {
        open();
        long atMicros = world.wallMicros() + 13_000_000; // The list was read 2 s ago.
        AtomicInteger reads = new AtomicInteger();
        rewrite = answer -> answer.contains("series_fee_change_arr") && reads.incrementAndGet() == 1
                ? ""
                : listing(answer, "series_fee_change_arr", SERIES_DOUBLES, atMicros);

        world.runFor(Duration.ofSeconds(13));

        assertThat(reads).hasPositiveValue();
        assertThat(terms.get(0).fee().taker().quadratic()).isEqualTo(140_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"series_fee_change_arr", "event_fee_changes"})
    void marketsCountAsPausedWhileAFeeMayHaveRisenUnseen(String list) {
        open();
        rewrite = answer -> answer.contains(list) ? answer.replace("200 OK", "503 No") : answer;

        world.runFor(Duration.ofSeconds(12));
        assertThat(states.get(0)).isEqualTo(SymbolState.OPEN);
        world.runFor(Duration.ofSeconds(2));
        assertThat(states.get(0)).isEqualTo(SymbolState.FEE_UNKNOWN);

        rewrite = answer -> answer;
        world.runFor(Duration.ofSeconds(9));
        assertThat(states.get(0)).isEqualTo(SymbolState.OPEN);
    }

    @Test
    void noMarketIsShownBeforeTheScheduledFeesAreKnown() {
        rewrite = answer -> answer.contains("series_fee_change_arr") ? answer.replace("200 OK", "503 No") : answer;

        open();

        assertThat(states).doesNotContainValue(SymbolState.OPEN);
    }

    /** The change is announced just after one read of the list, and the next read fails. */
    @Test
    void aFeeWithFifteenSecondsOfNoticeCountsOnTimeThoughAReadFails() {
        open();
        long atMicros = world.wallMicros() + 15_000_000;
        AtomicInteger reads = new AtomicInteger();
        rewrite = answer -> answer.contains("series_fee_change_arr") && reads.incrementAndGet() == 1
                ? answer.replace("200 OK", "503 No")
                : listing(answer, "series_fee_change_arr", SERIES_DOUBLES, atMicros);

        world.runFor(Duration.ofSeconds(15));

        assertThat(terms.get(0).fee().taker().quadratic()).isEqualTo(140_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "fee_multiplier":[0-9.]+ | "fee_multiplier":2
            "series_ticker":"SIM"    | "series_ticker":"SIM","fee_multiplier_override":2
            """)
    void aFeeThatWasAnnouncedAndBeganWhileTheFeedWasAwayCountsFromItsFirstBook(String before, String after) {
        open();
        feed.close();
        world.runFor(Duration.ofSeconds(60));
        long readsFailUntilMicros = world.wallMicros() + 1_500_000;
        rewrite = answer -> world.wallMicros() < readsFailUntilMicros && answer.matches("(?s).*(series|fee_change).*")
                ? answer.replace("200 OK", "503 No")
                : answer.replaceFirst(before, after);
        allTerms.clear();

        open();
        world.runFor(Duration.ofSeconds(2));

        assertThat(allTerms).extracting(each -> each.fee().taker().quadratic()).containsOnly(140_000L);
    }

    /** Series are read one at a time, so a long break must not make all their markets wait for that. */
    @Test
    void theListOfChangesSparesAReturningFeedItsWaitForEachSeries() {
        open();
        feed.close();
        world.runFor(Duration.ofSeconds(60));
        rewrite = answer -> answer.contains("{\"series\":") ? answer.replace("200 OK", "503 No") : answer;
        states.clear();

        open();

        assertThat(states).containsEntry(0, SymbolState.OPEN);
    }

    @Test
    void aWithdrawnChangeNeverCounts() {
        long atMicros = world.wallMicros() + 20_000_000;
        rewrite = answer -> listing(answer, "series_fee_change_arr", SERIES_DOUBLES, atMicros);
        open();
        ListingTerms before = terms.get(0);

        rewrite = UnaryOperator.identity();
        world.runFor(Duration.ofSeconds(20));

        assertThat(terms).containsEntry(0, before);
    }

    @Test
    void anEventsFeeFromJustBeforeTheConnectionIsFoundOnceTheCacheHasIt() {
        open();
        rewrite = answer ->
                answer.replace("\"series_ticker\":\"SIM\"", "\"series_ticker\":\"SIM\",\"fee_multiplier_override\":2");

        world.runFor(Duration.ofSeconds(15));

        assertThat(terms.get(0).fee().taker().quadratic()).isEqualTo(140_000);
    }

    private static String listing(String answer, String list, String change, long atMicros) {
        return answer.replace(
                list + "\":[]",
                "%s\":[{%s, \"scheduled_ts\": \"%s\"}]".formatted(list, change, KalshiJson.timeText(atMicros)));
    }

    @Test
    void aSubscriptionThatCameTooFastIsRepeated() {
        List<String> refusals = new ArrayList<>();
        rewrite = answer -> {
            if (answer.contains("\"code\":27")) {
                refusals.add(answer);
            }
            return answer;
        };
        symbols = first(MARKETS);
        open();
        world.runFor(Duration.ofSeconds(3));

        assertThat(refusals).isNotEmpty();
        assertThat(closedBecause).isEmpty();
        assertThat(states.values()).hasSize(MARKETS).containsOnly(SymbolState.OPEN);
    }

    @Test
    void anEventsNewFeeCountsAsSoonAsTheStreamTellsOfIt() {
        open();
        rewrite = answer -> !answer.contains("\"type\":\"ok\"") ? answer : """
                {"type": "event_fee_update",
                 "msg": {"event_ticker": "SIM-EVENT", "fee_type_override": "quadratic", "fee_multiplier_override": 2}}""";

        world.runFor(Duration.ofMillis(400));

        assertThat(terms.get(0).fee().taker().quadratic()).isEqualTo(140_000);
    }

    private static Map<Integer, String> first(int markets) {
        return IntStream.range(0, markets).boxed().collect(Collectors.toMap(key -> key, key -> "C" + key));
    }

    private void offer(int size) {
        OtherOrders book = new OtherOrders(List.of(), List.of(new OtherOrders.Order(new BigDecimal("0.50"), size)));
        venue.loop().execute(() -> venue.setBook("C0", book));
    }

    private void open() {
        Host host = world.machine("router " + ++connections).start();
        Loop loop = host.newLoop("feeds");
        VenueAddress address = new VenueAddress(
                "alder",
                config.fix(),
                config.feed(),
                PublishedTerms.of(config, Path.of("/key.pem")).settings());
        VenueAccess access = new VenueAccess(
                address,
                loop,
                KalshiFront.rewritingAnswers(
                        KalshiFront.readingRequests(host.network(null), requests::add),
                        answer -> rewrite.apply(answer)),
                "",
                loop::wallMicros);
        loop.execute(() -> feed = adapter.openFeed(access, this));
        world.runFor(Duration.ofMillis(500));
        beforeSubscribing.run();
        world.runFor(Duration.ofMillis(200));
        loop.execute(() -> feed.subscribe(symbols));
        world.runFor(Duration.ofSeconds(2));
    }

    private void play(VenueEvent event) {
        venue.loop().execute(() -> venue.play(event));
    }

    @Override
    public void level(int key, boolean bid, int price, long size) {
        caughtUpAtEachChange.add(caughtUpMicros);
        lastSize = size;
    }

    @Override
    public void caughtUp(long venueMicros) {
        caughtUpMicros = venueMicros;
    }

    @Override
    public void closed(String why) {
        closedBecause = why;
    }

    @Override
    public void opened() {}

    @Override
    public void reset(int key, SymbolState state) {
        states.put(key, state);
    }

    @Override
    public void terms(int key, ListingTerms latest) {
        terms.put(key, latest);
        allTerms.add(latest);
    }

    @Override
    public void resolved(int key, int payout) {
        resolved.add(key);
    }

    @Override
    public void halted(boolean halted) {
        halts.add(halted);
    }
}
