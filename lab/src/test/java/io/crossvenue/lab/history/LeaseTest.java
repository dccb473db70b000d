package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.RESTING;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Timing;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bot with the shortest lease, on real routers. What rests at the venue is the judge. */
@Tag("slow")
class LeaseTest {
    private static final int TTL_MILLIS = Lease.TTL_MILLIS_MIN;
    private static final Lease LEASE = new Lease(new Lease.Id("ann", "bot"), TTL_MILLIS);
    private static final Terms LEASED = RESTING.with(OrderOptions.NONE.withLease("bot"));

    private Routers routers = Routers.trading(1);
    private int renewals;

    @Test
    void aDeadBotsOrdersGoWithinASecondOfTheLapseAndNoSooner() {
        routers.rest("by hand");
        quote();
        keepTrying(3_000);
        renew();

        routers.runFor(TTL_MILLIS - 50);
        assertThat(routers.liveAtVenue()).isEqualTo(2);
        routers.runFor(300);

        assertThat(routers.liveAtVenue()).isOne();
        assertThat(routers.order("quote"))
                .extracting(Order::status, Order::stop)
                .containsExactly(Status.CANCELLED, Stop.LEASE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRenewalThatWasHeldUpGivesADeadBotNoMoreTime(boolean arrivalIsKnown) {
        quote();
        renew();
        long sent = routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros()));
        routers.runFor(TTL_MILLIS - 100);

        CompletableFuture<?> unused = routers.send(front ->
                front.renewLease(LEASE, Timing.arrived(sent, arrivalIsKnown ? sent : front.clockMicros(), 1, 1)));
        routers.runFor(500);

        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aRouterThatIsCutFromTheLeaderKeepsALeaseThroughTheOthersButOnlyWhileItsBotLives() {
        quote();
        Routers.Node cut = routers.follower();
        routers.world.partition(cut.machine, routers.leader().machine);

        for (int passed = 0; passed < 4 * TTL_MILLIS; passed += TTL_MILLIS / 4) {
            routers.result(cut.send(front -> {
                front.renewLeaseElsewhere(LEASE, front.now());
                return CompletableFuture.completedFuture(true);
            }));
            routers.runFor(TTL_MILLIS / 4);
        }
        assertThat(routers.liveAtVenue()).isOne();

        routers.runFor(TTL_MILLIS + 500);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aRenewalThatWasHeldUpNeitherShortensALeaseNorBeginsOneThatHasLapsed() {
        quote();
        long sent = routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros()));
        Timing old = Timing.arrived(sent, sent, 1, 1);
        routers.runFor(600);
        renew();

        routers.ask(front -> front.renewLease(LEASE, old));
        routers.runFor(TTL_MILLIS - 100);
        assertThat(routers.liveAtVenue()).isOne();

        routers.runFor(500);
        assertThat(routers.refused(routers.send(front -> front.renewLease(LEASE, old)))
                        .code())
                .isEqualTo(RefusalCode.HELD_UP);
        assertThat(refusalOfSubmit("held up too")).isEqualTo(RefusalCode.NO_LEASE);
    }

