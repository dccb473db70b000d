package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.tell;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class VenueCashTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void offerMoreCheaplyOnA() {
        shard.a.asks(4_000, 500);
        shard.b.asks(5_000, 500);
    }

    @Test
    void aVenueGetsOnlyWhatItsCashCoversBesideTheChildrenUnderWay() {
        fund("A", 10);

        long first = shard.buy(TimeInForce.IOC);
        long second = shard.buy(TimeInForce.IOC);
        shard.waitMillis(1);

        assertThat(sent(first)).containsExactlyInAnyOrder("A 25", "B 75");
        assertThat(sent(second)).containsExactly("B 100");
        assertThat(shard.order(first).arrival().passedOver())
                .extracting(PassedOver::why)
                .containsExactly(PassedOver.Why.NO_FUNDS);
        assertThat(shard.ledger.alerts())
                .singleElement()
                .matches(alert -> alert.text().contains("too little cash"));
    }

    @Test
    void closingAColleaguesPositionNeedsNoCash() {
        shard.change(
                new DeskChange.Adjust(List.of(new Adjustment("a", "U", "C", "A", -100_00, 5_000, 0, "", "ops", 0))));
        fund("A", 0);

        assertThat(sent(shard.buy(TimeInForce.IOC))).containsExactly("A 100");
    }

    @ParameterizedTest
    @CsvSource({"100, FILLED, 60", "50, CANCELLED, 30", "0, CANCELLED, 0"})
    void whatACloseReturnsMayBeSpentBeforeTheNextBalance(long filled, ChildState end, long dollars) {
        shard.change(
                new DeskChange.Adjust(List.of(new Adjustment("a", "U", "C", "A", -100_00, 5_000, 0, "", "ops", 0))));
        fund("A", 0);
        shard.buy(TimeInForce.IOC);
        assertThat(freeOnA()).isZero();

        String child = shard.a.child().childId();
        if (filled == 0) {
            shard.a.tells(child, end);
        } else {
            shard.a.tells(child, end, filled, new Execution("e", 4_000, Sizes.of(filled), 0));
        }

        assertThat(freeOnA()).isEqualTo(dollars * 1_000_000);
    }

    @Test
    void closingSizeThatWasCarriedOverWithNoVenueNeedsNoCash() {
        carryAShortAndSpendAllOnA();

        assertThat(sent(shard.buy(TimeInForce.IOC))).containsExactlyInAnyOrder("A 50", "B 50");
    }

    @ParameterizedTest
    @CsvSource({"0, 500", "100, 1"})
    void anOrderOfOneRoundCountsOnCarriedSizeIfNoOtherVenueCanTakeIt(long dollarsOnB, long shownOnB) {
        carryAShortAndSpendAllOnA();
        fund("B", dollarsOnB);
        shard.b.asks(5_000, shownOnB);
        Terms terms = terms(Side.BUY, 20, 5_200, TimeInForce.IOC);

        assertThat(sent(shard.submit(terms.with(terms.options().withWorkForMillis(0)))))
                .containsExactly("A 20");
    }

    @Test
    void anOrderOfOneRoundGoesOnIfTheVenueDoesNotHoldTheCarriedSize() {
        carryAShortAndSpendAllOnA();
        Terms terms = terms(Side.BUY, 20, 5_200, TimeInForce.IOC);
        shard.submit(terms.with(terms.options().withWorkForMillis(0)));
        for (int rejected = 0; rejected < shard.a.orders.size(); rejected++) {
            shard.waitMillis(5);
            rejectOnA();
        }

        assertThat(shard.a.orders).hasSizeBetween(1, 4);
        assertThat(shard.b.orders.stream().mapToLong(VenueOrder::sizeHundredths).sum())
                .isEqualTo(20_00);
    }

    @Test
    void withNoCarriedSizeItEndsAtAReject() {
        Terms terms = terms(Side.BUY, 20, 5_200, TimeInForce.IOC);
        long order = shard.submit(terms.with(terms.options().withWorkForMillis(0)));
        rejectOnA();

        assertThat(sent(order)).containsExactly("A 20");
        assertThat(shard.order(order).stop()).isEqualTo(Stop.TIME_UP);
    }

    @Test
    void anOrderOfOneRoundClosesCarriedSizeAtTheBestPrice() {
        carryAShortAndSpendAllOnA();
        fund("B", 100);
        shard.a.asks(4_000, 500);
        shard.b.asks(5_000, 500);
        Terms terms = terms(Side.BUY, 20, 5_200, TimeInForce.IOC);

        var children = sent(shard.submit(terms.with(terms.options().withWorkForMillis(0))));

        assertThat(children).isNotEmpty();
        SoftAssertions.assertSoftly(softly -> softly.assertThat(children).containsExactly("A 20"));
    }

    private void carryAShortAndSpendAllOnA() {
        shard.leader.propose(new PositionCommand.CarryPositions(
                0, List.of(new Holding.Named("U", "C", new Holding(-20_00, 0))), false));
        fund("A", 0);
    }

    @Test
    void anOrderThatNoVenueCanPayForSaysSoAndAStandingOneGoesOnOnceThereIsCash() {
        fund("A", 0);
        fund("B", 0);

        assertThat(shard.order(shard.buy(TimeInForce.IOC)).stop()).isEqualTo(Stop.NO_FUNDS);
        long standing = shard.buy(TimeInForce.GTC);
        shard.waitMillis(600);
        assertThat(shard.order(standing).hold()).isEqualTo(Hold.NO_FUNDS);
        fund("A", 40);
        shard.waitMillis(600);

        assertThat(sent(standing)).containsExactly("A 100");
    }

    @Test
    void aRejectForNoFundsHalvesWhatAVenueWithNoBalanceIsSent() {
        long order = shard.buy(TimeInForce.IOC);

        rejectOnA();

        assertThat(sent(order)).containsExactlyInAnyOrder("A 100", "A 50", "B 50");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "5000, false", "5000, true"})
    void aChildThatTheBalanceAlreadyCountsIsNotTakenOffAgain(long lateMillis, boolean answered) {
        fund("A", 80);
        shard.buy(TimeInForce.IOC);
        fund("A", 40);
        shard.waitMillis(lateMillis);
        if (answered) {
            shard.a.reports(ChildState.FILLED, 100, new Execution("x", 4_000, 100_00, 0));
        }

        assertThat(freeOnA()).isEqualTo(40_000_000);
    }

    @Test
    void aLostChildHoldsNoCashOnceItsAnswerIsOverdue() {
        fund("A", 40);
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(250);

        assertThat(sent(shard.buy(TimeInForce.IOC))).containsExactly("A 100");
    }

    @Test
    void aFillAndACancelCountUntilTheNextBalance() {
        fund("A", 100);
        long resting = shard.submit(on("A", terms(Side.BUY, 100, 3_000, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        assertThat(freeOnA()).isEqualTo(70_000_000);
        fund("A", 70);
        shard.cancel(resting);
        shard.a.reports(ChildState.CANCELLED, 0);
        assertThat(freeOnA()).isEqualTo(100_000_000);
        shard.buy(TimeInForce.IOC);
        shard.a.reports(ChildState.CANCELLED, 25, new Execution("x", 4_000, 25_00, 0));
        assertThat(freeOnA()).isEqualTo(90_000_000);

        fund("A", 55);

        assertThat(freeOnA()).isEqualTo(55_000_000);
    }

    @Test
    void afterThreeQuietSecondsOnlyTheLastBalanceCountsWhateverWasLostOrLate() {
        Random random = new Random(1);
        shard.a.asks(4_000, 1_000_000);
        for (int round = 0; round < 40; round++) {
            long dollars = 200L + random.nextInt(200);
            List<Runnable> news = new ArrayList<>(List.of(() -> fund("A", dollars)));
            for (int i = 0; i < 3; i++) {
                boolean rests = random.nextBoolean();
                long order = shard.submit(
                        on("A", terms(Side.BUY, 50, rests ? 3_000 : 4_000, rests ? TimeInForce.GTC : TimeInForce.IOC)));
                VenueOrder child = shard.a.child();
                shard.cancel(order);
                Execution fill = new Execution(child.childId(), child.price(), 50_00, 0);
                news.add(
                        switch (random.nextInt(5)) {
                            case 0 -> () -> shard.a.tells(child.childId(), ChildState.WORKING);
                            case 1 -> () -> shard.a.tells(child.childId(), ChildState.CANCELLED);
                            case 2 -> () -> shard.a.tells(child.childId(), ChildState.FILLED, 50, fill);
                            case 3 -> () -> tell(shard.a, child, ChildState.REJECTED, VenueReport.Found.NO_FUNDS);
                            default -> () -> {};
                        });
            }
            Collections.shuffle(news, random);
            for (Runnable each : news) {
                shard.waitMillis(random.nextBoolean() ? 0 : random.nextInt(3_000));
                each.run();
            }
            shard.waitMillis(3_000);

            assertThat(freeOnA()).as("round %d", round).isEqualTo(dollars * 1_000_000);
            shard.a.feedCatchesUp();
            shard.a.drop();
            shard.a.logOn();
        }
        assertThat(shard.a.orders).hasSize(120);
    }

    @ParameterizedTest
    @EnumSource
    void aRejectedSaleOfAPositionThatIsAlreadyOnOfferHidesNoneOfTheBalance(Side side) {
        shard.change(
                new DeskChange.Adjust(List.of(new Adjustment("a", "U", "C", "A", 100_00, 5_000, 0, "", "ops", 0))));
        fund("A", 45);
        Terms offer = on("A", terms(Side.SELL, 100, 4_500, TimeInForce.GTC));
        shard.submit(offer);
        shard.a.reports(ChildState.WORKING, 0);
        shard.cancel(shard.submit(offer));
        rejectOnA();
        shard.a.shows(true, 3_000, 500);
        shard.b.shows(true, 2_000, 500);

        long order = shard.submit(terms(side, 60, side == Side.BUY ? 5_000 : 2_000, TimeInForce.IOC));

        assertThat(sent(order)).containsExactly("A 60");
    }

    @Test
    void aRejectThatNoBalanceExplainsBindsOnlyItsOwnSideAndForASecond() {
        shard.a.shows(true, 3_000, 500);
        shard.cancel(shard.buy(TimeInForce.IOC));
        rejectOnA();

        assertThat(sent(shard.submit(terms(Side.SELL, 100, 3_000, TimeInForce.IOC))))
                .containsExactly("A 100");
        shard.a.reports(ChildState.FILLED, 100, new Execution("x", 3_000, 100_00, 0));
        shard.waitMillis(1_000);
        assertThat(sent(shard.buy(TimeInForce.IOC))).containsExactly("A 100");
    }

    @Test
    void childrenGrowAgainWhenTheyFillAfterAReject() {
        shard.buy(TimeInForce.IOC);
        rejectOnA();
        shard.a.reports(ChildState.FILLED, 50, new Execution("x", 4_000, 50_00, 0));

        assertThat(sent(shard.buy(TimeInForce.IOC))).containsExactlyInAnyOrder("A 75", "B 25");
    }

    private void rejectOnA() {
        tell(shard.a, shard.a.child(), ChildState.REJECTED, VenueReport.Found.NO_FUNDS);
    }

    private long freeOnA() {
        return shard.leader.gateway("A").funds().freeMicros();
    }

    private void fund(String venue, long dollars) {
        shard.leader.gateway(venue).funds().report(dollars * 1_000_000, dollars * 1_000_000);
    }

    private List<String> sent(long order) {
        return shard.order(order).children().stream()
                .map(child -> child.venue() + " " + Sizes.text(child.intent().size()))
                .toList();
    }
}
