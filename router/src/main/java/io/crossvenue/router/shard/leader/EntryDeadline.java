package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.history.History;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.archive.Archive;
import io.crossvenue.router.call.Timing;
import java.util.function.Supplier;

/**
 * Refuses a submit whose {@code enterBy} has passed. The refusal is final because the log's clock passes that time
 * first, which binds every later leader whatever its clocks say. The log's clock moves no further than that, so even a
 * majority of fast clocks refuses nothing once they have been set right.
 */
public final class EntryDeadline {
    private static final String STOP = ". Stop repeating it, and ask an operator to reconcile";

    private final LeaderTerm term;
    private final Archive archive;
    private final long retentionMicros;

    public EntryDeadline(LeaderTerm term, Archive archive, long retentionMillis) {
        this.term = term;
        this.archive = archive;
        retentionMicros = retentionMillis * 1_000;
    }

    /** The ledger judges by the order's own stamp, which is read a moment later, so its refusal is checked again. */
    Order enter(Terms terms, Supplier<Order> submit) {
        long enterBy = terms.options().enterByMicros();
        if (enterBy != 0 && enterBy - term.wallMicros() > retentionMicros / 2) {
            // Its order could be removed while a repeat could still enter, or be told that it never had.
            throw new Refusal(
                    Kind.INVALID,
                    "enterBy must be at most " + retentionMicros / 2_000_000
                            + " s ahead, half the time that orders are kept");
        }
        check(terms);
        requireSurelyInTime(terms);
        try {
            return submit.get();
        } catch (Refusal refusal) {
            check(terms);
            throw refusal;
        }
    }

    /** Such a submit can be neither entered nor told that it never will be. */
    private void requireSurelyInTime(Terms terms) {
        long deadline = terms.options().deadlineMicros();
        if (deadline != 0 && term.latestMicros() > deadline) {
            check(terms);
            throw new Refusal(
                    Kind.UNAVAILABLE,
                    "the routers' clocks disagree on whether this order is too late; set them right, or start another router");
        }
    }

    /** For a submit that is in neither the ledger nor the archive. The refusal must wait for the next commit. */
    public void check(Terms terms) {
        long enterBy = terms.options().deadlineMicros();
        if (enterBy == 0) {
            return;
        }
        Ledger ahead = term.leader.ahead();
        long now = Math.max(term.wallMicros(), ahead.clockMicros());
        if (now <= enterBy) {
            return;
        }
        term.leader.propose(new ShardCommand.AdvanceClock(enterBy + 1));
        // A repeat over FIX can have a later deadline than its order, so an old one is not called new either.
        long removed = archive.removedDeadlineMicros();
        // Only the venues' lists can name a lost order, and they go back a little less than orders are kept.
        long margin = ahead.history().archiveLostThrough() > 0 ? History.LIST_MARGIN_MICROS : 0;
        if (enterBy <= removed || (removed > 0 && now - enterBy > retentionMicros / 2 - margin)) {
            throw new Refusal(
                    Kind.FORGOTTEN,
                    "stale: it was due so long ago that its order, if it had one, may no longer be kept; none can be made now"
                            + STOP);
        }
        requireNoLoss(terms);
        ahead.requireInTime(terms);
    }

    long keptSinceMicros() {
        return term.wallMicros() - retentionMicros;
    }

    static boolean mayHaveLostSince(History history, long sinceMicros) {
        long lossMicros = history.lastLossMicros();
        return (lossMicros != 0 && lossMicros >= sinceMicros) || history.mayLackOrdersSince(sinceMicros);
    }

    /** No venue can name a lost replacement, so no ClOrdID is called unknown for as long as lost orders are remembered. */
    void requireNoLostNames() {
        if (mayHaveLostSince(term.leader.ahead().history(), keptSinceMicros())) {
            throw new Refusal(
                    Kind.FORGOTTEN,
                    "no order has this ClOrdID now, but one that the cluster has lost may have had it;"
                            + " ask by the order's OrderID(37)");
        }
    }

    /** A submit that says that it was decided before a loss may have made a lost order which no venue has named. */
    void requireNoLostRepeat(Terms terms, Timing timing) {
        requireDateAfterLoss(terms, timing);
        long unnamedMicros = term.leader.ahead().history().unnamedThroughMicros();
        if (unnamedMicros != 0 && timing.fixed() && timing.date().earliestMicros() <= unnamedMicros) {
            throw new Refusal(
                    Kind.FORGOTTEN,
                    "the cluster may have lost history since this order was decided, so it may have traded, and is not entered"
                            + STOP);
        }
    }

    /** For a submit that another shard is about to enter, or to call too late. */
    void requireNoLostOrder(Terms terms, Timing timing) {
        long deadline = terms.options().deadlineMicros();
        if (deadline != 0 && term.latestMicros() > deadline) {
            requireNoLoss(terms);
        }
        requireNoLostRepeat(terms, timing);
    }

    /** While lost orders may be unnamed, only whoever has just made an id can say that its submit is new. */
    private void requireDateAfterLoss(Terms terms, Timing timing) {
        History history = term.leader.ahead().history();
        FixOrigin fix = terms.options().fix();
        boolean saysNew = fix == null ? timing.statesDecision() && !timing.mayRepeat() : fix.token() != 0;
        if (saysNew || !history.mayLackOrdersSince(keptSinceMicros())) {
            return;
        }
        String how = fix != null
                ? "without PossDupFlag(43) or PossResend(97)"
                : "under ids that the client makes for them, with the headers Crossvenue-Decided and 'Crossvenue-May-Repeat: false'";
        String wayOut = history.onlyWaiverLeavesDoubtSince(keptSinceMicros())
                ? ". If no data folder was restored or replaced, an operator ends this with: crossvenue admin waive "
                        + history.restart().waived().get(0) + " --nothing-restored"
                : "";
        throw new Refusal(
                Kind.FORGOTTEN,
                "the cluster may have lost orders that it cannot name, and this may repeat one, so it is not entered."
                        + " Send new orders " + how + ". If this is a repeat, stop it, and ask an operator to reconcile"
                        + wayOut);
    }

    /** "Never entered" cannot be said of a submit that may have made a lost order which no venue has named. */
    void requireNoLoss(Terms terms) {
        long unnamedMicros = term.leader.ahead().history().unnamedThroughMicros();
        if (unnamedMicros != 0 && terms.options().deadlineMicros() <= unnamedMicros + retentionMicros / 2) {
            throw new Refusal(
                    Kind.FORGOTTEN,
                    "the cluster has lost history, so an order made by this submit may be missing; none can be made now"
                            + STOP);
        }
    }
}
