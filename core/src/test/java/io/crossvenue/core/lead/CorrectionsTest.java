package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.lead.ScriptedVenue.restated;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.PENDING;
import static io.crossvenue.core.order.ChildState.WORKING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.AlertKind;
import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrections stand beside fills. */
class CorrectionsTest {
    private static final Execution FORTY = fill("e1", 40);
    private static final Execution BUST = restated(FORTY, new Restatement("c1", true, 5));

    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void aBustOnAnOpenOrderAlertsAndIsNeverRoutedAgain() {
        long order = shard.restOnA();
        shard.a.reports(WORKING, 40, FORTY);

        shard.a.reports(WORKING, 40, BUST);
        shard.a.reports(FILLED, 100, fill("e2", 60));

        assertThat(shard.order(order))
                .extracting(Order::status, Order::filled, Order::netFilled)
                .containsExactly(Status.FILLED, 100_00L, 60_00L);
        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.b.orders).isEmpty();
        assertThat(shard.ledger.alerts()).singleElement().asString().contains("bust of e1 on A takes back 40");
        assertThat(shard.ledger.smallParts().alertKinds()).containsExactly(AlertKind.CORRECTION);
        assertThat(shard.ledger.quarantine("A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsInAnyOrderAndAnyNumberOfTimesGiveOneResult(boolean listed) {
        Execution sixty = fill("e2", 60);
        List<Execution> words = List.of(
                FORTY,
                BUST,
                sixty,
                restated(sixty.withPrice(4_800), new Restatement("c2", false, 6)),
                restated(sixty.withPrice(4_900), new Restatement("c3", false, 7)));
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            TestShard other = new TestShard(Finality.ORDERED);
            other.a.guarantees = listed ? Guarantees.ALL : Guarantees.ALL.withoutLists();
            long order = other.restOnA();
            List<Execution> heard = new ArrayList<>(words);
            heard.addAll(words);
            Collections.shuffle(heard, random);

            for (Execution word : heard) {
                other.a.reports(FILLED, 100, word);
                if (random.nextBoolean()) {
                    other.archive();
                    other.newLeader();
                }
            }

            if (listed) {
                other.waitMillis(2_100);
                other.a.listsCorrections(words.stream()
                        .filter(word -> word.restatement() != null)
                        .toList());
            }

            assertThat(other.order(order).fills()).as("seed %d", seed).allMatch(fill -> fill.price() == 5_000);
            assertThat(other.order(order).netFills())
                    .as("seed %d", seed)
                    .extracting(Fill::execId, Fill::price, Fill::size)
                    .containsExactly(tuple("e2", 4_900, 60_00L));
            assertThat(other.order(order).filled()).isEqualTo(100_00);
            assertThat(other.ledger.quarantine("A")).isEmpty();
        }
    }

    @Test
    void aLostBustIsFoundInTheVenuesListAndTheNextLeaderReadsOnFromThere() {
        long order = filledForty();
        shard.archive();
        shard.waitMillis(2_100);
        Map.Entry<String, String> poll = shard.a.polls.get(0);
        long now = shard.a.now();
        VenueReport.Found listed = new VenueReport.Found(
                shard.a.child().childId(), now, 0, now, PENDING, 40_00, List.of(BUST), VenueReport.Trouble.NONE, "");

        shard.leader.gateway("A").received(new CorrectionPage(poll.getKey(), now, List.of(listed), "eyJwIjoxfQ=="));
        shard.commit();
        shard.newLeader();
        shard.a.polls.clear();
        shard.waitMillis(2_100);

        assertThat(shard.order(order).netFilled()).isZero();
        assertThat(shard.a.polls).extracting(Map.Entry::getValue).containsExactly("eyJwIjoxfQ==");
    }

    @Test
    void theListIsReadEvenWhileUnknownChildrenUseEveryQuery() {
        TestShard scarce = new TestShard(new VenueTerms("A", Finality.NONE, 100, 3_000, 6, Fees.FREE), Outcome.YES);
        scarce.a.asks(5_000, 10_000);
        IntStream.range(0, 6).forEach(n -> scarce.buy(TimeInForce.IOC));

        scarce.waitMillis(10_000);

        assertThat(scarce.a.queries).hasSizeGreaterThan(40);
        assertThat(scarce.a.polls).isNotEmpty();
    }

    @Test
    void aBustMakesRoomUnderThePositionLimit() {
        shard.change(new DeskChange.SetLimits("T", new Limits(0, 0, 0, 120, 0, 0)));
        filledForty();
        assertThatThrownBy(() -> shard.buy(TimeInForce.GTC)).hasMessageContaining("could reach 140");

        shard.a.reports(CANCELLED, 40, BUST);

        assertThat(shard.order(shard.buy(TimeInForce.GTC)).isFinal()).isFalse();
    }

    @Test
    void aFillAfterTheVenuesOwnEndIsALateFillAndQuarantinesTheVenueOnce() {
        long order = filledForty();
        shard.archive();

        shard.a.reports(WORKING, 70, fill("e3", 10));
        shard.a.answers(CANCELLED, 70, FORTY, fill("e2", 20), fill("e3", 10));
        shard.a.reports(WORKING, 70, fill("e3", 10));

        assertThat(shard.order(order).corrections())
                .extracting(Correction::kind, Correction::sizeChange)
                .containsExactly(tuple(Correction.Kind.LATE_FILL, 10_00L), tuple(Correction.Kind.LATE_FILL, 20_00L));
        assertThat(shard.order(order).filled()).isEqualTo(40_00);
        assertThat(shard.ledger.quarantine("A")).contains("after it had ended");
        assertThat(shard.ledger.alerts()).hasSize(3);
    }

