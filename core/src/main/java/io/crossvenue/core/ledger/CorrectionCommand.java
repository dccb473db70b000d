package io.crossvenue.core.ledger;

import io.crossvenue.core.correction.CorrectionCursor;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.order.Order;
import org.jspecify.annotations.Nullable;

/** The commands about children that have ended: settlements by hand, busts, late fills and strays. */
public sealed interface CorrectionCommand extends Command {
    /** A settlement that must be possible. Unless {@code route} is set, it also stops the order. */
    record SettleByHand(OrderEdit.Settle settle, boolean route) implements CorrectionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.lateNews().settleByHand(this, atMicros);
        }
    }

    /**
     * A report about a child whose order is final, or which an operator settled. It can add only corrections.
     *
     * @param archived the order, if it has left memory and has not been staged
     * @param through the archive's position when that was read
     * @param venue whose report it is, in case the order has trimmed the child; null in older logs
     * @param keepsWords false only in the entries of release 0.2.0, which replay through {@code MergeBySize}
     */
    record Correct(
            Command.Report report,
            @Nullable Order archived,
            long through,
            boolean keepsWords,
            @Nullable String venue) implements CorrectionCommand {
        public Correct(Command.Report report, @Nullable Order archived, long through, boolean keepsWords) {
            this(report, archived, through, keepsWords, null);
        }

        public Correct(Command.Report report, @Nullable Order archived, long through) {
            this(report, archived, through, true);
        }

        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.lateNews().correct(this, atMicros);
        }
    }

    /** An archived order with only its next fills and corrections, for a later {@link Correct}. */
    record StageOrder(Order slice) implements CorrectionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.lateNews().stage(slice);
        }
    }

    /** A venue with no finality did not find a {@link Stray} after its cancel, so that no longer counts as resting. */
    record StrayNotFound(String childId) implements CorrectionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.lateNews().notFound(childId);
        }
    }

    /** Nothing more is to be learned of a {@link Stray}. */
    record ForgetStray(String childId) implements CorrectionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.lateNews().follow(childId, null);
        }
    }

    /** The ledger has every correction that the venue lists up to this cursor. */
    record CorrectionsRead(String venue, CorrectionCursor cursor) implements CorrectionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.lateNews().read(venue, cursor);
        }
    }

    /** Quarantines a venue for a report that cannot be booked. Older logs also have it where newer ones have {@link Correct}. */
    record Contradicted(String venue, String childId, String how) implements CorrectionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.quarantine(venue, childId, how, atMicros);
        }
    }
}
