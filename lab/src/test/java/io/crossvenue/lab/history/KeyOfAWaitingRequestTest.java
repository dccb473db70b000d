package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A router that is behind takes a revoked key. Its request then waits, and the router hears of the revocation meanwhile. */
class KeyOfAWaitingRequestTest {
    private static final Trader THIEF = new Trader("thief", Role.OPERATOR, List.of("a".repeat(64)), Limits.UNSET);
    private static final Trader BOSS = new Trader("boss", Role.OPERATOR, List.of("b".repeat(64)), Limits.UNSET);
    private static final OrderKey KEY = new OrderKey(THIEF.name(), "NEW", "late");
    private static final OrderRef ORDER = new OrderRef.ByKey(KEY);

    /** Each waits for the listing of its contract, for the shards' health, or for shard 0's answer. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Request {
        SUBMIT(front -> front.submit(KEY, Routers.RESTING)),
        CLOSE(front ->
                front.closeFor(THIEF.name(), new OrderKey(ANN.name(), "NEW", "close"), Routers.RESTING, Timing.NONE)),
        AMEND(front -> front.amend(THIEF, ORDER, new Amendment("a", 0, 3_900))),
        CANCEL(front -> front.cancel(THIEF, ORDER)),
        CANCEL_BY_ID(front -> front.cancelOrBar(KEY)),
        CANCEL_ALL(front -> front.cancelAll(new OrderSelection(THIEF.name(), "NEW", null, "", ""), front.now())),
        RULE_OUT(front -> front.ruleOut(Routers.EPOCH, KEY, null, null)),
        READ(front -> front.order(THIEF, ORDER)),
        WAIVE(front -> front.waive(THIEF.name(), "alder", IntactStarts.NONE, Timing.NONE)),
        KILL(front -> front.change(THIEF.name(), new DeskChange.SetKill(Kill.DESK, true)));

        final Function<Front, CompletableFuture<?>> call;

        Request(Function<Front, CompletableFuture<?>> call) {
            this.call = call;
        }
    }

    @ParameterizedTest
    @EnumSource
    void itIsRefusedAndChangesNothing(Request request) {
        Routers routers = Routers.spread(1, 2, 7);
        routers.ask(front -> front.change("", new DeskChange.PutTraders(List.of(THIEF, BOSS))));
        routers.runFor(1_000);
        Routers.Node behind = routers.nodes.get(6);
        routers.others(behind).forEach(other -> routers.world.cut(other.machine, behind.machine));
        routers.ask(front -> front.change(BOSS.name(), new DeskChange.RevokeKey(THIEF.name(), "")));
        routers.ask(front ->
                front.change(BOSS.name(), new DeskChange.PutContracts(List.of(new Contract("NEW", "", List.of())))));

        CompletableFuture<?> answer = behind.send(front -> {
            assertThat(front.desk().trader(THIEF.name())).isEqualTo(THIEF);
            return request.call.apply(front).thenApply(done -> true);
        });
        routers.runFor(10);
        routers.world.healAll();

        Refusal refusal = routers.refused(answer);
        assertThat(refusal.kind()).isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(refusal.detail()).contains("your keys");
        routers.runFor(1_000);
        assertThat(routers.ask(Front::confirmDesk).kills()).isEmpty();
    }
}
