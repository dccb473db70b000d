package io.crossvenue.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code admin reconcile --book}, with a child in every state, and with every fault in the file. */
@Tag("slow")
class BookingLostFillsTest {
    private static final String SPAN = "--partial --from 2030-01-31 --to 2030-02-01";
    private static final String HEADINGS =
            "time,venueAt,kind,execId,price,size,fee,childId,venue,symbol,outcome,side,venueOutcome\n";
    private static final String KNOWN = fill("EXPORTED-1", 1);
    private static final String LOST = fill("FORGOTTEN-1", 2) + fill("SETTLED-3", 3);
    private static final String RECORD = KNOWN
            + LOST
            + fill("SETTLED-1", 4)
            + fill("SETTLED-2", 5)
            + fill("WORKING-1", 6)
            + fill("REMOVED-1", 7)
            + fill("UNARCHIVED-1", 8)
            + fill("made-on-the-site", 9);
    private static final List<String> RIGHT =
            List.of("alder 2 reconciled: e2 of FORGOTTEN-1", "alder 3 reconciled: e3 of SETTLED-3");

    @TempDir
    Path folder;

    @AutoClose
    private final StubRouter router = new StubRouter(HEADINGS
            + "2030-01-31T00:00:01Z,2030-01-31T00:00:01Z,fill,e1,0.40,1,0.01,EXPORTED-1,alder,RAIN,yes,buy,yes\n");

    @SuppressWarnings("ImmutableEnumChecker")
    enum Fault {
        NONE(record -> record),
        LOCAL_TIME(record -> record.replace("18960480", "18960552")),
        PREFIXED_IDS(record -> record.replaceAll("(?m)^(\\d+),", "$1,CROSSVENUE-0:")),
        OTHER_EXEC_IDS(record -> record.replace(",e", ",x")),
        OTHER_SIDE(record -> record.replace("buy", "sell")),
        OTHER_SYMBOL(record -> record.replace("RAIN", "SNOW")),
        SIZES_IN_HUNDREDTHS(record -> record.replace(",0.01", "00,0.01")),
        PASTED_TWICE(record -> record + record);

        private final UnaryOperator<String> spoil;

        Fault(UnaryOperator<String> spoil) {
            this.spoil = spoil;
        }
    }

    @BeforeEach
    void knowOrders() {
        String ended =
                "{'contract':'RAIN','status':'cancelled','trimmedChildren':%d,'children':[{'id':'%s','venue':'alder'}]}";
        router.orders.put("EXPORTED", ended.formatted(0, "EXPORTED-1"));
        router.orders.put("SETTLED", ended.formatted(1, "SETTLED-2"));
        router.orders.put("WORKING", "{'contract':'RAIN','status':'working','children':[]}");
        router.orders.put("FORGOTTEN", "lost");
        router.orders.put("UNARCHIVED", "not-kept");
        router.lostPurchases.putAll(Map.of("FORGOTTEN-1", 2, "SETTLED-3", 3));
    }

    @ParameterizedTest
    @EnumSource
    void onlyTheFillsOfLostChildrenAreBookedAndEachOnce(Fault fault) throws IOException {
        book("alder", fault.spoil.apply(RECORD));
        assertThat(booked()).isSubsetOf(RIGHT);

        assertThat(book("alder", RECORD).out()).contains("Not booked", "2 of the fills");
        book("alder", fault.spoil.apply(RECORD));
        book("alder", KNOWN + fault.spoil.apply(LOST));
        book("birch", fault.spoil.apply(LOST));
        assertThat(booked()).isEqualTo(RIGHT);
    }

    @Test
    void aBrokersLostFillsGoToTheAccountThatIsNamed() throws IOException {
        Path record = Files.writeString(
                folder.resolve("alder.csv"), "t,id,execId,contract,side,price,size,fee\n" + KNOWN + LOST);

        assertThat(router.reconcile(SPAN + " --account lost", record).err()).contains("--account needs --book");
        router.reconcile(SPAN + " --book acme --account lost", record);

        assertThat(booked()).isEqualTo(RIGHT);
        assertThat(router.adjustments)
                .allMatch(row -> row.path("account").asText().equals("lost"))
                .allMatch(row -> row.path("tradedAt").asText().startsWith("2030-01-31T"));
    }

    @Test
    void nothingIsBookedFromAnotherVenuesRecord() throws IOException {
        assertThat(book("birch", RECORD).out()).contains("has alder's child");
        assertThat(book("birch", KNOWN.replace("18960", "18950") + LOST).out()).contains("has alder's child");
        router.alerts = "{'by':'alder','text':'alder has 1 child that the log does not: FORGOTTEN-1 (buy RAIN)'}";
        assertThat(book("birch", LOST).out()).contains("has alder's child");

        assertThat(booked()).isEmpty();
    }