    /** An API thread with long turns knows only that what it reads has come since the turn before. Its leader runs well. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 4_000})
    void aBusyRoutersVaguelyDatedRenewalsKeepALiveBotsOrdersAndNotADeadOnes(int turnMillis) {
        Lease lease = new Lease(LEASE.id(), 10_000);
        quote();
        renewOnNextRouter(lease);

        for (int passed = 0; passed < 3 * lease.ttlMillis(); passed += turnMillis) {
            CompletableFuture<?> answer = renewAfterLongTurn(lease, turnMillis);
            assertThat(routers.order("quote").stop()).isNull();
            assertThat(routers.refused(answer).code()).isEqualTo(RefusalCode.HELD_UP);
        }
        routers.runFor(lease.ttlMillis() - turnMillis - 100);
        assertThat(routers.liveAtVenue()).isOne();

        routers.runFor(600);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aVaguelyDatedRenewalNeitherBeginsALeaseNorChangesItsLength() {
        Lease longer = new Lease(LEASE.id(), 60_000);
        renewOnNextRouter(new Lease(new Lease.Id("ann", "keeps-the-clock-running"), 60_000));
        quote();
        renew();

        assertThat(routers.refused(renewAfterLongTurn(longer, 800)).code()).isEqualTo(RefusalCode.HELD_UP);
        routers.runFor(TTL_MILLIS);
        assertThat(routers.liveAtVenue()).isZero();

        assertThat(routers.refused(renewAfterLongTurn(longer, 800)).code()).isEqualTo(RefusalCode.HELD_UP);
        assertThat(refusalOfSubmit("late")).isEqualTo(RefusalCode.NO_LEASE);
    }

    @Test
    void anOrderNeedsALiveLeaseAndALapsedOneRevivesNothing() {
        assertThat(refusalOfSubmit("early")).isEqualTo(RefusalCode.NO_LEASE);
        quote();
        routers.runFor(2 * TTL_MILLIS);
        assertThat(refusalOfSubmit("late")).isEqualTo(RefusalCode.NO_LEASE);

        renew();
        routers.ask(front -> front.submit(key("afresh"), LEASED));
        keepTrying(2_000);

        assertThat(routers.ask(front -> front.submit(key("quote"), LEASED))
                        .order()
                        .stop())
                .isEqualTo(Stop.LEASE);
        assertThat(routers.order("afresh").isFinal()).isFalse();
        assertThat(routers.liveAtVenue()).isOne();
    }

    @Test
    void aLeadersDeathCancelsNothingOfABotThatKeepsTryingAndAllOfOneThatThenDies() {
        quote();

        routers.leader().host.kill();
        keepTrying(5_000);
        assertThat(routers.order("quote").stop()).isNull();

        routers.runFor(TTL_MILLIS + 300);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aBotThatDiesWithTheLeaderLosesItsOrdersUnderTheNext() {
        quote();

        routers.leader().host.kill();
        routers.leader();
        routers.runFor(TTL_MILLIS + 1_000);

        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aLongTimeWithNoLeaderCancelsNothing() {
        quote();

        routers.nodes.forEach(routers::partition);
        keepTrying(10_000);
        routers.world.healAll();
        keepTrying(5_000);

        assertThat(routers.order("quote").stop()).isNull();
        assertThat(routers.liveAtVenue()).isOne();
    }

    /** With no other replica to take over, it leads on when it wakes, and its timers come before the renewals that waited. */
    @ParameterizedTest
    @ValueSource(ints = {900, 1_500, 10_000})
    void aStallOfEveryRouterCancelsNothing(int millis) {
        quote();
        renew();
        routers.runFor(300);

        routers.stallAll(millis);
        routers.runFor(200);
        keepTrying(5_000);

        assertThat(routers.order("quote").stop()).isNull();
    }

    /** As on a host that is short of CPU. Each row is the lease, how long the routers stall, and how long they then run. */
    @ParameterizedTest
    @CsvSource({"2000, 400, 50", "3000, 650, 100", "20000, 450, 50"})
    void routersThatKeepStallingKeepALiveBotsOrdersAndCancelADeadOnesWithinASecond(
            int ttlMillis, int stallMillis, int runMillis) {
        Lease lease = new Lease(LEASE.id(), ttlMillis);
        int turnMillis = stallMillis + runMillis;
        quote();
        for (int passed = 0; passed < 3 * ttlMillis; passed += turnMillis) {
            if (passed % (ttlMillis / 4) < turnMillis) {
                renewOnNextRouter(lease);
            }
            routers.runFor(runMillis);
            routers.stallAll(stallMillis);
        }

        renewOnNextRouter(lease);
        int silentMillis = runMillis;
        routers.runFor(runMillis);
        while (routers.liveAtVenue() > 0 && silentMillis < 10 * ttlMillis) {
            routers.stallAll(stallMillis);
            routers.runFor(runMillis);
            silentMillis += turnMillis;
        }

        assertThat(silentMillis).isBetween(ttlMillis, ttlMillis + 1_000);
    }

    @Test
    void aStallNearALongLeasesEndLeavesTimeToReadItsRenewal() {
        Lease lease = new Lease(LEASE.id(), 20_000);
        quote();
        renewOnNextRouter(lease);
        routers.runFor(19_500);

        routers.stallAll(900);
        routers.runFor(100);
        renewOnNextRouter(lease);
        routers.runFor(5_000);

        assertThat(routers.order("quote").stop()).isNull();
    }

