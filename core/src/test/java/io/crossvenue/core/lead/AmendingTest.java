package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.order.Trimmed;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An amendment costs an order only the children that it must. */
@Tag("slow")
class AmendingTest {
    private TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @ValueSource(ints = {4_710, 4_750})
    void aNewLimitThatGivesTheSameChildLeavesItInItsPlace(int limit) {
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.KALSHI), Outcome.YES);
        long order = shard.submit(on("A", terms(BUY, 100, 4_720, GTC)));
        shard.a.reports(WORKING, 0);

        shard.amend(order, new Amendment("r1", 0, limit));
        shard.waitMillis(2_000);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(4_500);
        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.order(order).terms().limit()).isEqualTo(limit);
        assertThat(shard.order(order).amending()).isNull();
    }

    @Test
    void aBolderAndLargerOrderMovesAtOnceAndRestsInOnePiece() {
        long order = shard.restOnA();

        shard.amend(order, new Amendment("r1", 300_00, 5_500));
        assertThat(shard.a.cancels).hasSize(1);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.orders)
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(tuple(5_200, 100_00L), tuple(5_500, 300_00L));
    }

    @Test
    void aChildOnAHaltedVenueDoesNotHoldUpTheSizeThatWasAdded() {
        long order = shard.restOnA();
        shard.market.feed("A").halt(true);
        shard.b.asks(5_300, 500);

        shard.amend(order, new Amendment("r1", 300_00, 5_500));

        assertThat(shard.b.orders)
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(tuple(5_300, 200_00L));
    }

    @Test
    void aSmallerSizeCostsOnlyTheNewestChild() {
        long order = shard.restOnA();
        shard.amend(order, new Amendment("r1", 300_00, 0));
        shard.a.reports(WORKING, 0);

        shard.amend(order, new Amendment("r2", 100_00, 0));
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.cancels).extracting(VenueOrder::sizeHundredths).containsExactly(200_00L);
        assertThat(shard.order(order).terms().size()).isEqualTo(100_00);
    }

    @Test
    void theLedgerPutsNoTermsInForceThatAnOpenChildCouldBreak() {
        long first = shard.restOnA();
        long second = shard.restOnA();
        shard.amend(first, new Amendment("r1", 0, 5_100));
        shard.amend(second, new Amendment("r2", 99_00, 5_500));

        assertThat(shard.leader.propose(new OrderEdit.EnactAmendment(first))).isFalse();
        assertThat(shard.leader.propose(new OrderEdit.EnactAmendment(second))).isFalse();
    }

    @Test
    void aQuoteStaysAsSmallHoweverOftenItIsAmendedAndSpendsNoneOfItsCap() {
        long number = quote(1_600);
        int bytes = packedSize(number);
        for (int i = 1_601; i <= 6_400; i++) {
            requote(number, "r" + i, 5_000 + i % 2 * 100);
            if (i % 1_000 == 0) {
                shard.newLeader();
                shard.waitMillis(100);
                shard.a.answers(WORKING, 0);
            }
        }

        Order order = shard.order(number);
        assertThat(order.status()).isEqualTo(Status.WORKING);
        assertThat(order.childCount()).isEqualTo(6_401);
        assertThat(order.children()).hasSize(34);
        assertThat(order.childrenMax() - order.children().size()).isEqualTo(499);
        assertThat(packedSize(number)).isLessThan(bytes * 11 / 10);
        assertThat(shard.a.orders.stream().map(VenueOrder::childId).distinct()).hasSize(6_401);
    }

    @Test
    void aRepeatOfAnAmendmentChangesNothingEvenOnceItIsTrimmed() {
        long number = quote(1_200);
        Order before = shard.order(number);

        shard.amend(number, new Amendment("r201", 0, 5_100));
        assertThatThrownBy(() -> shard.amend(number, new Amendment("r7", 0, 5_100)))
                .hasMessageContaining("old amendment");

        assertThat(shard.order(number)).isEqualTo(before);
        assertThat(shard.ledger.orders().byKey(new OrderKey("T", "C", "r7"))).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"random", "falling", "restarted", "many counters", "short counters"})
    void noIdIsEverTakenTwice(String style) {
        SplittableRandom random = new SplittableRandom(1);
        List<String> ids = IntStream.range(0, 2_400)
                .mapToObj(n -> switch (style) {
                    case "random" -> new UUID(random.nextLong(), random.nextLong()).toString();
                    case "falling" -> "q-" + (9_000 - n);
                    case "restarted" -> "q-" + (n < 500 ? 10_000 + n : n);
                    case "many counters" -> "run" + n / 100 + "-" + n % 100;
                    default -> "run" + n / 10 + "-" + n % 10;
                })
                .toList();
        long number = quote(0);
        for (int n = 0; n < ids.size(); n++) {
            requote(number, ids.get(n), 5_100 - n % 2 * 100);
        }
        Order before = shard.order(number);
        assertThat(before.trimmed().amendments()).isGreaterThan(1_300);

        for (String id : ids) {
            shard.waitMillis(1);
            assertThatThrownBy(() -> shard.amend(number, new Amendment(id, 5_000_00, 0)), id)
                    .hasMessageContaining("amendId");
        }
        assertThat(shard.order(number)).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "final", "archived"})
    void aLateFillOfATrimmedChildIsBookedAndSoIsItsBust(String stage) {
        long number = quote(100);
        String old = shard.a.orders.get(2).childId();
        if (!stage.equals("open")) {
            shard.cancel(number);
            shard.a.reports(CANCELLED, 0);
        }
        if (stage.equals("archived")) {
            shard.archive();
        }
        shard.a.tells(old, WORKING);
        assertThat(shard.order(number).child(old)).isNull();
        Execution fill = ScriptedVenue.fill("x", 30);

        tell(old, fill);
        tell(old, fill);
        assertThat(shard.order(number).netFilled()).isEqualTo(30_00);
        assertThat(shard.order(number).childCount()).isEqualTo(101);
        assertThat(shard.ledger.mayRouteTo("A")).isFalse();

        tell(old, ScriptedVenue.restated(fill, new Restatement("b", true, 5)));
        assertThat(shard.order(number).netFilled()).isZero();
    }

    @Test
    void aChildThatHasFilledIsNeverTrimmed() {
        long number = quote(1);
        Execution fill = ScriptedVenue.fill("x", 30);
        shard.amend(number, new Amendment("down", 0, 5_000));
        String traded = shard.a.child().childId();
        tell(traded, fill);
        shard.a.reports(WORKING, 0);
        for (int i = 3; i <= 200; i++) {
            requote(number, "r" + i, 5_000 + i % 2 * 100);
        }

        tell(traded, ScriptedVenue.restated(fill, new Restatement("b", true, 5)));

        assertThat(shard.order(number).netFilled()).isZero();
        assertThat(shard.a.child().sizeHundredths()).isEqualTo(70_00);
        assertThat(shard.ledger.mayRouteTo("A")).isTrue();
    }

    @Test
    void onlySoManyAmendmentsMayWaitForAVenue() {
        long number = quote(0);
        for (int i = 1; i <= 1_000; i++) {
            shard.amend(number, new Amendment("r" + i, 0, 4_000 + i % 2 * 100));
            shard.waitMillis(1);
        }

        assertThatThrownBy(() -> requote(number, "up", 4_100)).hasMessageContaining("yet to take effect");
        for (int i = 1; i <= 100; i++) {
            shard.amend(number, new Amendment("down" + i, 0, 4_000 - i));
        }
        assertThatThrownBy(() -> requote(number, "down", 3_000)).hasMessageContaining("cancel it and send a new one");
        shard.a.reports(CANCELLED, 0);
        shard.amend(number, new Amendment("again", 0, 4_100));
        assertThat(shard.order(number).terms().limit()).isEqualTo(4_100);
    }

    @Test
    void anOrderWhoseUnansweredChildEndsIsNotPlannedUnderTermsThatAreBeingAmended() {
        TestShard none = new TestShard(Finality.NONE);
        none.a.shows(true, 3_900, 10);
        none.a.asks(4_000, 10);
        long buy = none.submit(TestOrders.terms(Side.BUY, 1_000, 5_000, TimeInForce.GTC));
        none.waitMillis(200);
        none.b.reports(WORKING, 0);
        none.waitMillis(1_500);
        assertThat(none.order(buy).unanswered()).isTrue();
        none.amend(buy, new Amendment("lower", 0, 3_500));
        none.a.asks(4_000, 1_000);
        none.a.asks(4_100, 1_000);
        none.a.feedCatchesUp();

        none.a.reports(CANCELLED, 0);
        none.b.reports(CANCELLED, 0);

        assertThat(none.events).doesNotContain(RoutingEvent.INTENT_REFUSED);
        assertThat(none.order(buy).unsettledChildren())
                .isNotEmpty()
                .allMatch(child -> child.intent().price() == 3_500);
    }

    @Test
    void refusedIdsThatCountUpwardsStaySpentAndUseUpNoRoom() {
        long number = quote(0);
        IntStream.rangeClosed(1, 5_000)
                .forEach(n -> shard.leader.propose(new OrderEdit.SpendAmendId(number, "q-" + n)));
        shard.commit();

        Trimmed trimmed = shard.order(number).trimmed();
        assertThat(IntStream.rangeClosed(1, 5_000)).allMatch(n -> trimmed.hasSpent("q-" + n));
        assertThat(trimmed.hasSpent("q-5001")).isFalse();
        assertThat(trimmed.idHashes()).hasSizeLessThan(1_100);
    }

    @ParameterizedTest
    @CsvSource({"1000, 990, false", "1000, 990, true", "500, 490, false", "2000, 990, false"})
    void anUnansweredChildHoldsOnlyItsOwnSizeOfAnAmendedOrder(long newSize, long goesOn, boolean leaderChanges) {
        TestShard none = new TestShard(Finality.NONE);
        none.a.shows(true, 3_900, 10);
        none.a.asks(4_000, 10);
        long buy = none.submit(TestOrders.terms(Side.BUY, 1_000, 5_000, TimeInForce.GTC));
        none.waitMillis(200);
        none.b.reports(ChildState.WORKING, 0);
        none.amend(buy, new Amendment("lower", Sizes.of(newSize), 3_500));
        none.b.reports(ChildState.CANCELLED, 0);
        if (leaderChanges) {
            none.newLeader();
        }

        none.waitMillis(1_500);
        assertThat(none.b.child())
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(3_500, Sizes.of(goesOn));
        none.b.reports(ChildState.WORKING, 0);
        none.a.doesNotFind(none.a.child().childId(), none.a.lastQuery(), 0);
        none.a.shows(true, 3_900, 0);
        none.a.asks(4_000, 1_000);
        none.a.asks(2_500, 300);
        none.a.feedCatchesUp();
        none.waitMillis(300);
        assertThat(none.b.cancels).contains(none.b.child());
        none.b.reports(ChildState.CANCELLED, 0);

        assertThat(none.a.child())
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(2_500, 300_00L);
        assertThat(none.order(buy).amending()).isNotNull();
    }

    private long quote(int amendments) {
        long number = shard.submit(on("A", terms(BUY, 100, 5_000, GTC)));
        shard.a.reports(WORKING, 0);
        for (int i = 1; i <= amendments; i++) {
            requote(number, "r" + i, 5_000 + i % 2 * 100);
        }
        return number;
    }

    private int packedSize(long number) {
        return OrderFormat.pack(shard.order(number), new ByteWriter(0)).size();
    }

    /** The child was cancelled, with this one fill. */
    private void tell(String childId, Execution fill) {
        long now = shard.a.now();
        shard.a.says(new VenueReport.Found(
                childId, now, 0, now, CANCELLED, fill.size(), List.of(fill), VenueReport.Trouble.NONE, ""));
    }

    private void requote(long order, String id, int limit) {
        shard.amend(order, new Amendment(id, 0, limit));
        shard.a.reports(CANCELLED, 0);
        shard.a.reports(WORKING, 0);
        shard.waitMillis(2);
    }
}
