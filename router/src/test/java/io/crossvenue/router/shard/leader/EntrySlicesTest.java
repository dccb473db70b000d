package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.Codec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntrySlicesTest {
    @Test
    void aLongBatchIsCutOnlyBetweenParents() {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 10_00, 5_000, TimeInForce.IOC, 0);
        Intent intent = new Intent(new Listing("A", "C0", Outcome.YES), 5_000, 1_00, false, 0);
        List<Command> commands = new ArrayList<>();
        for (int n = 1; n <= 3_000; n++) {
            commands.add(new Command.Submit(
                    new OrderKey("ann", "C0", "o" + n), terms, new Command.Checked(0, Holding.NONE), Arrival.UNSEEN));
            commands.addAll(Collections.nCopies(n % 7, new Command.Route(n, intent)));
        }

        assertThat(slices(commands))
                .allMatch(slice -> slice.commands().size() <= EntrySlices.COMMANDS_MAX)
                .allMatch(slice -> slice.commands().get(0) instanceof Command.Submit);
    }

    @Test
    void aFewLargeCommandsAreCutByTheirBytes() {
        assertThat(slices(
                        Collections.nCopies(40, new CorrectionCommand.Contradicted("A", "K1-1", "x".repeat(500_000)))))
                .allMatch(slice -> Codec.encode(slice).length <= EntrySlices.BYTES_MAX);
    }

    private static List<CommandBatch> slices(List<Command> commands) {
        List<EntrySlices.Slice> encoded = EntrySlices.encode(new CommandBatch(7, commands));
        List<CommandBatch> slices = encoded.stream()
                .map(slice -> Codec.decode(slice.bytes(), CommandBatch.class))
                .toList();
        assertThat(encoded.stream().map(EntrySlices.Slice::batch)).isEqualTo(slices);
        assertThat(slices).allMatch(slice -> slice.atMicros() == 7);
        assertThat(slices.stream().flatMap(slice -> slice.commands().stream())).isEqualTo(commands);
        return slices;
    }
}
