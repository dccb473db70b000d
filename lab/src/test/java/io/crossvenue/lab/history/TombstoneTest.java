package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.ledger.Tombstones;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.RefusedNames;
import io.crossvenue.router.call.Timing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tombstone gives a FIX order a final answer before it is stale: its order, or that no copy will enter. */
class TombstoneTest {
    private final Routers routers = Routers.trading(1);
    private final Terms terms = sentNow();

    @Test
    void aTombstoneOutlastsASnapshotAndARestartAndLetsALaterMessageIn() {
        assertThat(routers.refusal(setTombstone(routers.follower(), "a", terms)))
                .isEqualTo(Kind.NEVER_ENTERED);
        for (int i = 0; i < 30; i++) {
            routers.trade("fills the log " + i, 1);
        }
        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.start();
        }
        routers.awaitReady();

        assertThat(lateCopy()).isEqualTo(Kind.NEVER_ENTERED);
        Terms later = sentNow();
        assertThat(routers.ask(front -> front.submit(key("a"), later)).changed())
                .isTrue();
    }

    @Test
    void soDoesTheNameOfARefusedReplacement() {
        RefusedNames.Name name = new RefusedNames.Name(key("refused"), new OrderRef.ByKey(key("a")));
        routers.ask(front -> front.saveRefusedNames(List.of(name)));
        for (int i = 0; i < 30; i++) {
            routers.trade("fills the log " + i, 1);
        }
        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.start();
        }
        routers.awaitReady();

        RefusedNames.Name found = routers.result(routers.follower().send(front -> front.refusedName(key("refused"))));
        assertThat(found).isEqualTo(name);
        assertThat(routers.refusal(routers.follower().send(front -> front.refusedName(key("other")))))
                .isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void anOrderThatEnteredIsFoundEvenInTheArchive() {
        String id = routers.ask(front -> front.submit(key("a"), terms)).order().id();
        routers.runFor(5_000);

        assertThat(routers.result(setTombstone(routers.leader(), "a", terms)).id())
                .isEqualTo(id);
    }

    @Test
    void aLeaderThatIsCutOffGivesNoFinalAnswer() {
        Routers.Node leader = routers.leader();
        routers.partition(leader);

        assertThat(routers.refusal(setTombstone(leader, "a", terms))).isEqualTo(Kind.OUTCOME_UNKNOWN);
    }

    @Test
    void aTombstoneThatHasMadeWayStillHoldsWhenEveryClockGoesBack() {
        routers.refusal(setTombstone(routers.leader(), "a", terms));
        routers.nodes.forEach(node -> node.host.skewClock(200_000));
        routers.runFor(1_000);
        routers.refusal(setTombstone(routers.leader(), "b", staleIn(320_000)));
        routers.nodes.forEach(node -> node.host.skewClock(0));
        routers.runFor(1_000);

        assertThat(lateCopy()).isEqualTo(Kind.NEVER_ENTERED);
        assertThat(routers.childrenAtVenue()).isZero();
    }

    @Test
    void aTombstoneKeepsOutTheCopiesOfAReplacementAndLetsALaterOneIn() {
        OrderRef order = new OrderRef.ById(routers.rest("a").id());
        Amendment larger = new Amendment("g", 500_00, 0);
        Timing copy = sentOverFix();
        assertThat(routers.refusal(
                        routers.follower().send(front -> front.setTombstone(key("g"), null, copy.lapsesMicros()))))
                .isEqualTo(Kind.NEVER_ENTERED);

        assertThat(routers.refusal(routers.leader().send(front -> front.amend(Routers.ANN, order, larger, copy))))
                .isEqualTo(Kind.OVERTAKEN);
        Timing later = sentOverFix();
        assertThat(routers.ask(front -> front.amend(Routers.ANN, order, larger, later))
                        .changed())
                .isTrue();
    }

    @Test
    void aLogonThatWasHeldUpTakesNoSession() {
        FixSession.Id id = new FixSession.Id("ann", "engine");
        long nowMicros = routers.world.wallMicros();
        Timing held = Timing.arrived(nowMicros, nowMicros, 1, 1);
        routers.runFor(4_000);
        routers.ask(front -> front.openSession(id, 2, false, front.now()));

        assertThat(routers.refusal(routers.leader().send(front -> front.openSession(id, 1, false, held))))
                .isEqualTo(Kind.UNAVAILABLE);
        assertThat(routers.ask(front -> front.openSession(id, 3, false, front.now()))
                        .connection())
                .isEqualTo(2);
    }

    @Test
    void oneTradersQuestionsLeaveRoomForOthers() {
        long staleAtMicros = terms.options().deadlineMicros();
        List<CompletableFuture<Order>> asked = IntStream.rangeClosed(0, Tombstones.SHARE_MAX)
                .mapToObj(n ->
                        routers.leader().<Order>send(front -> front.setTombstone(key("q" + n), null, staleAtMicros)))
                .toList();

        assertThat(asked.stream().map(routers::refusal))
                .containsOnly(Kind.NEVER_ENTERED, Kind.UNAVAILABLE)
                .containsOnlyOnce(Kind.UNAVAILABLE);
        assertThat(routers.refusal(setTombstone(routers.leader(), "a", terms))).isEqualTo(Kind.NEVER_ENTERED);
        routers.runFor(181_000);
        long later = sentOverFix().lapsesMicros();
        assertThat(routers.refusal(routers.leader().send(front -> front.setTombstone(key("again"), null, later))))
                .isEqualTo(Kind.NEVER_ENTERED);
    }

    private Timing sentOverFix() {
        long nowMicros = routers.world.wallMicros();
        return new Timing(ChangeDate.at(nowMicros), nowMicros + 120_000_000, true, 0, nowMicros + 120_000_000);
    }

    private Kind lateCopy() {
        return routers.refusal(routers.leader().send(front -> front.submit(key("a"), terms)));
    }

    private Terms sentNow() {
        return staleIn(120_000);
    }

    private Terms staleIn(long millis) {
        long staleAtMicros = routers.world.wallMicros() + 1_000 * millis;
        return buy(100).with(OrderOptions.NONE.withFix(new FixOrigin(1, staleAtMicros, List.of())));
    }

    private static CompletableFuture<Order> setTombstone(Routers.Node at, String id, Terms terms) {
        return at.send(
                front -> front.setTombstone(key(id), terms, terms.options().deadlineMicros()));
    }
}
