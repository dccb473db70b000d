package io.crossvenue.router.shard.desk;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.DeskGuards;
import io.crossvenue.core.desk.DeskRows;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.ShardChooser;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.shard.history.Reopening;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the desk in a leader's log. Shard 0 makes the revisions, and every shard copies those that it lacks.
 *
 * <p>A shard 0 that has lost revisions would fork the desk by making another. So after a start with no witness it makes none
 * until it has all that every other shard has, and never while a router in reach has more. Meanwhile it keeps kills and
 * revocations as stops, like any other shard.
 */
public final class DeskKeeper {
    private static final long LOOK_NS = 20 * Time.MILLIS;

    /** A large change keeps others out for this long after each of its slices. */
    private static final long STAGING_HELD_NS = 2_000 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Reopening reopening;
    private final DeskSource routers;
    private final DeskCopier copier;
    private final ShardBriefings briefings;
    private long stagedAtNs;
    private boolean looking;

    public DeskKeeper(
            RouterContext context, LeaderTerm term, Reopening reopening, DeskSource routers, ShardBriefings briefings) {
        this.briefings = briefings;
        this.reopening = reopening;
        this.context = context;
        this.term = term;
        this.routers = routers;
        copier = new DeskCopier(term);
        stagedAtNs = term.nowNs() - STAGING_HELD_NS;
    }

    /** Call it once, with the router's desk. */
    public void start(Desk newest) {
        heard(newest);
        if (ordersRevisions()) {
            if (own().revision() == 0 && newest.revision() == 0) {
                copier.copy(configured());
            }
            saveWhatWaits();
        }
    }

    /** The router's desk has changed. */
    public void heard(Desk newest) {
        copier.heard(newest);
    }

    /** On shard 0: whether it may still lack revisions that others have. */
    public boolean catchingUp() {
        return !whoMayBeAhead().isEmpty();
    }

    /**
     * On shard 0. Returns the version that the change makes, which a repeat of the token also gets. It is
     * {@link DeskVersion#NONE} for a kill or a revocation that has been kept as a stop.
     */
    public DeskVersion revise(long token, String by, DeskChange change, LastWord lastWord) {
        saveStops();
        DeskVersion earlier = token == 0
                ? null
                : Objects.requireNonNullElse(copier.copying(), own()).past().madeBy(token);
        if (earlier != null) {
            requireStillInForce(earlier, change);
            return earlier;
        } else if (change instanceof DeskChange.Picked pick) {
            requireCaughtUp();
            lastWord.checkAge();
            Desk picked = DeskCopies.pick(own(), pick.copy(), token, by, nowMicros());
            copier.copy(picked);
            return picked.version();
        } else if (!mayRevise() && keepAsStop(token, by, change, lastWord)) {
            return DeskVersion.NONE;
        }
        requireMayRevise();
        DeskChange whole = change instanceof DeskChange.Staged staged
                ? term.leader.ahead().staging().joined(token, staged.slices())
                : change;
        stagedAtNs -= change instanceof DeskChange.Staged ? STAGING_HELD_NS : 0;
        if (own().adjustments().repeatedBy(change)) {
            return own().version();
        }
        lastWord.checkDeskChange(own(), whole);
        DeskBounds.check(own(), whole);
        if (whole instanceof DeskChange.OpenShard open) {
            if (open.shard().shard() > context.shards(own()).count()) {
                throw new Refusal(Refusal.Kind.CONFLICT, "shards open in the order of their numbers");
            }
            briefings.requireCurrent(open.shard().shard());
        }
        DeskChanges.each(whole, DeskChange.PutContracts.class)
                .flatMap(put -> put.contracts().stream())
                .forEach(contract -> ShardChooser.requireOpen(context.shards(own()), contract));
        own().requireNoRevokedKey(whole);
        propose(Revision.following(own().version(), token, by, nowMicros(), change)
                .with(lastWord.date()));
        return own().version();
    }

    /** Runs the task once the log has this answer of {@link #revise}. A picked copy takes several entries. */
    public void whenProposed(DeskVersion revised, Runnable task) {
        if (own().past().includes(revised)) {
            task.run();
        } else {
            copier.whenDone(() -> whenProposed(revised, task));
        }
    }

    /** A shard keeps a stop beside its desk until shard 0 has saved it as a revision. */
    public void take(Call.TakeStop call, LastWord lastWord) {
        DeskStop stop = call.stop();
        DeskVersion earlier = own().past().madeBy(stop.token());
        if (earlier != null && !call.relayed()) {
            requireStillInForce(earlier, stop.change());
        }
        if (earlier != null || stop.coveredBy(own().stops())) {
            return;
        } else if (ordersRevisions() && mayRevise()) {
            propose(stop.savedAfter(own().saved(), nowMicros()));
            return;
        } else if (!call.relayed()) {
            lastWord.checkDeskChange(own(), stop.change());
            DeskBounds.checkStop(own(), stop.change());
        }
        term.leader.propose(new DeskCommand.TakeStop(call.relayed() ? stop : stop.seeing(own().revision())));
        if (ordersRevisions()) {
            saveWhatWaits();
        }
    }

