package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Child;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** A call that was under way when its key was revoked changes nothing afterwards. */
class RevokedMidCallTest {
    private final Routers routers = Routers.trading(1);

    @BeforeEach
    void addOperators() {
        routers.ask(front -> front.change(
                "",
                new DeskChange.PutTraders(List.of(
                        new Trader("thief", Role.OPERATOR, List.of("a".repeat(64)), Limits.UNSET),
                        new Trader("boss", Role.OPERATOR, List.of("b".repeat(64)), Limits.UNSET)))));
    }

    @Test
    void aChangeRightBehindTheRevocationIsRefused() {
        var change = routers.send(
                front -> revoke(front).thenCombine(front.change("thief", traders(1)), (first, second) -> second));

        assertThat(routers.refused(change).detail()).contains("your keys");
        assertThat(routers.ask(Front::confirmDesk).trader("N0")).isNull();
    }

    @ParameterizedTest
    @IntRangeSource(from = 0, to = 3_000, step = 250)
    void aChangeInSlicesIsNotFinished(int revokedAfterMicros) {
        var change = routers.send(front -> front.change("thief", traders(10_000)));
        routers.world.runFor(Duration.ofNanos(1_000L * revokedAfterMicros));
        routers.ask(RevokedMidCallTest::revoke);

        assertThat(routers.refused(change).detail()).contains("your keys");
        assertThat(routers.ask(Front::confirmDesk).trader("N0")).isNull();
    }

    @Test
    void aSettlementThatWaitedForItsVenueIsRefused() {
        routers.play(
                new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ACK, 1).with(Fault.LOST_ANSWER, 1), 1_000.0));
        routers.ask(front -> front.submit(Routers.key("lost"), Routers.RESTING));
        routers.runFor(12_000);
        String child = routers.order("lost").children().get(0).id();

        var settled = routers.send(front -> front.settleByHand("thief", child, List.of(), "by phone", false));
        routers.ask(RevokedMidCallTest::revoke);

        assertThat(settled).isNotDone();
        assertThat(routers.refused(settled).detail()).contains("your keys");
        assertThat(routers.order("lost").children()).noneMatch(Child::settled);
    }

    private static CompletableFuture<Desk> revoke(Front front) {
        return front.change("boss", new DeskChange.RevokeKey("thief", ""));
    }

    private static DeskChange traders(int count) {
        return new DeskChange.PutTraders(IntStream.range(0, count)
                .mapToObj(n -> new Trader("N" + n, Role.TRADER, List.of(), Limits.UNSET))
                .toList());
    }
}
