package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ledger.AppliedEntry;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.router.Codec;
import io.crossvenue.router.shard.replica.AdoptionCheck;
import io.crossvenue.virtual.Halt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A simulated leader whose adopted results lack something stops, before it sends a child. */
class SecondLedgerTest {
    private final Routers routers = Routers.trading(1);
    private final List<Halt> halts = new ArrayList<>();

    @Test
    void aChangeToTheStateThatAResultLacksIsFound() {
        // As if a submit had begun to move the log's clock, and nobody had added that to its result.
        submitWith(check -> (bytes, applied) -> {
            CommandBatch entry = Codec.decode(bytes, CommandBatch.class);
            List<Command> commands = new ArrayList<>(entry.commands());
            if (commands.stream().anyMatch(Command.Submit.class::isInstance)) {
                commands.add(new ShardCommand.AdvanceClock(entry.atMicros()));
            }
            check.committed(Codec.encode(new CommandBatch(entry.atMicros(), commands)), applied);
        });

        assertThat(halts.get(0).cause()).hasMessageContaining("differ in state.clockMicros");
        routers.runFor(1_000);
        assertThat(routers.order("first").children().get(0).state()).isEqualTo(ChildState.LOST);
    }

    @Test
    void aChildThatTheListenerIsNotToldOfIsFound() {
        submitWith(check -> (bytes, told) -> check.committed(
                bytes,
                new AppliedEntry(
                        told.atMicros(),
                        told.changed(),
                        List.of(),
                        told.finished(),
                        told.ended(),
                        told.rulesChanged())));

        assertThat(halts.get(0).cause()).hasMessageContaining("differ in what it told.accepted");
    }

    private void submitWith(UnaryOperator<AdoptionCheck> omission) {
        routers.aroundAdoptionCheck = omission;
        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.world.onHalt(halts::add);

        var unused = routers.send(front -> front.submit(Routers.key("first"), Routers.RESTING));
        routers.await(() -> !halts.isEmpty());
    }
}
