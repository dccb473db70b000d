package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskGuards;
import io.crossvenue.core.desk.DeskRepair;
import io.crossvenue.core.desk.DeskRows;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Revision;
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
 * Keeps the desk in a leader's log. Shard 0 makes the revisions. Every other shard copies its router's desk, one entry at
 * a time, and asks for a {@link DeskRepair} if its own holds revisions that are missing there.
 */
public final class DeskKeeper {
    private static final long COMPARE_EVERY_NS = 250 * Time.MILLIS;

    /** A large change keeps others out for this long after each of its slices. */
    private static final long STAGING_HELD_NS = 2_000 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Reopening reopening;
    private Desk target = Desk.EMPTY;
    private boolean copying;
    private long stagedAtNs;
    private long forkedForNs;

    public DeskKeeper(RouterContext context, LeaderTerm term, Reopening reopening) {
        this.reopening = reopening;
        this.context = context;
        this.term = term;
        stagedAtNs = term.nowNs() - STAGING_HELD_NS;
    }

    /** Call it once, with the router's desk. */
    public void start(Desk newest) {
        if (ordersRevisions()) {
            configure();

        } else {
            heard(newest);
            compareLater();
        }
    }

    /** The router's desk has changed. */
    public void heard(Desk newest) {
        if (!ordersRevisions()) {
            target = newest;
            copy();
        }
    }

    /** On shard 0. Returns the version that the change makes, which a repeat of the token also gets. */
    public DeskVersion revise(long token, String by, DeskChange change, LastWord lastWord) {
        DeskVersion earlier = token == 0 ? null : own().past().madeBy(token);
        if (earlier != null) {
            requireStillInForce(earlier, change);
            return earlier;
        }
        DeskChange whole = change instanceof DeskChange.Staged staged
                ? term.leader.ahead().staging().joined(token, staged.slices())
                : change;
        stagedAtNs -= change instanceof DeskChange.Staged ? STAGING_HELD_NS : 0;
        if (DeskRepair.mustPrecede(whole)) {
            reopening.requireWholeDesk();
        }
        if (own().adjustments().repeatedBy(change)) {
            return own().version();
        }
        lastWord.checkDeskChange(own(), whole);
        DeskBounds.check(own(), whole);
        own().requireNoRevokedKey(whole);
        // A statement may have been given up to the log's clock.
        long atMicros = Math.max(term.wallMicros(), term.leader.ahead().clockMicros());
        propose(Revision.following(own().version(), token, by, atMicros, change).with(lastWord.date()));
        return own().version();
    }

    /** Shard 0 saves a stop as a revision. Any other shard keeps it beside its desk until that revision arrives. */
    public void take(Call.TakeStop call, LastWord lastWord) {
        DeskStop stop = call.stop();
        DeskVersion earlier = own().past().madeBy(stop.token());
        if (earlier != null && !call.relayed()) {
            requireStillInForce(earlier, stop.change());
        }
        if (earlier != null || stop.coveredBy(own().stops())) {
            return;
        } else if (ordersRevisions()) {
            propose(stop.savedAfter(own(), term.wallMicros()));
            return;
        } else if (!call.relayed()) {
            lastWord.checkDeskChange(own(), stop.change());
            DeskBounds.checkStop(own(), stop.change());
        }
        term.leader.propose(new DeskCommand.TakeStop(call.relayed() ? stop : stop.seeing(own().revision())));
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
        DeskGuards.check(own().past(), slice);
        if (token != term.leader.ahead().staging().token() && term.nowNs() - stagedAtNs < STAGING_HELD_NS) {
            throw new Refusal(Refusal.Kind.CONFLICT, "another large change to the desk is under way");
        }
        term.leader.propose(new DeskCommand.StageDesk(token, index, slice));
        stagedAtNs = term.nowNs();
    }

    /** Shard 0 starts a new cluster's desk from the configuration, and adds the venues that it has gained since. */
    private void configure() {
        DeskChange.PutVenues added = new DeskChange.PutVenues(context.settings().venues().stream()
                .map(RouterSettings.VenueEndpoint::terms)
                .filter(venue -> own().venue(venue.name()) == null)
                .toList());
        if (own().revision() == 0) {
            DeskChange first = new DeskChange.Together(List.of(
                    added, Objects.requireNonNull(context.settings().firstDesk().get())));
            target = Desk.EMPTY.after(
                    Revision.following(DeskVersion.NONE, 0, Revision.CONFIGURATION, term.wallMicros(), first));
            copy();
        } else if (!added.venues().isEmpty()) {
            revise(0, Revision.CONFIGURATION, added, new LastWord(Timing.NONE, term.wallMicros()));
        }
    }

    private void copy() {
        DeskVersion version = own().version();
        if (copying || target.version().equals(version) || !target.past().supersedes(version)) {
            return;
        }
        copying = true;
        Revision next = target.past().nextFor(version);
        if (next != null) {
            propose(next);
            term.whenCommitted(this::copied);
        } else {
            copyWhole(target.version().hash(), DeskChanges.slices(target.whole()), 0);
        }
    }

    private void copyWhole(long token, List<DeskChange> slices, int index) {
        if (index < slices.size()) {
            term.leader.propose(new DeskCommand.StageDesk(token, index, slices.get(index)));
            term.whenCommitted(() -> copyWhole(token, slices, index + 1));
        } else {
            term.leader.propose(new DeskCommand.AdoptDesk(token, slices.size()));
            term.whenCommitted(this::copied);
        }
    }

    private void copied() {
        copying = false;
        copy();
    }

    private void propose(Revision revision) {
        term.leader.propose(new DeskCommand.Revise(revision));
    }

    /** Most often the router's desk is only behind, and then shard 0 refuses the repair. */
    private void compareLater() {
        term.after(COMPARE_EVERY_NS, () -> {
            if (!copying && target.revision() > 0 && !target.past().supersedes(own().version())) {
                context.reviser().accept(DeskRepair.AUTHOR, DeskRepair.of(target, own()));
            }
            forkedForNs = DeskRepair.forked(target, own()) ? forkedForNs + COMPARE_EVERY_NS : 0;
            if (forkedForNs > DeskRepair.PATIENCE_NS) {
                heard(DeskRepair.withoutShard0(target, own()));
            }
            compareLater();
        });
    }

    private boolean ordersRevisions() {
        return term.leader.ahead().ids().shard() == 0;
    }

    private Desk own() {
        return term.leader.ahead().desk();
    }
}
