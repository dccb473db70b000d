package io.crossvenue.core.ledger;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.StorableText;
import io.crossvenue.core.StoredAs;
import io.crossvenue.core.correction.ChildReport;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.history.HistoryIntegrity;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.RefusedNames;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One step of a shard's history. It is stored, so components are only ever added, at the end. */
public sealed interface Command {
    /**
     * A new parent.
     *
     * @param keepsTimeline false in older logs, whose orders must come out the same from a replay as from a snapshot
     * @param tagged its id carries the tag of its key; false in older logs
     */
    record Submit(OrderKey key, Terms terms, Checked checked, Arrival arrival, boolean keepsTimeline, boolean tagged)
            implements Command {
        public Submit(OrderKey key, Terms terms, Checked checked, Arrival arrival) {
            this(key, terms, checked, arrival, true, true);
        }
    }

    /** A new child. The ledger gives it its id. */
    record Route(long order, Intent intent) implements Command {}

    /** What a venue said of a child, or what the leader may conclude from that. {@code filled} is cumulative. */
    record Report(
            long order,
            String childId,
            ChildState state,
            long filled,
            List<Execution> executions,
            int queries,
            String reason)
            implements Command, ChildReport {}

    /** No more children for this order. {@code cancelId} is the trader's id for the request, if it gave one. */
    record StopOrder(
            long order, Stop why, String by, @Nullable String cancelId) implements Command {
        public StopOrder(long order, Stop why, String by) {
            this(order, why, by, null);
        }
    }

    /** New terms, to take effect when they safely can. */
    record Amend(long order, Amendment amendment, Checked checked, String by, ChangeDate date) implements Command {
        public Amend {
            date = Objects.requireNonNullElse(date, ChangeDate.NONE);
        }

        public Amend(long order, Amendment amendment, Checked checked, String by) {
            this(order, amendment, checked, by, ChangeDate.NONE);
        }
    }

    /** An amendment with this id has been refused for good, so no copy of it may be taken. */
    record SpendAmendId(long order, String amendId) implements Command {}

    /** The terms that an order is changing to take effect, if none of its unsettled children could break them. */
    record EnactAmendment(long order) implements Command {}

    /** A resting child is to be made smaller where it stands. The request leaves once this has committed. */
    record ReduceChild(long order, String childId, long size) implements Command {}

    /** The child's venue says that this is now its whole size, which frees the rest. */
    record ChildReduced(long order, String childId, long size) implements Command {}

    /** An open order drops all but so many of its amendments, and of its children that ended with nothing filled. */
    record Trim(long order, int childrenKept, int amendmentsKept) implements Command {}

    /** An open order takes back a child that it has trimmed, because its venue tells of a fill. */
    record Reinstate(long order, String venue, String childId) implements Command {}

    /** Shows or stops showing an order as paused. */
    record MarkUnanswered(long order, boolean unanswered) implements Command {}

    /** After so many queries, the venue still does not have the child, which may yet arrive. It frees nothing. */
    record MarkAbsent(long order, String childId, int queries) implements Command {}

    /** Shows why an order's remainder is at no venue, or stops showing it. */
    record MarkHeld(long order, @Nullable Hold why) implements Command {}

    /** One of the order's children is not its own doing, so it may have one more. The note may be empty. */
    record Spare(long order, String note) implements Command {}

    /** A note from the router, for the order's explanation. */
    record Annotate(long order, String note) implements Command {}

    /** Something that operators should know, and that stops nothing. */
    record Alert(String by, String text) implements Command {
        public Alert {
            text = StorableText.of(text);
        }
    }

    /** An operator's word that a child has ended with these fills and those already known. New entries wrap it. */
    record Settle(long order, String childId, List<Execution> executions, String by, String note) implements Command {}

    /** A settlement that must be possible. Unless {@code route} is set, it also stops the order. */
    record SettleByHand(Settle settle, boolean route) implements Command {}

    /**
     * A report about a child whose order is final, or which an operator settled. It can add only corrections.
     *
     * @param archived the order, if it has left memory and has not been staged
     * @param through the archive's position when that was read
     * @param venue whose report it is, in case the order has trimmed the child; null in older logs
     * @param keepsWords false only in the entries of release 0.2.0, which replay through {@code MergeBySize}
     */
    record Correct(
            Report report,
            @Nullable Order archived,
            long through,
            boolean keepsWords,
            @Nullable String venue) implements Command {
        public Correct(Report report, @Nullable Order archived, long through, boolean keepsWords) {
            this(report, archived, through, keepsWords, null);
        }

        public Correct(Report report, @Nullable Order archived, long through) {
            this(report, archived, through, true);
        }
    }

    /** An archived order with only its next fills and corrections, for a later {@link Correct}. */
    record StageOrder(Order slice) implements Command {}

    /** A venue with no finality did not find a {@link Stray} after its cancel, so that no longer counts as resting. */
    record StrayNotFound(String childId) implements Command {}

    /** Nothing more is to be learned of a {@link Stray}. */
    record ForgetStray(String childId) implements Command {}