    /** Returns whether the change is one kill or revocation. A shard's own kill comes with a guard, and with no date. */
    private boolean keepAsStop(long token, String by, DeskChange change, LastWord lastWord) {
        List<DeskChange> parts = DeskChanges.each(change, DeskChange.class)
                .filter(part -> !(part instanceof DeskChange.IfNotSwitchedSince))
                .toList();
        if (parts.size() != 1 || !DeskStop.fits(parts.get(0))) {
            return false;
        }
        DeskGuards.check(own().past(), change);
        own().checkStop(parts.get(0));
        ChangeDate date = lastWord.date().equals(ChangeDate.NONE) ? ChangeDate.at(nowMicros()) : lastWord.date();
        take(new Call.TakeStop(new DeskStop(token, by, date, own().revision(), parts.get(0)), false), lastWord);
        return true;
    }

    /** What looks like a repeat may be a new decision with the same time, and must not be told that all has stopped. */
    private void requireStillInForce(DeskVersion saved, DeskChange change) {
        if (DeskStop.fits(change)
                && own().past().after(saved.revision()).stream()
                        .map(Revision::change)
                        .anyMatch(DeskRows.undoneBy(change))) {
            throw new Refusal(
                    Refusal.Kind.OVERTAKEN,
                    "this was saved in revision " + saved.revision()
                            + ", and a later change has overtaken it. If it is a new decision, give it a later time");
        }
    }

    /** On shard 0. A ledger stages one change at a time, and two that kept displacing each other would never end. */
    public void stage(long token, int index, DeskChange slice) {
        requireMayRevise();
        DeskGuards.check(own().past(), slice);
        if (token != term.leader.ahead().staging().token() && term.nowNs() - stagedAtNs < STAGING_HELD_NS) {
            throw new Refusal(Refusal.Kind.CONFLICT, "another large change to the desk is under way");
        }
        term.leader.propose(new DeskCommand.StageDesk(token, index, slice));
        stagedAtNs = term.nowNs();
    }

    /** A new cluster's desk. */
    private Desk configured() {
        DeskChange first = new DeskChange.Together(List.of(
                newVenues(),
                Objects.requireNonNull(context.settings().firstDesk().get())));
        return Desk.EMPTY.after(
                Revision.following(DeskVersion.NONE, 0, Revision.CONFIGURATION, term.wallMicros(), first));
    }

    /** Those that the cluster's file has, and the desk lacks. */
    private DeskChange.PutVenues newVenues() {
        return new DeskChange.PutVenues(context.settings().venues().stream()
                .map(RouterSettings.VenueEndpoint::terms)
                .filter(venue -> own().venue(venue.name()) == null)
                .toList());
    }

    /** Shard 0 saves its stops and the file's new venues as soon as it may. */
    private void saveWhatWaits() {
        saveStops();
        if (!newVenues().venues().isEmpty() && mayRevise()) {
            revise(0, Revision.CONFIGURATION, newVenues(), new LastWord(Timing.NONE, term.wallMicros()));
        }
        if (!looking && !(own().stops().isEmpty() && newVenues().venues().isEmpty())) {
            looking = true;
            term.after(LOOK_NS, () -> {
                looking = false;
                saveWhatWaits();
            });
        }
    }

    private void saveStops() {
        for (DeskStop stop : own().stops()) {
            if (mayRevise() && stop.canFollow(own().saved())) {
                propose(stop.savedAfter(own().saved(), nowMicros()));
            }
        }
    }

    private boolean mayRevise() {
        return !own().forked() && !catchingUp();
    }

    private void requireMayRevise() {
        if (own().forked()) {
            throw new Refusal(Refusal.Kind.CONFLICT, DeskCopies.FORKED);
        }
        requireCaughtUp();
    }

    private void requireCaughtUp() {
        if (catchingUp()) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE,
                    "the desk cannot be edited until shard 0 has its newest copy, and it waits for " + whoMayBeAhead()
                            + ". Kills and revocations still work");
        }
    }

    /** Empty if nobody. */
    private String whoMayBeAhead() {
        if (!reopening.uncompared().isEmpty()) {
            return "the leaders of shards " + reopening.uncompared();
        } else if (copier.copying() != null) {
            return "a copy to be saved";
        }
        List<Integer> ahead = routers.routersAheadOf(own());
        return ahead.isEmpty() ? "" : "routers " + ahead;
    }

    /** A statement may have been given up to the log's clock. */
    private long nowMicros() {
        return Math.max(term.wallMicros(), term.leader.ahead().clockMicros());
    }

    private void propose(Revision revision) {
        term.leader.propose(new DeskCommand.Revise(revision));
    }

    private boolean ordersRevisions() {
        return term.leader.ahead().ids().shard() == 0;
    }

    private Desk own() {
        return term.leader.ahead().desk();
    }
}