    @Test
    void aWrongSideIsNotBookedFromARecordOfLostFillsAlone() throws IOException {
        router.export = HEADINGS;

        assertThat(book("alder", Fault.OTHER_SIDE.spoil.apply(LOST)).out()).contains("2 differ");

        assertSoftly(promise -> promise.assertThat(booked()).isEmpty());
    }

    @ParameterizedTest
    @EnumSource(names = {"OTHER_SIDE", "OTHER_SYMBOL", "SIZES_IN_HUNDREDTHS"})
    void lostFillsAreBookedOnlyAsTheirVenueListedThemToTheCluster(Fault fault) throws IOException {
        assertThat(book("alder", KNOWN + fault.spoil.apply(LOST)).out()).contains("has not listed");
        router.export = HEADINGS;
        book("alder", fault.spoil.apply(LOST));
        book("birch", LOST);
        assertThat(booked()).isEmpty();

        book("alder", LOST);
        assertThat(booked()).isEqualTo(RIGHT);
    }

    @Test
    void aLossFromBeforeTheUpgradeIsCalledUnknown() throws IOException {
        router.lostPurchases.clear();
        router.whyNotListed = "it is unknown what alder listed then";

        assertThat(book("alder", KNOWN + LOST).out())
                .contains(router.whyNotListed)
                .doesNotContain("has not listed");
        assertThat(booked()).isEmpty();
    }

    @Test
    void everyFillIsBookedInTheVenuesOrder() throws IOException {
        List<Integer> sizes = IntStream.rangeClosed(2, 1_100).boxed().toList();
        router.lostPurchases.clear();
        sizes.forEach(n -> router.lostPurchases.merge("FORGOTTEN-" + (1 + n % 7), 1_102 - n, Integer::sum));

        book(
                "alder",
                KNOWN
                        + sizes.stream()
                                .map(n -> fill("FORGOTTEN-" + (1 + n % 7), 1_102 - n))
                                .collect(Collectors.joining()));

        assertThat(router.adjustments)
                .extracting(row -> row.path("size").asInt())
                .isEqualTo(sizes);
    }

    @Test
    void aBookedFillNoLongerDiffersAndAnUndoneOneIsNotBookedAgain() throws IOException {
        String record = KNOWN + fill("FORGOTTEN-1", 2);
        assertThat(book("alder", record).exit()).isOne();
        assertThat(book("alder", record).exit()).isZero();

        router.adjustments.add(ApiClient.JSON
                .createObjectNode()
                .put("id", router.adjustments.get(0).path("id").asText() + "~undo"));

        assertThat(book("alder", KNOWN + LOST).out()).contains("has been undone");
        assertThat(booked()).hasSize(3).containsAll(RIGHT);
    }

    /** The lost fills are purchases of 2 and 3. */
    @ParameterizedTest
    @CsvSource({"1, 6, 2", "1, 9, 2", "-5, 0, 2", "6, 6, 0", "3, 6, 0", "7, 6, 0", "1, -4, 0"})
    void aPositionMovesOnlyTowardsTheStatedOneAndNeverPastIt(int held, int stated, int bookings) throws IOException {
        bookWithPositions(held, stated);

        assertThat(booked()).hasSize(bookings);
    }

    @Test
    void aPositionThatHasBeenPaidOutStopsNoBooking() throws IOException {
        router.contracts = "{'name':'RAIN','results':[{'venue':'alder'}]}";

        bookWithPositions(0, 0);

        assertThat(booked()).isEqualTo(RIGHT);
    }

