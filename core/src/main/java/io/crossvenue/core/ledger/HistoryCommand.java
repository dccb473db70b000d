package io.crossvenue.core.ledger;

import io.crossvenue.core.history.DoubtedCancel;
import io.crossvenue.core.history.HistoryIntegrity;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.history.OutageState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that a ledger hands to its {@link HistoryIntegrity}, which notices and contains a loss of the log. */
public sealed interface HistoryCommand extends Command {
    /** A child is to be cancelled although its order goes on. The cancel leaves once this has committed. */
    record CancelChild(long order, String childId) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().cancel(ledger.orders().byNumber(order), childId);
        }
    }

    /** The venues' lists are checked from this time on, and the cancels of later orders are all logged. */
    record BeginChecks(long sinceMicros) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().begin(sinceMicros);
        }
    }

    /**
     * A start with no witness. Open orders send nothing until these venues have listed their children.
     *
     * @param closed nor until {@link Reopened}; false in older logs
     * @param copied the leader's data folder is a copy
     * @param earlierDoubtMicros orders through this time may already have been lost unnamed; 0 in older logs
     * @param warning replication's word on what is missing, which is the same in every warning of one start; null in older logs
     */
    record Restarted(
            long serial,
            long lastEntryMicros,
            List<String> venues,
            boolean closed,
            boolean copied,
            long earlierDoubtMicros,
            @Nullable String warning)
            implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity()
                    .restarted(serial, lastEntryMicros, venues, closed, copied, earlierDoubtMicros, warning, atMicros);
        }
    }

    /** The wait after a start also covers the venues that have joined the shard's desk since. */
    record AwaitNewVenues() implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().awaitNewVenues();
        }
    }

    /** The wait for the other shards and for venues that are away is over. */
    record Reopened() implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().reopened();
        }
    }

    /** An operator lets orders go on without this venue's list, and may state that the start lost no order. */
    record Waive(String venue, String by, boolean nothingRestored) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().waive(venue, by, nothingRestored, atMicros);
        }
    }

    /** The venue has listed every child that it had by this time on its clock, and they have been looked for. */
    record Listed(String venue, long throughMicros) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().listed(venue, throughMicros);
        }
    }

    /** As {@link Listed} for this shard's own children. The venue stays unchecked, since it may hold a forgotten shard's. */
    record OwnListRead(String venue) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().ownListRead(venue);
        }
    }

    /**
     * The log has lost entries. Open orders are cancelled, and trading stops until an operator goes on.
     *
     * @param serial of replication's loss warning, or 0
     * @param order the highest number known to be among what was lost, or 0
     */
    record HistoryLost(long serial, long order, String evidence) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().lost(serial, order, evidence, atMicros);
        }
    }

    /** As {@link HistoryLost}, for a cancel that the log lacks. It is taken back if a pull turns out to have made it. */
    record UnloggedCancel(String venue, String childId) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().unlogged(venue, childId, !ledger.rules().atLeast(LedgerRules.FROM_0_7), atMicros);
        }
    }

    /** The cancel replaces any earlier one. It is null once the latest has been judged. */
    record DoubtCancel(@Nullable DoubtedCancel cancel) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().doubtCancel(cancel);
        }
    }

    /**
     * No archive has some finished orders through this version. The first time, that counts as {@link HistoryLost}.
     *
     * @param venues the shard is closed until they have listed all their children again; null in older logs
     */
    record ArchiveLost(long through, @Nullable List<String> venues) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().archiveLost(through, venues, atMicros);
        }
    }

    /** The shard had its majority at this time or later. A leader logs it every second, however idle the shard is. */
    record MajoritySeen(OutageState.Reading at) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().majoritySeen(at);
        }
    }

    /** Trading waits for {@link ReopenAfterOutage}. The version rises, so that every earlier cursor lies before the gap. */
    record LongOutage(String evidence, OutageState.@Nullable Dispute dispute) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.skipTo(ledger.version() + 1);
            return ledger.integrity().longOutage(evidence, dispute, ledger.version(), atMicros);
        }
    }

    /** Trading goes on after a {@link LongOutage}. */
    record ReopenAfterOutage(String by, String why) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().reopenAfterOutage(by, why, atMicros);
        }
    }

    /** Only in logs of release 0.6.0. These told a leader which orders to hold back, and changed no order themselves. */
    sealed interface PullSign extends HistoryCommand {
        @Override
        default boolean applyTo(Ledger ledger, long atMicros) {
            return false;
        }
    }

    record MajorityReturned() implements PullSign {}

    record ChildOutlasted(String venue, long acknowledgedAtMicros) implements PullSign {}

    record NoRouterPulled(Object routers) implements PullSign {}

    /** A venue has children of these orders that the log lacks, so their submits must not be taken again. */
    record NameForgotten(List<String> orderIds) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().nameForgotten(orderIds, atMicros);
        }
    }

    /** The {@link LostFills#mark} of each such child that has filled, and at the same place its order's number. */
    record NoteLostFills(List<Long> marks, List<Long> orders) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().noteLostFills(marks, orders);
        }
    }

    /** A venue cannot list its children, so a lost order may go unnamed. Older logs do not say which venue. */
    record Unlisted(@Nullable String venue) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return venue == null
                    ? ledger.integrity().unnamed(atMicros)
                    : ledger.integrity().unlisted(venue, atMicros);
        }
    }

    /** The forgotten orders are older than orders are kept. */
    record DropForgotten() implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().dropForgotten();
        }
    }

    /** If this shard has reopened, that one has had a later start, and what an operator now says is about that start. */
    record OtherShardWaits() implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().otherShardWaits();
        }
    }

    /** An operator states that what a {@link Waive} said of the last start holds for the earlier ones too. */
    record NoEarlierRestore(String by) implements HistoryCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.integrity().noEarlierRestore(by, atMicros);
        }
    }
}
