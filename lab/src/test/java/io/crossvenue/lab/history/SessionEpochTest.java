package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.ledger.FirstSentOrders;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An epoch gives a FIX request a final answer at once: its order, or that no copy from before that epoch will take effect. */
class SessionEpochTest {
    private final Routers routers = Routers.trading(1);
    private final Terms terms = buy(100).with(OrderOptions.NONE.withFix(
            new FixOrigin(1, routers.world.wallMicros() + 120_000_000, List.of(), null, 0, null)));
    private final SessionEpoch first = logOn("engine");

    @Test
    void anEpochOutlastsASnapshotAndARestartAndLetsALaterMessageIn() {
        SessionEpoch raised = first.raised();
        assertThat(routers.refusal(ruleOut(routers.follower(), raised, "a"))).isEqualTo(Kind.NEVER_ENTERED);
        for (int i = 0; i < 30; i++) {
            routers.trade("fills the log " + i, 1);
        }
        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.start();
        }
        routers.awaitReady();

        assertSuperseded(front -> submit(front, first, "a"));
        assertThat(routers.ask(front -> submit(front, raised, "a")).changed()).isTrue();
    }

    @Test
    void whatOneEngineIsToldKeepsOutTheTradersOtherSendersUnderANewLeaderToo() {
        OrderRef live = new OrderRef.ById(routers.rest("live").id());
        long sentMicros = routers.world.wallMicros();
        SessionEpoch backup = logOn("backup");
        assertThat(routers.refusal(ruleOut(routers.follower(), backup, "a"))).isEqualTo(Kind.NEVER_ENTERED);
        routers.leader().host.kill();
        routers.awaitReady();

        List<Function<Front, CompletableFuture<Front.Accepted>>> heldUp = List.of(
                front -> submit(front, first, "a"),
                front -> front.submit(key("a"), buy(100), front.now().decidedAt(sentMicros)));
        heldUp.forEach(call -> assertThat(routers.refusal(routers.send(call))).isEqualTo(Kind.OVERTAKEN));
        assertThat(routers.ask(front -> submit(front, first, "b")).changed()).isTrue();
        routers.runFor(100); // The first engine's rejection is final too, for what the backup had sent by then.
        assertThat(routers.ask(front -> submit(front, backup, "a")).changed()).isTrue();

        routers.refusal(ruleOut(routers.leader(), backup, "g"));
        assertThat(routers.refusal(routers.send(front -> front.amend(
                        Routers.ANN,
                        live,
                        new Amendment("g", 500_00, 0),
                        front.now().in(first)))))
                .isEqualTo(Kind.OVERTAKEN);
    }

    @Test
    void soDoesTheRejectionOfAnOrderOrAReplacement() {
        OrderRef live = new OrderRef.ById(routers.rest("live").id());
        SessionEpoch backup = logOn("backup");
        Amendment larger = new Amendment("g", 500_00, 0);
        List<Function<SessionEpoch, CompletableFuture<?>>> requests = List.of(
                engine -> routers.send(front -> submit(front, engine, "a")),
                engine -> routers.send(front ->
                        front.amend(Routers.ANN, live, larger, front.now().in(engine))));
        routers.ask(front -> front.change("ops", new DeskChange.SetLimits("", new Limits(50, 0, 0, 0, 0, 0))));
        requests.forEach(
                request -> assertThat(routers.refusal(request.apply(backup))).isEqualTo(Kind.NOT_ALLOWED));

        routers.ask(front -> front.change("ops", new DeskChange.SetLimits("", Limits.UNSET)));

        requests.forEach(
                request -> assertThat(routers.refusal(request.apply(first))).isEqualTo(Kind.OVERTAKEN));
        routers.runFor(100);
        assertThat(routers.ask(front -> submit(front, backup, "a")).changed()).isTrue();
    }

    @Test
    void anOrderThatEnteredIsFoundEvenInTheArchive() {
        String id = routers.ask(front -> submit(front, first, "a")).order().id();
        routers.runFor(5_000);

        assertThat(routers.result(ruleOut(routers.leader(), first, "a")).id()).isEqualTo(id);
    }

    @Test
    void aLeaderThatIsCutOffGivesNoFinalAnswerThoughItHasNothingToLog() {
        Routers.Node leader = routers.leader();
        routers.partition(leader);

        assertThat(routers.refusal(ruleOut(leader, first, "a"))).isEqualTo(Kind.UNAVAILABLE);
    }

    @Test
    void norDoesOneThatHasAnEpochToLog() {
        Routers.Node leader = routers.leader();
        routers.partition(leader);

        assertThat(routers.refusal(ruleOut(leader, first.raised(), "a"))).isIn(Kind.OUTCOME_UNKNOWN, Kind.UNAVAILABLE);
    }

    @Test
    void aLaterLogonKeepsTheEarlierOneOutWhenEveryClockHasGoneBack() {
        routers.nodes.forEach(node -> node.host.skewClock(100_000));
        routers.runFor(1_000);
        SessionEpoch early = logOn("engine");
        routers.nodes.forEach(node -> node.host.skewClock(0));
        routers.runFor(1_000);
        SessionEpoch late = logOn("engine");

        assertSuperseded(front -> submit(front, early, "a"));
        assertThat(routers.childrenAtVenue()).isZero();
        assertThat(routers.ask(front -> submit(front, late, "a")).changed()).isTrue();
    }

    @Test
    void anEpochKeepsOutEarlierReplacementsButNoCancelAndNoOtherEngine() {
        OrderRef order = new OrderRef.ById(routers.rest("a").id());
        SessionEpoch other = logOn("other");
        logOn("engine");
        Amendment larger = new Amendment("g", 500_00, 0);

        assertSuperseded(
                front -> front.amend(Routers.ANN, order, larger, front.now().in(first)));
        assertThat(routers.ask(front -> front.amend(
                                Routers.ANN, order, larger, front.now().in(other)))
                        .changed())
                .isTrue();
        assertThat(routers.result(ruleOut(routers.leader(), first, "g")).id())
                .as("so that the earlier logon's cancel finds its order")
                .isEqualTo(routers.order("a").id());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void aCancelsClOrdIdGoesToNoOrderAndNoReplacementOverFix(int millisLater) {
        OrderRef live = new OrderRef.ById(routers.rest("live").id());
        String old = routers.rest("old").id();
        routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ById(old), "c"));
        routers.runFor(millisLater);
        Amendment larger = new Amendment("c", 500_00, 0);

        assertThat(routers.refusal(routers.leader().send(front -> submit(front, first, "c"))))
                .isEqualTo(Kind.CONFLICT);
        assertThat(routers.refusal(routers.leader()
                        .send(front -> front.amend(
                                Routers.ANN, live, larger, front.now().in(first)))))
                .isEqualTo(Kind.CONFLICT);
        assertThat(routers.result(ruleOut(routers.follower(), first, "c")).id()).isEqualTo(old);
    }

    @Test
    void anUnknownNameMayMeanAnOpenOrderThatTheConnectionDidNotSend() {
        routers.rest("a");

        assertThat(routers.refusal(routers.follower()
                        .send(front -> front.ruleOut(first, key("g"), null, new FirstSentOrders(1, 9)))))
                .isEqualTo(Kind.CONFLICT);
    }

    @Test
    void aSaveTellsAConnectionOnceItsTraderHasAnotherSenderCompId() {
        FixSession.Id id = new FixSession.Id("ann", "engine");
        FixSession mine = routers.ask(front -> front.openSession(id, 1, true, front.now()))
                .was();
        assertThat(routers.ask(front -> front.saveSessions(List.of(mine))).notAlone())
                .isEmpty();

        logOn("other");

        assertThat(routers.ask(front -> front.saveSessions(List.of(mine))).notAlone())
                .containsExactly(mine.connection());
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
                        .was()
                        .connection())
                .isEqualTo(2);
    }

    @Test
    void questionsAboutUnknownOrdersHaveNoQuota() {
        List<CompletableFuture<Order>> asked = IntStream.range(0, 11_000)
                .mapToObj(n -> ruleOut(routers.leader(), first, "q" + n))
                .toList();

        assertThat(asked.stream().map(routers::refusal)).containsOnly(Kind.NEVER_ENTERED);
    }

    private SessionEpoch logOn(String senderCompId) {
        FixSession.Id id = new FixSession.Id("ann", senderCompId);
        return routers.ask(front -> front.openSession(id, 1, true, front.now())).epoch();
    }

    private void assertSuperseded(Function<Front, CompletableFuture<Front.Accepted>> call) {
        assertThatThrownBy(() -> routers.ask(call)).hasMessageContaining("another Logon has taken over");
    }

    private CompletableFuture<Front.Accepted> submit(Front front, SessionEpoch epoch, String id) {
        return front.submit(key(id), terms, front.now().in(epoch));
    }

    private CompletableFuture<Order> ruleOut(Routers.Node at, SessionEpoch epoch, String id) {
        return at.send(front -> front.ruleOut(epoch, key(id), terms, null));
    }
}