    @ParameterizedTest
    @CsvSource({
        "restore-1, RAIN, alder, 5, 2030-01-31, 0",
        "missing-1, RAIN, alder, 5, 2030-01-31, 0",
        "a-part, RAIN, alder, 2, 2030-02-01, 0",
        "opening, RAIN, alder, 5, 2030-01-30, 2",
        "restore-1, SNOW, alder, 5, 2030-01-31, 2",
        "restore-1, RAIN, birch, 5, 2030-01-31, 2"
    })
    void fillsThatMayHaveBeenRepairedByHandAreNotBooked(
            String id, String contract, String venue, int size, String day, int bookings) throws IOException {
        adjust(id, size).put("contract", contract).put("venue", venue).put("at", day + "T12:00:00Z");

        book("alder", KNOWN + LOST);

        assertThat(booked()).hasSize(1 + bookings);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2030-01-30T23:00:00Z", "2030-01-30T10:05:00Z"})
    void norAreTheyFromARecordThatMayBeInLocalTime(String repairedAt) throws IOException {
        router.export = HEADINGS;
        adjust("restore-1", 5).put("at", repairedAt);

        assertThat(book("alder", LOST).out()).contains("adjustment restore-1 may stand for it");
        assertThat(booked()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first~undo", "other-half"})
    void anUndoneAdjustmentOrATransferIsNoRepair(String second) throws IOException {
        adjust("first", 2);
        assertThat(book("alder", KNOWN + LOST).out()).contains("adjustment first may stand for it");
        adjust(second, -2);

        book("alder", KNOWN + LOST);

        assertThat(booked()).containsAll(RIGHT);
    }

    @Test
    void aPurchaseAndASaleWithFeesAreNoTransfer() throws IOException {
        adjust("bought", 2).put("fee", "0.01");
        adjust("sold", -2).put("fee", "0.01");

        assertThat(book("alder", KNOWN + LOST).out()).contains("adjustment bought may stand for it");
        assertThat(booked()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"10, 16, 2", "10, 17, 0", "2, 16, 0"})
    void aStatedPositionCanShowThatAnAdjustmentWasNoRepair(int size, int stated, int bookings) throws IOException {
        adjust("other", size);

        bookWithPositions(11, stated);

        assertThat(booked()).hasSize(1 + bookings);
    }

    @ParameterizedTest
    @ValueSource(strings = {"yes", "no"})
    void aFillStaysBookedOnceItsListingHasGone(String outcome) throws IOException {
        String listed = "{'name':'%s','listings':[{'venue':'%s','symbol':'RAIN','outcome':'" + outcome + "'}]}";
        router.contracts = listed.formatted("RAIN", "alder");
        book("alder", KNOWN + LOST);

        for (String now : List.of("", listed.formatted("RAIN", "birch"), listed.formatted("LATER", "alder"))) {
            router.contracts = now;
            assertThat(book("alder", KNOWN + LOST).exit()).as(now).isZero();
            for (Fault fault : List.of(Fault.OTHER_SIDE, Fault.SIZES_IN_HUNDREDTHS, Fault.PASTED_TWICE)) {
                assertThat(book("alder", KNOWN + fault.spoil.apply(LOST)).out()).contains("2 differ");
            }
        }
        assertThat(booked()).hasSize(2);
    }

    @Test
    void aBookedFillThatALaterRestoreBringsBackDiffersUntilItsAdjustmentIsUndone() throws IOException {
        book("alder", KNOWN + LOST);
        String id = router.adjustments.get(0).path("id").asText();
        String before = router.export;
        router.export = before
                + "2030-01-31T00:00:02Z,2030-01-31T00:00:02Z,fill,e2,0.40,2,0.01,FORGOTTEN-1,alder,RAIN,yes,buy,yes\n";

        CommandRun twice = book("alder", KNOWN + LOST);

        assertThat(twice.out()).contains("1 agree, 1 differ", "admin unadjust " + id);
        assertThat(twice.exit()).isOne();
        adjust(id + "~undo", -2);
        assertThat(book("alder", KNOWN + LOST).exit()).isZero();
    }

    @Test
    void aFillThatTheClusterHasBookedAgainCountsAsBooked() throws IOException {
        book("alder", KNOWN + LOST);
        ObjectNode first = (ObjectNode) router.adjustments.get(0);
        String id = first.path("id").asText();
        adjust(id + "~undo", -2);
        router.adjustments.add(first.deepCopy().put("id", id + ".2"));

        assertThat(book("alder", KNOWN + LOST).exit()).isZero();
        assertThat(booked()).hasSize(4);
    }

    private ObjectNode adjust(String id, int size) {
        ObjectNode row = ApiClient.JSON
                .createObjectNode()
                .put("id", id)
                .put("contract", "RAIN")
                .put("venue", "alder")
                .put("size", size)
                .put("price", "0.40")
                .put("fee", "0.00")
                .put("at", "2030-01-31T12:00:00Z");
        router.adjustments.add(row);
        return row;
    }

    private void bookWithPositions(int held, int stated) throws IOException {
        router.positions = "{'contract':'RAIN','size':%d,'byVenue':{'alder':%d}}".formatted(held, held);
        String record = "event,t,id,execId,contract,side,price,size,fee\n"
                + (KNOWN + LOST).replaceAll("(?m)^", "fill,")
                + "position,,,,RAIN,,," + stated + ",\n";
        assertThat(router.reconcile(SPAN + " --book ann", Files.writeString(folder.resolve("alder.csv"), record))
                        .exit())
                .isOne();
    }

    private CommandRun book(String venue, String rows) throws IOException {
        return router.reconcile(
                SPAN + " --book ann",
                Files.writeString(folder.resolve(venue + ".csv"), "t,id,execId,contract,side,price,size,fee\n" + rows));
    }

    private List<String> booked() {
        return router.adjustments.stream()
                .map(row -> row.path("venue").asText() + " " + row.path("size").asInt() + " "
                        + row.path("note").asText())
                .toList();
    }

    /** Fill n is of n contracts, in second n of the span. */
    private static String fill(String childId, int n) {
        return "%d000000,%s,e%d,RAIN,buy,0.40,%d,0.01\n".formatted(1_896_048_000L + n, childId, n, n);
    }
}