    /** The ledger has every correction that the venue lists up to this cursor. */
    record CorrectionsRead(String venue, long cursor) implements Command {}

    /** An operator lets an order go on past its cap on children. */
    record Resume(long order, String by) implements Command {}

    /** Where these contracts' markets stand. */
    record RememberMarkets(List<LastMarket> markets) implements Command {}

    /** A change to the desk. */
    record Revise(Revision revision) implements Command {}

    /** A kill or a revocation that cannot wait for shard 0. */
    record TakeStop(DeskStop stop) implements Command {}

    /** One slice for a later {@link Revise} or {@link AdoptDesk}. */
    record StageDesk(long token, int index, DeskChange slice) implements Command {}

    /** Replaces the desk with the whole one that has been staged. */
    record AdoptDesk(long token, int slices) implements Command {}

    /** From here on a kill switch only starts one of the {@link KillSweeps}, and so does a loss of history if it says so. */
    record SliceKills(boolean losses) implements Command {}

    /** From here on the ledger follows these rules. Earlier entries replay under those that they were written for. */
    record AdoptRules(LedgerRules rules) implements Command {}

    /** The next of the {@link KillSweeps} stops at most this many orders. */
    record SweepKills(int orders) implements Command {}

    /** Forgets finished orders through this version, which a majority of the replicas have stored. */
    record Evict(long through) implements Command {}

    /** Moves the log's clock on to a time that a majority of the replicas' clocks have reached. */
    record AdvanceClock(long toMicros) implements Command {}

    /** No copy of a FIX order that is being rejected may become an order. */
    @StoredAs("FenceOrder")
    record SetTombstone(Tombstones.Tombstone tombstone) implements Command {}

    /** A connection takes over a trader's FIX session. */
    record OpenSession(FixSession.Id id, long connection, boolean reset) implements Command {}

    /** How far some FIX sessions have come. */
    record SaveSessions(List<FixSession> sessions) implements Command {}

    /** These FIX replacements and cancels are being refused. */
    record SaveRefusedNames(List<RefusedNames.Name> names) implements Command {}

    /** Orders' numbers and versions go on from above this one. */
    record SkipTo(long count) implements Command {}

    /** Quarantines a venue for a report that cannot be booked. Older logs also have it where newer ones have {@link Correct}. */
    record Contradicted(String venue, String childId, String how) implements Command {}

    /** Marks the commands that a ledger hands to its {@link HistoryIntegrity}. */
    interface OfHistory {}

    /** A child is to be cancelled although its order goes on. The cancel leaves once this has committed. */
    record CancelChild(long order, String childId) implements Command, OfHistory {}

    /** The venues' lists are checked from this time on, and the cancels of later orders are all logged. */
    record BeginChecks(long sinceMicros) implements Command, OfHistory {}

    /**
     * A start with no witness. Open orders send nothing until these venues have listed their children.
     *
     * @param closed nor until {@link Reopened}; false in older logs
     * @param copied the leader's data folder is a copy
     */
    record Restarted(long serial, long lastEntryMicros, List<String> venues, boolean closed, boolean copied)
            implements Command, OfHistory {}

    /** The wait after a start also covers the venues that have joined the shard's desk since. */
    record AwaitNewVenues() implements Command, OfHistory {}

    /** The wait for the other shards and for venues that are away is over. */
    record Reopened() implements Command, OfHistory {}

    /** An operator lets orders go on without this venue's list. */
    record Waive(String venue, String by) implements Command, OfHistory {}

    /** The venue has listed every child that it had by this time on its clock, and they have been looked for. */
    record Listed(String venue, long throughMicros) implements Command, OfHistory {}

    /**
     * The log has lost entries. Open orders are cancelled, and trading stops until an operator goes on.
     *
     * @param serial of replication's loss warning, or 0
     * @param order the highest number known to be among what was lost, or 0
     */
    record HistoryLost(long serial, long order, String evidence) implements Command, OfHistory {}

    /** As {@link HistoryLost}, for a cancel that the log lacks. It is taken back if a pull turns out to have made it. */
    record UnloggedCancel(String venue, String childId) implements Command, OfHistory {}

    /**
     * No archive has some finished orders through this version. The first time, that counts as {@link HistoryLost}.
     *
     * @param venues the shard is closed until they have listed all their children again; null in older logs
     */
    record ArchiveLost(long through, @Nullable List<String> venues) implements Command, OfHistory {}

    /** A venue has children of these orders that the log lacks, so their submits must not be taken again. */
    record NameForgotten(List<String> orderIds) implements Command, OfHistory {}

    /** A venue cannot list its children, or some are too many to read, so a lost order may go unnamed. */
    record Unlisted() implements Command, OfHistory {}

    /** The forgotten orders are older than orders are kept. */
    record DropForgotten() implements Command, OfHistory {}

    /**
     * What the archive said of a request.
     *
     * @param through the archive's position when it was found not to hold the request's id
     * @param holding the trader's, if a position limit applies
     */
    record Checked(long through, Holding holding) {}
}