    @Test
    void aShardThatIsDownDoesNotKeepABotFromRenewingOnTheOthers() {
        routers = Routers.spread(1, 2, 5);
        quote();
        routers.majorityOnlyOf(1 - OrderIds.shardOfContract("C0", 2)).forEach(node -> node.host.kill());

        // This bot waits for each answer before it sends the next renewal.
        for (int n = 0; n < 12; n++) {
            assertThat(routers.refusal(routers.send(front -> front.renewLease(LEASE, front.now()))))
                    .isEqualTo(Refusal.Kind.OUTCOME_UNKNOWN);
            routers.runFor(TTL_MILLIS / 3);
        }
        assertThat(routers.liveAtVenue()).isOne();

        routers.runFor(TTL_MILLIS + 300);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void whileNoKeyCanBeConfirmedABotThatKeepsTryingKeepsItsOrdersAndADeadOneLosesThem(int shardThatIsDown) {
        routers = Routers.spread(1, 2, 6);
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        String contract = OrderIds.shardOfContract("C0", 2) != shardThatIsDown ? "C0" : Routers.onAnotherShard(2);
        renew();
        routers.ask(front -> front.submit(new OrderKey("ann", contract, "quote"), LEASED));
        keepTrying(3_000);
        assertThat(routers.liveAtVenue()).isOne();

        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(300);
        routers.nodes.get(3 * shardThatIsDown + 2).machine.powerOff();
        keepTrying(20_000);
        assertThat(routers.liveAtVenue()).isOne();

        Lease longer = new Lease(LEASE.id(), 60_000);
        Routers.Node up = routers.nodes.get(3 * (1 - shardThatIsDown));
        assertThat(routers.refusal(up.send(front -> front.renewLease(longer, front.now()))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
        routers.runFor(TTL_MILLIS + 300);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void renewalsAddNothingToTheLogAndChangesOfLengthLittle() {
        keepTrying(3_000); // The shard logs its markets and listings in its first seconds.
        long before = routers.leader().status().appliedIndex();
        for (int n = 0; n < 500; n++) {
            renew();
        }
        assertThat(routers.leader().status().appliedIndex()).isEqualTo(before);

        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int n = 1; n <= 500; n++) {
            Lease longer = new Lease(LEASE.id(), TTL_MILLIS + n);
            answers.add(routers.send(front -> front.renewLease(longer, front.now())));
        }
        assertThat(routers.refused(answers.get(499)).code()).isEqualTo(RefusalCode.TOO_FAST);
    }

    @Test
    void aHeldRenewalUndoesNoLaterLengthUnderANewLeader() {
        renew();
        long sent = routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros()));
        Lease longer = new Lease(LEASE.id(), 3_600_000);
        routers.runFor(200);
        renew();
        routers.leader().host.kill();
        routers.awaitReady();

        assertThat(routers.refused(routers.send(front -> front.renewLease(
                                longer, Timing.arrived(sent, sent, 1, 1).ageless())))
                        .detail())
                .contains("another renewal of this lease");
        routers.runFor(100);
        routers.ask(front -> front.renewLease(longer, front.now()));
    }

    @Test
    void aFixConnectionThatWasTakenOverRenewsNothing() {
        FixSession.Id engine = new FixSession.Id(LEASE.id().trader(), LEASE.id().name());
        SessionEpoch old = routers.ask(front -> front.openSession(engine, 1, true, front.now()))
                .epoch();
        SessionEpoch next = routers.ask(front -> front.openSession(engine, 2, true, front.now()))
                .epoch();
        routers.refusal(routers.send(front -> front.ruleOut(next.raised(), key("none"), null, null)));
        routers.ask(front -> front.renewLease(LEASE, front.now().in(next)));

        Lease longer = new Lease(LEASE.id(), 3_600_000);
        assertThat(routers.refused(routers.send(
                                front -> front.renewLease(longer, front.now().in(old))))
                        .code())
                .isEqualTo(RefusalCode.SUPERSEDED);
    }

    /** A halt keeps the quote from resting, and ends during the outage. */
    @ParameterizedTest
    @CsvSource({"5000, 30000, false", "60000, 90000, false", "60000, 1000, true"})
    void afterAnOutageThatOutlastsALeaseItsOrdersWaitForARenewal(int ttlMillis, int outageMillis, boolean goesOn) {
        Lease lease = new Lease(LEASE.id(), ttlMillis);
        routers.ask(front -> front.renewLease(lease, front.now()));
        routers.play(new VenueEvent.Halt((2 * ttlMillis + outageMillis / 2) / 1_000.0));
        routers.runFor(100);
        routers.ask(front -> front.submit(key("quote"), LEASED));
        for (int n = 0; n < 8; n++) {
            routers.runFor(ttlMillis / 4);
            renewOnNextRouter(lease);
        }
        routers.nodes.forEach(node -> node.host.kill());
        routers.runFor(outageMillis);
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        if (outageMillis >= 30_000) {
            routers.reopen();
        }

        routers.runFor(2_500);
        assertThat(routers.order("quote").hold()).isEqualTo(goesOn ? null : Hold.AWAITS_RENEWAL);
        Routers.Node first = routers.leader();
        first.host.kill();
        routers.leader();
        first.start();
        routers.runFor(2_500);
        assertThat(routers.childrenAtVenue()).isEqualTo(goesOn ? 1 : 0);

        routers.leader().host.kill();
        routers.result(routers.leader().send(front -> front.renewLease(lease, front.now())));
        routers.runFor(2_000);
        assertThat(routers.liveAtVenue()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"30000, 5000", "3000, 2000"})
    void leadersThatKeepChangingKeepALiveBotsOrdersAndNotADeadOnes(int ttlMillis, int termMillis) {
        Lease lease = new Lease(LEASE.id(), ttlMillis);
        quote();
        routers.ask(front -> front.renewLease(lease, front.now()));
        for (int passed = 0; passed < 3 * ttlMillis; passed += termMillis) {
            replaceLeader();
            routers.runFor(termMillis / 2);
            routers.result(routers.leader().send(front -> front.renewLease(lease, front.now())));
            routers.runFor(termMillis / 2);
        }
        for (int silent = termMillis / 2; silent < 2 * ttlMillis; silent += termMillis) {
            if (silent < ttlMillis) {
                assertThat(routers.liveAtVenue()).isOne();
            }
            replaceLeader();
            routers.runFor(termMillis);
        }

        assertThat(routers.order("quote").stop()).isEqualTo(Stop.LEASE);
    }

    @Test
    void neitherFurtherLeadersNorALateSubmitPassForARenewal() {
        routers.ask(front -> front.renewLease(new Lease(LEASE.id(), 20_000), front.now()));
        routers.play(new VenueEvent.Halt(22.0));
        routers.runFor(100);
        routers.ask(front -> front.submit(key("quote"), LEASED));
        routers.nodes.forEach(node -> node.host.kill());
        routers.runFor(30_000);
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();

        for (int leaders = 0; leaders < 3; leaders++) {
            routers.runFor(4_000);
            // Its final refusal moves the log's clock.
            assertThat(routers.refusal(routers.send(front -> front.submit(
                            key("late"), RESTING.with(OrderOptions.NONE.withEnterByMicros(front.clockMicros() - 1))))))
                    .isEqualTo(Refusal.Kind.NEVER_ENTERED);
            replaceLeader();
        }

        assertThat(routers.order("quote").stop()).isNull();
        assertThat(routers.childrenAtVenue()).isZero();
    }

    private void replaceLeader() {
        Routers.Node last = routers.leader();
        last.host.kill();
        routers.leader();
        last.start();
    }

    private void quote() {
        renew();
        routers.ask(front -> front.submit(key("quote"), LEASED));
        keepTrying(500);
        assertThat(routers.liveAtVenue()).isPositive();
    }

    private void renew() {
        routers.ask(front -> front.renewLease(LEASE, front.now()));
    }

    /** Each renewal goes to the next router, whether or not that one lives, and whatever became of the last. */
    private void keepTrying(int millis) {
        for (int passed = 0; passed < millis; passed += TTL_MILLIS / 4) {
            renewOnNextRouter(LEASE);
            routers.runFor(TTL_MILLIS / 4);
        }
    }

    private void renewOnNextRouter(Lease lease) {
        CompletableFuture<?> unused = routers.nodes
                .get(renewals++ % routers.nodes.size())
                .send(front -> front.renewLease(lease, front.now()));
    }

    private CompletableFuture<?> renewAfterLongTurn(Lease lease, int turnMillis) {
        long began = routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros()));
        routers.runFor(turnMillis);
        long ended = routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros()));
        Timing vague = Timing.arrived(began, ended, 1, ++renewals).ageless();
        return routers.send(front -> front.renewLease(lease, vague));
    }

    private RefusalCode refusalOfSubmit(String id) {
        return routers.refused(routers.send(front -> front.submit(key(id), LEASED)))
                .code();
    }
}
