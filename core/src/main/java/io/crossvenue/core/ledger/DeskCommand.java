package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Revision;

/** The commands that change a shard's copy of the desk, and carry out its kill switches. */
public sealed interface DeskCommand extends Command {
    /** A change to the desk. */
    record Revise(Revision revision) implements DeskCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.revisions().revise(revision, atMicros);
        }
    }

    /** A kill or a revocation that cannot wait for shard 0. */
    record TakeStop(DeskStop stop) implements DeskCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.revisions().take(stop, atMicros);
        }
    }

    /** One slice for a later {@link Revise} or {@link AdoptDesk}. */
    record StageDesk(long token, int index, DeskChange slice) implements DeskCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.revisions().stage(this);
        }
    }

    /** Replaces the desk with the whole one that has been staged. */
    record AdoptDesk(long token, int slices) implements DeskCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.revisions().adopt(this, atMicros);
        }
    }

    /** From here on a kill switch only starts one of the {@link KillSweeps}, and so does a loss of history if it says so. */
    record SliceKills(boolean losses) implements DeskCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.sweeper().slice(this);
        }
    }

    /** The next of the {@link KillSweeps} stops at most this many orders. */
    record SweepKills(int orders) implements DeskCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.sweeper().sweep(orders, atMicros);
        }
    }
}
