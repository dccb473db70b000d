package io.crossvenue.router.shard.history;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.history.HistoryState.Checkpoint;
import io.crossvenue.core.history.OutageState;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Hold;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a shard that regains its majority after a long outage, until an operator reopens it. The leader logs every second
 * that it has a majority, so the outage is the time since the last such entry. Between terms the shard's clocks measure that,
 * and within one the leader's own timer does. See journal/long-outages.md.
 */
public final class OutageWatch {
    private static final long EVERY_NS = 1_000 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final BooleanSupplier alone;

    /** The shard had its majority at this time or later, or the outage until then has been logged. */
    private long majorityNs;

    /** Any outage before this term had ended by then. */
    private long startNs;

    /** @param alone whether the cluster has one router, which nobody can have acted without */
    public OutageWatch(RouterContext context, LeaderTerm term, BooleanSupplier alone) {
        this.context = context;
        this.term = term;
        this.alone = alone;
    }

    /**
     * Call it before the term takes a call or sends a child.
     *
     * @param lastEntryMicros 0 unless this process has applied an entry
     */
    public void start(Ledger committed, long lastEntryMicros) {
        startNs = term.nowNs();
        majorityNs = startNs;
        OutageState.Reading seen = outages().majoritySeen();
        if (seen != null) {
            measureFrom(seen);
        } else if (committed.version() > 0 && mayHaveBeenAwayLong(committed, lastEntryMicros)) {
            hold("this shard was last run by an earlier release, which did not log when it had a majority", null);
        }
        term.leader.propose(new HistoryCommand.MajoritySeen(now()));
        awaitCommit(majorityNs);
    }

    /**
     * Finds an outage that this term has outlasted, as when routers were paused or their disks hung. Timers may fire late after
     * that, so call it before taking an order or sending a child.
     */
    public void check() {
        long awayMicros = (term.nowNs() - majorityNs) / 1_000;
        if (awayMicros > OutageState.LONG_MICROS) {
            majorityNs = term.nowNs();
            hold(awayFor(awayMicros), null);
        }
    }

    /** Throws a {@link Refusal} if the operator cannot have known of this hold. With no hold, it changes nothing. */
    public void reopen(String operator, LastWord lastWord) {
        check();
        if (!outages().held()) {
            return;
        }
        long heldMicros = outages().heldSinceMicros();
        // A hold from the future is from clocks that have since been set back.
        if (!lastWord.timing().date().equals(ChangeDate.NONE)
                && heldMicros > lastWord.date().latestMicros() + LastWord.TOLERANCE_MICROS
                && heldMicros <= lastWord.nowMicros() + LastWord.TOLERANCE_MICROS) {
            throw new Refusal(
                    Refusal.Kind.OVERTAKEN,
                    "this was decided before the last outage had ended; if it is still wanted, run again: crossvenue admin reopen");
        }
        lastWord.checkAge();
        term.leader.propose(new HistoryCommand.ReopenAfterOutage(operator, "has reopened trading after a long outage"));
    }

    /** If two clocks disagree, either may be the right one. So the shard waits if either says that the outage was long, until a third settles it. */
    private void measureFrom(OutageState.Reading began) {
        long awayMicros = longestSince(began, 0);
        if (awayMicros <= OutageState.LONG_MICROS) {
            return;
        }
        long shortestMicros =
                Math.min(term.wallMicros() - began.earliestMicros(), term.latestMicros() - began.latestMicros());
        if (outages().held() || shortestMicros > OutageState.LONG_MICROS) {
            hold(awayFor(awayMicros), null);
        } else {
            List<Checkpoint> lists = term.leader.ahead().desk().venuesInUse().stream()
                    .map(venue -> term.leader.ahead().history().checkpoint(venue.name()))
                    .filter(Objects::nonNull)
                    .toList();
            hold(
                    "the routers' clocks disagree on whether this shard had no majority for long",
                    new OutageState.Dispute(began, lists));
        }
    }

    /** The time from a reading until so long ago. */
    private long longestSince(OutageState.Reading began, long agoNs) {
        return Math.max(term.wallMicros() - began.earliestMicros(), term.latestMicros() - began.latestMicros())
                - agoNs / 1_000;
    }

    /** An idle shard of an earlier release logged nothing, so only a recent entry proves anything. */
    private boolean mayHaveBeenAwayLong(Ledger committed, long lastEntryMicros) {
        return term.latestMicros() - lastEntryMicros > OutageState.LONG_MICROS
                || committed.orders().open().anyMatch(order -> order.hold() == Hold.AWAITS_REOPEN);
    }

    /** The time is read before the majority is asked, so that a pause in between cannot shorten an outage. */
    private void logMajority() {
        long askedNs = term.nowNs();
        OutageState.Reading asked = now();
        term.whenConfirmed(() -> {
            check();
            settleDispute();
            term.leader.propose(new HistoryCommand.MajoritySeen(asked));
            awaitCommit(askedNs);
        });
    }

    /** Followers answer even while their disks hang. So the next entry waits for this one, and only a commit counts. */
    private void awaitCommit(long askedNs) {
        term.whenCommitted(() -> {
            majorityNs = Math.max(majorityNs, askedNs);
            term.after(EVERY_NS, this::logMajority);
        });
    }

    private void settleDispute() {
        OutageState.Dispute dispute = outages().dispute();
        if (dispute != null && provesShort(dispute)) {
            term.leader.propose(new HistoryCommand.ReopenAfterOutage(
                    "router", "a third clock shows that the outage was short, so trading goes on"));
        }
    }

    /** The third clock is a returning router's, or a venue's. */
    private boolean provesShort(OutageState.Dispute outage) {
        long agoNs = term.nowNs() - startNs;
        return longestSince(outage.began(), agoNs) <= OutageState.LONG_MICROS
                || outage.lists().stream().anyMatch(list -> {
                    Gateway venue = term.leader.gateway(list.venue());
                    return venue.loggedOn()
                            && venue.firstArrivalMicros() - agoNs / 1_000 - list.throughMicros()
                                    <= OutageState.LONG_MICROS;
                });
    }

    private void hold(String evidence, OutageState.@Nullable Dispute dispute) {
        if (!alone.getAsBoolean()) {
            context.host().count(RouterEvent.LONG_OUTAGE);
            term.leader.propose(new HistoryCommand.LongOutage(evidence, dispute));
        }
    }

    private static String awayFor(long micros) {
        return "this shard's log shows no majority for " + micros / 1_000_000 + " s";
    }

    private OutageState.Reading now() {
        return new OutageState.Reading(term.wallMicros(), term.latestMicros());
    }

    private OutageState outages() {
        return term.leader.ahead().history().outages();
    }
}
