package io.crossvenue.router.shard;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.archive.Archive;
import java.util.List;

/** What a leader proposes of its own accord: fresh numbers, the desk's revisions, and evicting archived orders. */
final class Upkeep {
    private static final long EVICT_EVERY_MILLIS = 250;
    /** A shard makes far fewer than one change to its orders in this time. */
    private static final long MICROS_PER_NUMBER = 10;

    private static final String CONFIGURATION = "configuration";

    private final RouterSettings settings;
    private final Term term;
    private final Ledger committed;
    private final Archive archive;

    Upkeep(RouterSettings settings, Term term, Ledger committed, Archive archive) {
        this.settings = settings;
        this.term = term;
        this.committed = committed;
        this.archive = archive;
        skipForgotten();
        evictLater();
    }

    /** Shard 0 starts a new cluster's desk from the configuration, and adds the venues that it has gained since. */
    void configure() {
        Desk desk = term.leader.ahead().desk();
        DeskChange.PutVenues added = new DeskChange.PutVenues(settings.venues().stream()
                .map(RouterSettings.VenueEndpoint::terms)
                .filter(venue -> desk.venue(venue.name()) == null)
                .toList());
        if (desk.revision() == 0) {
            revise(
                    0,
                    CONFIGURATION,
                    new DeskChange.Together(List.of(added, settings.firstDesk().get())));
        } else if (!added.venues().isEmpty()) {
            revise(0, CONFIGURATION, added);
        }
    }

    /** On shard 0. Returns the number of the revision, which a repeat of the token also gets. */
    int revise(long token, String by, DeskChange change) {
        Desk desk = term.leader.ahead().desk();
        for (Revision earlier : desk.history()) {
            if (token != 0 && earlier.token() == token) {
                return earlier.number();
            }
        }
        term.leader.propose(
                new Command.Revise(new Revision(desk.revision() + 1, token, by, term.wallMicros(), change)));
        return desk.revision() + 1;
    }

    /** The other shards copy what shard 0 has committed. */
    void copy(Desk newest) {
        newest.history().stream()
                .skip(term.leader.ahead().desk().revision())
                .forEach(revision -> term.leader.propose(new Command.Revise(revision)));
    }

    /**
     * A log that was restored from a backup, or vouched for, cannot tell what it has lost, and venues and archives still
     * know those orders. So each term starts its numbers and versions from the cluster's age, which is above them all.
     */
    private void skipForgotten() {
        if (committed.desk().revision() > 0) {
            long ageMicros =
                    term.wallMicros() - committed.desk().history().get(0).atMicros();
            term.leader.propose(new Command.SkipTo(ageMicros / MICROS_PER_NUMBER));
        }
    }

    private void evictLater() {
        term.after(Math.min(EVICT_EVERY_MILLIS, 1 + settings.keepInMemoryMillis()) * Time.MILLIS, this::evict);
    }

    private void evict() {
        long stored = Math.min(archive.safeThrough(), archive.storedThrough());
        long now = term.wallMicros();
        long through = 0;
        for (Order order : committed.orders().finished()) {
            if (order.version() > stored
                    || Math.abs(now - order.updatedAtMicros()) < settings.keepInMemoryMillis() * 1_000) {
                break;
            }
            through = order.version();
        }
        if (through > term.leader.ahead().evictedThrough()) {
            term.leader.propose(new Command.Evict(through));
        }
        evictLater();
    }
}
