package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Runs every request of the FIX port against a revocation in mid-call, and against a stop. */
class AuditedMessageTest {
    private final Bench bench = new Bench();
    private final List<AuditEntry> trail = new ArrayList<>();
    private RawTrader engine;
    private List<Order> before;

    enum Message {
        NEW_ORDER(ApplicationRequest.NewOrder.class, true, "D", "11=b|" + BUY_100),
        CANCEL(ApplicationRequest.Cancel.class, true, "F", "11=b|41=a|55=RAIN|54=1"),
        REPLACE(ApplicationRequest.Replace.class, true, "G", "11=b|41=a|" + BUY_100.replace("38=100", "38=50")),
        CANCEL_ALL(ApplicationRequest.CancelAll.class, true, "q", "11=b|530=7"),
        STATUS(ApplicationRequest.Status.class, false, "H", "11=a|55=RAIN|54=1"),
        MASS_STATUS(ApplicationRequest.MassStatus.class, false, "AF", "584=b|585=7"),
        TRADES(ApplicationRequest.Trades.class, false, "AD", "568=b|569=0"),
        POSITIONS(ApplicationRequest.PositionList.class, false, "AN", "710=b|724=1"),
        CONTRACT(ApplicationRequest.ContractStatus.class, false, "e", "324=b|55=RAIN"),
        OTHER(ApplicationRequest.Other.class, false, "R", "131=b");

        final Class<?> request;
        final boolean writes;
        final String type;
        final String fields;

        Message(Class<?> request, boolean writes, String type, String fields) {
            this.request = request;
            this.writes = writes;
            this.type = type;
            this.fields = fields;
        }
    }

    @BeforeEach
    void restAnOrder() {
        bench.logOn("alice", "other", "").send("D", "11=a|" + BUY_100);
        bench.pass(1);
        engine = bench.logOn("alice");
        before = bench.cluster.all();
        bench.trail = trail::add;
    }

    @Test
    void everyKindOfRequestIsCovered() {
        assertThat(Stream.of(Message.values()).<Class<?>>map(message -> message.request))
                .containsExactlyInAnyOrderElementsOf(
                        kinds(ApplicationRequest.class).toList());
    }

    @ParameterizedTest
    @EnumSource
    void aRequestThatChangedSomethingIsInTheTrailThoughAStopCameBeforeItsAnswer(Message message) {
        bench.cluster.answers.shut();
        bench.cluster.stream.shut();
        send(message);
        while (message.writes && bench.cluster.all().equals(before)) {
            assertThat(bench.cluster.answers.passOne()).isTrue();
            bench.settle();
        }

        bench.acceptor.close();
        bench.cluster.answers.open();
        bench.pass(5);

        assertThat(bench.cluster.all().equals(before)).isNotEqualTo(message.writes);
        assertThat(trail)
                .allMatch(AuditEntry::knowsKey)
                .map(AuditEntry::event)
                .isEqualTo(message.writes ? List.of("fix-request") : List.of());
    }

    @CartesianTest
    void aRequestThatWaitsForALeaderChangesNothingOnceItsKeyIsRevoked(
            @CartesianTest.Enum Message message, @CartesianTest.Values(booleans = {false, true}) boolean hangsUp) {
        bench.failNext(1_000, Refusal.Kind.OUTCOME_UNKNOWN, false);
        send(message);
        if (hangsUp) {
            engine.hangUp();
        }

        bench.cluster.revise(new DeskChange.RevokeKey("alice", ""));
        bench.cluster.failures.clear();
        bench.pass(10);

        assertThat(engine.closed).isTrue();
        assertThat(bench.cluster.all()).isEqualTo(before);
    }

    private void send(Message message) {
        engine.send(message.type, message.fields + "|60=" + engine.time(0));
    }

    private static Stream<Class<?>> kinds(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(AuditedMessageTest::kinds)
                : Stream.of(type);
    }
}
