package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.position.PositionResult;
import org.jspecify.annotations.Nullable;

/**
 * What a command did to the ledger that a leader keeps ahead of its log. The committed ledger goes through the same states, so
 * it can {@link Ledger#adopt(CommandResult, CommandResult) adopt} this in place of the command.
 *
 * <p>A result holds one version of one order, and what that did to its position. A command that did more has none. If one of the
 * {@link #canHold usual commands} is given another effect, add it here or {@link #spoil} the result. The simulator fails otherwise.
 */
public final class CommandResult {
    /** The command must be applied. */
    public static final CommandResult NONE = new CommandResult(0);

    /** As it was when the command's check for a repeat was judged. */
    final long evictedThrough;

    @Nullable
    Order order;

    /** The order's stored form, if it is final. */
    byte @Nullable [] packed;

    @Nullable
    PositionResult position;

    long lastNumber;

    /** Whether the order has a new child. */
    boolean accepted;

    private boolean spoiled;

    CommandResult(long evictedThrough) {
        this.evictedThrough = evictedThrough;
    }

    /** These are nearly all of a busy shard's commands. */
    static boolean canHold(Command command) {
        return command instanceof Command.Submit
                || command instanceof Command.Route
                || command instanceof Command.Report
                || command instanceof OrderEdit.StopOrder;
    }

    void put(Order version, byte @Nullable [] stored, @Nullable PositionResult booked) {
        spoiled |= order != null || booked == null;
        order = version;
        packed = stored;
        position = booked;
    }

    /** The command has done something that this cannot hold. */
    void spoil() {
        spoiled = true;
    }

    /** Itself, or {@link #NONE} if it does not hold all that the command did. */
    CommandResult finish(long lastNumberAfter) {
        lastNumber = lastNumberAfter;
        return spoiled || order == null ? NONE : this;
    }
}
