package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.ListingState;
import io.crossvenue.core.plan.Quote;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CrossedListingsTest {
    private static final Terms BUY = new Terms(Side.BUY, Outcome.YES, 100_00, 8_300, TimeInForce.IOC, 0);
    private static final Listing ON_A = new Listing("A", "C.A", Outcome.YES);
    private static final Listing ON_B = new Listing("B", "C", Outcome.YES);
    private static final Listing ON_D = new Listing("D", "C", Outcome.YES);

    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void aNewListingThatCrossesAnOlderOneGetsNotEvenTheFirstOrder() {
        addBAfterA();
        quote(shard.b, 1_900, 2_100);

        shard.submit(BUY);

        assertThat(shard.a.child().sizeHundredths()).isEqualTo(100_00);
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void itStaysUnusedWhereverThePricesGoAndWhoeverLeadsUntilItIsConfirmed() {
        addBAfterA();
        quote(shard.b, 1_900, 2_100);
        shard.waitMillis(7_000);
        assertThat(shard.ledger.alerts())
                .singleElement()
                .extracting(Note::text)
                .asString()
                .contains("listings of C stay crossed: A bids 0.79 while B offers 0.21", "do not go to B until");
        shard.b.asks(2_100, 0);
        quote(shard.b, 7_800, 8_000);
        shard.newLeader();
        assertThat(shard.leader.crossedListings())
                .extracting(ListingState::venue)
                .containsExactly("B");
        assertThat(quotedVenues()).containsExactly("A");

        save(shard.ledger.desk().contract("C").confirming(ON_B));

        assertThat(quotedVenues()).containsExactly("B");
        assertThat(shard.leader.crossedListings()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void theOlderOneStaysInUseHoweverSoonTheOtherFollowsIt(boolean quoted, boolean leaderChanges) {
        save(new Contract("C", "", List.of(ON_A)));
        shard.market.feed("B").broke();
        quote(shard.a, 7_900, 8_100);
        if (quoted) {
            assertThat(quotedVenues()).containsExactly("A");
        }

        save(new Contract("C", "", List.of(ON_A, ON_B)));
        if (leaderChanges) {
            shard.newLeader();
        }
        requote(shard.b, 1_900, 2_100);
        shard.waitMillis(7_000);

        assertThat(unused()).containsExactly("B");
    }

    @Test
    void twoThatWereAddedTogetherAreBothUnusedUntilOneIsCorrected() {
        quote(shard.a, 7_900, 8_100);
        quote(shard.b, 1_900, 2_100);
        shard.waitMillis(7_000);
        assertThatThrownBy(() -> shard.submit(BUY)).hasMessageContaining("have stayed crossed");

        save(new Contract("C", "", List.of(ON_A, new Listing("B", "C", Outcome.NO))));

        assertThat(quotedVenues()).containsExactly("A");
    }

    @Test
    void newsThatCrossesNewListingsForAMomentLeavesNoTrace() {
        quote(shard.a, 7_900, 8_100);
        quote(shard.b, 1_900, 2_100);
        shard.waitMillis(2_500);
        shard.b.asks(2_100, 0);
        quote(shard.b, 7_800, 8_000);
        shard.waitMillis(10_000);

        assertThat(shard.ledger.alerts()).isEmpty();
        assertThat(quotedVenues()).containsExactly("B");
    }

    @Test
    void twoThatOnceAgreedAreBothUnusedOnceTheyStayCrossedUntilEachIsConfirmed() {
        quote(shard.a, 1_900, 2_100);
        quote(shard.b, 1_900, 2_100);
        shard.waitMillis(2_500);
        shard.restartOnEmptyBooks();
        quote(shard.a, 7_900, 8_100);
        quote(shard.b, 1_900, 2_100);
        assertThat(quotedVenues()).containsExactly("B");
        shard.waitMillis(7_000);

        assertThat(shard.ledger.alerts())
                .singleElement()
                .extracting(Note::text)
                .asString()
                .contains("do not go to A or B until");
        shard.newLeader();
        assertThat(unused()).containsExactly("A", "B");

        save(shard.ledger.desk().contract("C").confirming(ON_A));
        shard.waitMillis(7_000);
        assertThat(quotedVenues()).containsExactly("A");

        save(shard.ledger.desk().contract("C").confirming(ON_B));
        shard.waitMillis(7_000);
        assertThat(quotedVenues()).containsExactly("B");
    }

    @ParameterizedTest
    @CsvSource({"6000, 6200, B", "5800, 6000, B", "4100, 9000, B", "3800, 4000, A", "100, 9900, A B"})
    void aThirdVenueDecidesWhichIsTheOddOne(int bid, int ask, String odd) {
        crossBesideAThird(bid, ask);

        assertThat(unused()).containsExactly(odd.split(" "));
    }

    @ParameterizedTest
    @CsvSource({
        "6000, 6200, , , B",
        "6000, 6200, C.A, NO, B",
        "6000, 6200, C.B, YES, B",
        "5800, 6000, C.A, NO, A B", // The new listing on A joins a market near 0.50.
        "100, 9900, , , B",
        "100, 9900, C.B, YES, B"
    })
    void aChangeOfAnotherListingThatDoesNotExplainTheCrossingLiftsNoBar(
            int bid, int ask, String symbol, Outcome outcome, String barred) {
        crossBesideAThird(bid, ask);

        save(new Contract(
                "C",
                "",
                symbol == null ? List.of(ON_B, ON_D) : List.of(new Listing("A", symbol, outcome), ON_B, ON_D)));

        assertThat(String.join(" ", unused())).isEqualTo(barred);
    }

    @Test
    void correctingTheOutcomeOfOneOfTwoThatOnceAgreedFreesTheOther() {
        crossBesideAThird(100, 9_900);

        save(new Contract("C", "", List.of(ON_A, new Listing("B", "C", Outcome.NO), ON_D)));

        assertThat(unused()).isEmpty();
    }

    /** After all three have agreed, A goes to 0.61, B to 0.39, and D to these prices. */
    private void crossBesideAThird(int bid, int ask) {
        addD();
        agreeNearHalf();
        requote(shard.a, 6_000, 6_200);
        requote(shard.b, 3_800, 4_000);
        requote(new ScriptedVenue("D", shard), bid, ask);
        shard.waitMillis(15_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHaltedOrSilentVenuesOldPriceBarsNobody(boolean halted) {
        agreeNearHalf();
        if (halted) {
            shard.market.feed("B").halt(true);
        } else {
            shard.market.feed("B").broke();
        }
        requote(shard.a, 7_900, 8_100);

        shard.waitMillis(15_000);

        assertThat(unused()).isEmpty();
    }

    @Test
    void confirmingANewListingThatIsStillCrossedSaysNothingForTheOlderOne() {
        addBAfterA();
        quote(shard.b, 1_900, 2_100);
        shard.waitMillis(7_000);

        save(shard.ledger.desk().contract("C").confirming(ON_B));
        shard.waitMillis(15_000);

        assertThat(unused()).containsExactly("A");
    }

    @Test
    void removingTheOlderListingDoesNotFreeANewOne() {
        addBAfterA();
        quote(shard.b, 1_900, 2_100);
        shard.waitMillis(7_000);

        save(new Contract("C", "", List.of(ON_B)));
        shard.waitMillis(7_000);

        assertThat(unused()).containsExactly("B");
    }

    @Test
    void twoNewListingsThatAgreeOutvoteAnOlderOne() {
        addBAfterA();
        addD();
        requote(shard.b, 1_900, 2_100);
        requote(new ScriptedVenue("D", shard), 1_900, 2_100);

        shard.waitMillis(7_000);

        assertThat(unused()).containsExactly("A", "B", "D");
    }

    @Test
    void theLivePricesOfAVenueThatIsSwitchedOffStillCount() {
        agreeNearHalf();
        shard.leader.propose(new CorrectionCommand.Contradicted("A", "", "for a test"));
        requote(shard.a, 7_900, 8_100);
        requote(shard.b, 1_900, 2_100);

        shard.waitMillis(7_000);

        assertThat(shard.ledger.mayRouteTo("A")).isFalse();
        assertThat(unused()).contains("B");
    }

    @Test
    void aChildComesBackFromAListingThatOnceAgreed() {
        agreeNearHalf();
        shard.submit(TestOrders.on("B", TestOrders.terms(Side.BUY, 100, 1_000, TimeInForce.GTC)));
        shard.b.reports(ChildState.WORKING, 0);
        requote(shard.a, 7_900, 8_100);
        requote(shard.b, 1_900, 2_100);

        shard.waitMillis(7_000);

        assertThat(shard.b.cancels).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3_000})
    void thinBooksThatWereInLineAreNotBarredWhileNewsSpreads(int bid) {
        quote(shard.a, bid, 5_500);
        quote(shard.b, bid, 5_500);
        shard.waitMillis(2_500);
        shard.a.asks(5_500, 0);
        quote(shard.a, 9_000, 9_200);
        shard.waitMillis(3_900);

        assertThat(quotedVenues()).containsExactly("B");
    }

    @Test
    void aChildThatRestedBeforeThereWerePricesComesBack() {
        shard.a.shows(true, 4_000, 10);
        shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 1_000, TimeInForce.GTC, 0));
        ScriptedVenue restedOn = shard.a.orders.isEmpty() ? shard.b : shard.a;
        restedOn.reports(ChildState.WORKING, 0);

        quote(shard.a, 7_900, 8_100);
        quote(shard.b, 1_900, 2_100);
        shard.waitMillis(2_500);

        assertThat(restedOn.cancels).isNotEmpty();
    }

    @Test
    void oneThatJoinsAMarketNearAHalfIsUnusedUntilItIsConfirmed() {
        addBNearHalf();
        shard.waitMillis(7_000);
        shard.newLeader();

        assertThat(quotedVenues()).containsExactly("A");
        assertThat(unused()).containsExactly("B");
        assertThat(shard.ledger.alerts())
                .singleElement()
                .extracting(Note::text)
                .asString()
                .contains("added to C near 0.50", "if you remove those", "admin confirm");

        save(shard.ledger.desk().contract("C").confirming(ON_B));
        assertThat(quotedVenues()).containsExactly("B");
    }

    @ParameterizedTest
    @CsvSource({"6100, B", "3700, A"})
    void orUntilItHasMovedWithThatMarket(int bidOnB, String cheapestInUse) {
        addBNearHalf();

        requote(shard.a, 6_200, 6_400);
        requote(shard.b, bidOnB, bidOnB + 200);
        assertThat(quotedVenues()).containsExactly("A");
        shard.waitMillis(2_500);

        assertThat(quotedVenues()).containsExactly(cheapestInUse);
    }

    @ParameterizedTest
    @CsvSource({"true, 5400, true", "false, 5400, true", "true, 7900, false", "false, 7900, false"})
    void duringAHaltOrWithNoFeedTheLastPriceDecides(boolean halted, int bid, boolean barred) {
        save(new Contract("C", "", List.of(ON_A)));
        shard.market.feed("B").broke();
        quote(shard.a, bid, bid + 200);
        shard.waitMillis(2_500);
        if (halted) {
            shard.market.feed("A").halt(true);
        } else {
            shard.market.feed("A").broke();
        }
        shard.waitMillis(500);

        save(new Contract("C", "", List.of(ON_A, ON_B)));
        requote(shard.b, bid, bid + 200);

        assertThat(unused()).isEqualTo(barred ? List.of("B") : List.of());
    }

    @Test
    @ExpectedToFail("no price tells which of two first listings near 0.50 is for the opposite outcome")
    void norIsOneThatCameTogetherWithAnotherNearAHalf() {
        quote(shard.a, 5_400, 5_600);
        quote(shard.b, 4_400, 4_600);

        assertThat(quotedVenues()).doesNotContain("B");
    }

    /** A trades alone, at 0.55. Then B is listed, and shows the opposite outcome's prices. */
    private void addBNearHalf() {
        save(new Contract("C", "", List.of(ON_A)));
        shard.market.feed("B").broke();
        quote(shard.a, 5_400, 5_600);
        save(new Contract("C", "", List.of(ON_A, ON_B)));
        requote(shard.b, 4_400, 4_600);
        assertThat(quotedVenues()).containsExactly("A");
    }

    /** A trades alone, at 0.80. Then B is listed, with a book that is still empty. */
    private void addBAfterA() {
        save(new Contract("C", "", List.of(ON_A)));
        shard.market.feed("B").broke();
        quote(shard.a, 7_900, 8_100);
        shard.waitMillis(2_500);
        save(new Contract("C", "", List.of(ON_A, ON_B)));
        shard.market.feed("B").reset(0, Book.State.OPEN);
    }

    private void addD() {
        shard.change(
                new DeskChange.PutVenues(List.of(new VenueTerms("D", Finality.ORDERED, 100, 3_000, 0, Fees.FREE))));
        save(new Contract("C", "", List.of(ON_A, ON_B, ON_D)));
    }

    private void agreeNearHalf() {
        shard.market.books("C").forEach(book -> requote(new ScriptedVenue(book.venue(), shard), 4_900, 5_100));
        shard.waitMillis(2_500);
    }

    private void requote(ScriptedVenue venue, int bid, int ask) {
        shard.market.feed(venue.name).reset(0, Book.State.OPEN);
        quote(venue, bid, ask);
    }

    private List<String> unused() {
        return shard.leader.crossedListings().map(ListingState::venue).toList();
    }

    private void save(Contract contract) {
        shard.change(new DeskChange.PutContracts(List.of(contract)));
        shard.market.follow(shard.ledger.desk());
    }

    private List<String> quotedVenues() {
        return shard.leader.quote("T", "C", BUY).legs().stream()
                .map(Quote.Leg::venue)
                .toList();
    }

    private static void quote(ScriptedVenue venue, int bid, int ask) {
        venue.shows(true, bid, 1_000);
        venue.asks(ask, 1_000);
    }
}
