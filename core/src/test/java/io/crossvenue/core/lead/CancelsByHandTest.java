package io.crossvenue.core.lead;

import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel that the router did not send ends one order if it was made by hand, and stops the desk if it may be anything else. */
class CancelsByHandTest {
    private static final long HOUR_NS = 3_600_000_000_000L;

    private TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void onlyThatChildsOrderEndsAndAnAlertNamesIt() {
        long bystander = shard.restOnA();
        long order = shard.restOnA();

        reportCancel(1, 0);
        shard.waitMillis(2_000);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).stop()).isEqualTo(Stop.OPERATOR);
        assertThat(shard.order(bystander).stop()).isNull();
        assertThat(shard.a.orders).hasSize(2);
        assertThat(shard.ledger.history().loss()).isEmpty();
        assertThat(shard.ledger.alerts())
                .singleElement()
                .extracting(Note::text)
                .asString()
                .contains(shard.a.child().childId(), "somebody other than the router");
    }

    @Test
    void manyAtOnceRaiseTwoAlerts() {
        IntStream.range(0, 30).forEach(i -> shard.restOnA());

        IntStream.range(0, 30).forEach(child -> reportCancel(child, 0));
        shard.waitMillis(30_000);

        assertThat(shard.ledger.orders().openCount()).isZero();
        assertThat(shard.ledger.alerts())
                .hasSize(2)
                .last()
                .extracting(Note::text)
                .asString()
                .contains("29 more");
    }

    /** A pull's logon closes an ordered venue's session. Elsewhere it takes over only the reports. */
    @ParameterizedTest
    @CsvSource({
        "ORDERED, false, false, false, false",
        "ORDERED, true, false, false, true",
        "ORDERED, true, false, true, false",
        "DEADLINE, false, true, false, false",
        "DEADLINE, false, false, false, true",
        "DEADLINE, false, false, true, false"
    })
    void theDeskStopsIfARouterThatIsOutOfTouchMayHavePulled(
            Finality finality, boolean sessionLost, boolean pushed, boolean allInTouch, boolean deskStops) {
        shard = new TestShard(finality);
        shard.allRoutersInTouchForNs = allInTouch ? HOUR_NS : 0;
        long order = shard.restOnA();
        if (sessionLost) {
            shard.a.drop();
            shard.a.logOn();
        }
        shard.waitMillis(2_300);

        reportCancel(0, pushed ? 0 : shard.a.lastQuery());

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.ledger.history().loss().isEmpty()).isNotEqualTo(deskStops);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "an answer from before the logon", "an answer"})
    void withARouterDownANewLeaderMustHaveSeenTheChildLive(String heard) {
        shard.restOnA();
        shard.newLeader();
        shard.waitMillis(10);
        if (!heard.equals("nothing")) {
            long asOf = shard.a.now() - (heard.equals("an answer") ? 0 : 50_000);
            shard.a.says(new VenueReport.Found(
                    shard.a.child().childId(),
                    shard.a.now(),
                    shard.a.lastQuery(),
                    asOf,
                    WORKING,
                    0,
                    List.of(),
                    VenueReport.Trouble.NONE,
                    ""));
        }

        reportCancel(0, 0);

        assertThat(shard.ledger.history().loss().isEmpty()).isEqualTo(heard.equals("an answer"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void routersThatHaveJustComeBackProveNothingUntilTheVenueHasListed(boolean listed) {
        shard.restOnA();
        shard.waitMillis(5_000);
        if (listed) {
            shard.leader.propose(new HistoryCommand.Listed("A", shard.a.now()));
        }
        shard.waitMillis(1_000);
        shard.newLeader();
        shard.allRoutersInTouchForNs = 2_000_000_000L;

        reportCancel(0, 0);

        assertThat(shard.ledger.history().loss().isEmpty()).isEqualTo(listed);
    }

    @Test
    void nothingCountsAsMadeByHandUntilTheVenueHasListedAfterAStartWithNoWitness() {
        shard.allRoutersInTouchForNs = HOUR_NS;
        shard.restOnA();
        shard.leader.propose(new HistoryCommand.Restarted(1, 0, List.of("A", "B"), false, false, 0, null));

        reportCancel(0, 0);

        assertThat(shard.ledger.history().loss()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aChildThatIsMadeSmallerByHandEndsOnlyItsOrder(boolean olderThanAStart, boolean onlyListed) {
        long bystander = shard.restOnA();
        long order = shard.restOnA();
        if (olderThanAStart) {
            shard.leader.propose(new HistoryCommand.Restarted(1, 0, List.of("A"), false, false, 0, null));
            shard.leader.propose(new HistoryCommand.Listed("A", shard.a.now()));
        }

        reduceTo40(order, onlyListed);
        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
        shard.a.reports(FILLED, 40, ScriptedVenue.fill("x", 40));
        shard.waitMillis(500);

        assertThat(shard.ledger.history().loss()).isEmpty();
        assertThat(shard.ledger.mayRouteTo("A")).isTrue();
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).filled()).isEqualTo(40_00);
        assertThat(shard.order(bystander).stop()).isNull();
        assertThat(shard.a.orders).hasSize(2);
        assertThat(shard.ledger.alerts())
                .last()
                .extracting(Note::text)
                .asString()
                .contains("was made smaller at A");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSmallerChildStopsTheDeskUntilTheVenueHasListedAfterAStartWithNoWitness(boolean onlyListed) {
        long order = shard.restOnA();
        shard.leader.propose(new HistoryCommand.Restarted(1, 0, List.of("A"), false, false, 0, null));

        reduceTo40(order, onlyListed);

        assertThat(shard.ledger.history().loss()).contains("has reduced");
    }

    @ParameterizedTest
    @CsvSource({"refusal answer, 1", "answer refusal, 1", "refusal report, 1", "report refusal, 2"})
    void aPersonWasFirstIfTheRoutersOwnCancelIsRefused(String news, int childrenSent) {
        long order = recalled();

        for (String each : news.split(" ", -1)) {
            switch (each) {
                case "refusal" -> refuseCancel(VenueReport.Trouble.NONE);
                case "answer" -> reportCancel(0, 1);
                default -> reportCancel(0, 0);
            }
            shard.commit();
        }

        assertThat(shard.order(order).stop()).isEqualTo(Stop.OPERATOR);
        assertThat(shard.a.orders).hasSize(childrenSent);
        assertThat(shard.ledger.history().loss()).isEmpty();
    }

    @Test
    void aRefusalThatComesTwiceDoesNotCountAgainstTheRepeatedCancel() {
        long order = recalled();
        VenueReport refusal = refuseCancel(VenueReport.Trouble.RATE_LIMIT);
        shard.waitMillis(1_000);
        assertThat(shard.a.cancels).hasSize(2);

        shard.a.says(refusal);
        reportCancel(0, 0);

        assertThat(shard.order(order).stop()).isNull();
    }

    private long recalled() {
        long order = shard.restOnA();
        shard.leader.gateway("A").cancel(shard.a.child().childId());
        shard.commit();
        assertThat(shard.a.cancels).hasSize(1);
        return order;
    }

    private VenueReport refuseCancel(VenueReport.Trouble trouble) {
        VenueReport refusal = new VenueReport.Unclear(
                shard.a.orders.get(0).childId(), shard.a.now(), VenueReport.About.CANCEL, trouble);
        shard.a.says(refusal);
        return refusal;
    }

    private void reduceTo40(long number, boolean onlyListed) {
        String childId = shard.a.child().childId();
        if (onlyListed) {
            shard.leader.sizeAtVenue(shard.order(number), shard.order(number).child(childId), 40_00);
            shard.commit();
        } else {
            shard.a.says(new VenueReport.Reduced(childId, shard.a.now(), 40_00));
        }
    }

    private void reportCancel(int child, long queryId) {
        long now = shard.a.now();
        shard.a.says(new VenueReport.Found(
                shard.a.orders.get(child).childId(),
                now,
                queryId,
                now,
                CANCELLED,
                0,
                List.of(),
                VenueReport.Trouble.NONE,
                VenueReport.Found.REQUESTED));
    }
}
