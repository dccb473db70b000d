package io.crossvenue.router.shard.leader;

import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** An entry that this leader has proposed, with what each of its commands did to the ledger that is ahead of the log. */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes the bytes.
public record OwnEntry(byte[] bytes, CommandBatch batch, List<CommandResult> results) {
    /** Takes the results of the slice's commands from the head of the queue. */
    static OwnEntry of(EntrySlices.Slice slice, Queue<CommandResult> proposed) {
        int count = slice.batch().commands().size();
        List<CommandResult> results = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            results.add(proposed.remove());
        }
        return new OwnEntry(slice.bytes(), slice.batch(), results);
    }

    /** {@link CommandResult#NONE} past the last command. */
    public CommandResult result(int place) {
        return place < results.size() ? results.get(place) : CommandResult.NONE;
    }
}