    @Test
    void bustedSizeDoesNotCountAgainstThePositionWhenItsOrderIsAmended() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 100, 0, 0)));
        long order = shard.restOnA();
        shard.a.reports(WORKING, 40, FORTY);
        shard.a.reports(WORKING, 40, BUST);
        shard.submit(new Terms(Side.BUY, Outcome.YES, 40_00, 3_000, TimeInForce.GTC, 0));

        assertThatThrownBy(() -> shard.amend(order, new Amendment("more", 101_00, 0)))
                .hasMessageContaining("could reach 101");
        shard.amend(order, new Amendment("lower", 0, 5_100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFeeIsComparedWithItsListingsOwn(boolean listingIsFree) {
        FeeParts free = new FeeParts(FeeRates.FREE, FeeRates.FREE, null, null);
        FeeParts dear = new FeeParts(new FeeRates(0, 0, 2_000), new FeeRates(0, 0, 2_000), null, null);
        shard.change(new DeskChange.AnnounceFee("A", listingIsFree ? dear : free, 0));
        shard.change(new DeskChange.PutContracts(List.of(
                shard.ledger.desk().contract("C").withTerms("A", ListingTerms.of(0, 0, listingIsFree ? free : dear)))));
        shard.restOnA();

        shard.a.reports(WORKING, 10, charged("e1", 20_000));

        assertThat(shard.ledger.alerts()).hasSize(listingIsFree ? 1 : 0);
    }

    @Test
    void aFeeAboveTheScheduleAlertsOnceAMinute() {
        shard.restOnA();

        shard.a.reports(WORKING, 10, charged("e1", 0));
        assertThat(shard.ledger.alerts()).isEmpty();
        shard.a.reports(WORKING, 20, charged("e2", 20_000));
        shard.a.reports(WORKING, 30, charged("e3", 20_000));
        for (int second = 0; second < 61; second++) {
            shard.waitMillis(1_000);
            shard.a.answersEveryQuery();
        }
        shard.a.reports(WORKING, 40, charged("e4", 20_000));

        assertThat(shard.ledger.alerts())
                .extracting(Note::text)
                .satisfiesExactly(
                        text -> assertThat(text).contains("A charged 0.02 for e2, more than its schedule"),
                        text -> assertThat(text).contains("for e4"));
    }

    @Test
    void anOrderWithNoMemoryForMoreFillsIsStoppedAndKeepsThoseThatFollow() {
        shard.shortOfMemory = true;
        shard.b.drop();
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 100_000_00, 5_200, TimeInForce.GTC, 0));
        int fills = 6 * Order.FILLS_ASSURED;

        IntStream.range(1, Order.FILLS_ASSURED).forEach(n -> shard.a.reports(WORKING, n, fill("e" + n, 1)));
        assertThat(shard.a.cancels).isEmpty();
        shard.a.reports(WORKING, Order.FILLS_ASSURED, fill("e" + Order.FILLS_ASSURED, 1));
        assertThat(shard.a.cancels).containsExactly(shard.a.child());
        shard.newLeader();
        IntStream.rangeClosed(1, fills).forEach(n -> shard.a.reports(CANCELLED, fills, fill("e" + n, 1)));

        assertThat(shard.order(order))
                .extracting(Order::status, Order::stop, Order::filled)
                .containsExactly(Status.CANCELLED, Stop.FILL_CAP, Sizes.of((long) fills));

        shard.archive();
        List<Fill> kept = shard.order(order).fills();
        Execution bust = restated(fill("e1", 1), new Restatement("c1", true, 5));
        shard.logStalled = true;
        shard.a.answers(CANCELLED, fills, bust);
        shard.newLeader();
        assertThat(shard.ledger.followUps().staged().values())
                .singleElement()
                .matches(part -> part.fills().size() < fills);
        shard.a.answers(CANCELLED, fills, bust);

        assertThat(shard.order(order).netFilled()).isEqualTo(Sizes.of(fills - 1));
        assertThat(shard.order(order).fills().equals(kept)).isTrue();
        assertThat(shard.ledger.followUps().staged()).isEmpty();
    }

    @Test
    void aLargeFinalOrderTakesAPageOfCorrectionsInOneVersion() {
        shard.b.drop();
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 2_000_00, 5_200, TimeInForce.GTC, 0));
        IntStream.rangeClosed(1, 2_000).forEach(n -> shard.a.reports(WORKING, n, fill("e" + n, 1)));
        long version = shard.order(order).version();
        List<VenueReport.Found> busts = IntStream.rangeClosed(1, 32)
                .mapToObj(n -> restated(fill("e" + n, 1), new Restatement("c" + n, true, n)))
                .map(bust -> new VenueReport.Found(
                        shard.a.child().childId(),
                        shard.a.now(),
                        0,
                        shard.a.now(),
                        ChildState.PENDING,
                        2_000_00,
                        List.of(bust),
                        VenueReport.Trouble.NONE,
                        ""))
                .toList();

        busts.forEach(shard.a::says);
        shard.waitMillis(2_000);
        shard.leader
                .gateway("A")
                .received(new CorrectionPage(shard.a.polls.get(0).getKey(), shard.a.now(), busts, "after/32"));
        shard.commit();

        assertThat(shard.order(order))
                .extracting(Order::netFilled, Order::version)
                .containsExactly(1_968_00L, version + 1);
    }

    private long filledForty() {
        long order = shard.restOnA();
        shard.cancel(order);
        shard.a.reports(CANCELLED, 40, FORTY);
        return order;
    }

    private Execution charged(String execId, long feeMicros) {
        return new Execution(execId, 5_000, 10_00, feeMicros, shard.a.now(), LiquidityFlag.MAKER, null);
    }
}
