package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.venue.VenueReport;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of safety rule 6 that reach past one ledger. A report is also checked against an order that has been
 * archived, and a venue that this shard has quarantined is switched off for every shard.
 */
public final class Quarantines {
    private static final Logger LOG = LoggerFactory.getLogger(Quarantines.class);
    private static final long SPREAD_EVERY_NS = 250 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Ledger committed;
    private final ArchiveLookup lookup;
    private final Consumer<String> unknownChildAt;

    public Quarantines(
            RouterContext context,
            LeaderTerm term,
            Ledger committed,
            ArchiveLookup lookup,
            Consumer<String> unknownChildAt) {
        this.unknownChildAt = unknownChildAt;
        this.context = context;
        this.term = term;
        this.committed = committed;
        this.lookup = lookup;
    }

    public void start() {
        term.onUnheld(this::checkArchived);
        spread();
    }

    private void checkArchived(
            long number, String venue, VenueReport.Found report, BiConsumer<@Nullable Order, Long> then) {
        lookup.read(
                orders -> Optional.ofNullable(number > 0 ? orders.byNumber(number) : null),
                (stored, through) -> {
                    if (stored.isEmpty() && term.leader.ahead().orders().byNumber(number) == null) {
                        notKept(venue, report);
                    }
                    then.accept(stored.orElse(null), through);
                },
                refusal -> unchecked(venue, report, refusal.detail()));
    }

    /** A stray can outlive its order, and then only an alert can hold what it filled. */
    private void notKept(String venue, VenueReport.Found report) {
        Stray stray = term.leader.ahead().followUps().strays().get(report.childId());
        if (stray == null || !stray.child().venue().equals(venue)) {
            unchecked(venue, report, "no such order is kept");
        } else if (report.state().endedByVenue()) {
            if (report.filled() != stray.child().filled()) {
                term.leader.propose(new ShardCommand.Alert(
                        venue,
                        report.childId() + ": ended with " + Sizes.text(report.filled()) + " filled, not "
                                + Sizes.text(stray.child().filled())
                                + ", but its order is no longer kept, so positions and exports lack that"));
            }
            term.leader.propose(new CorrectionCommand.ForgetStray(report.childId()));
        }
    }

    private void unchecked(String venue, VenueReport.Found report, String why) {
        unknownChildAt.accept(venue);
        LOG.warn(
                "{} reported {} as {} with {} filled, but {}",
                venue,
                report.childId(),
                report.state(),
                Sizes.text(report.filled()),
                why);
    }

    private void spread() {
        for (Note quarantine : committed.quarantines()) {
            String venue = quarantine.by();
            if (committed.desk().venue(venue) != null && !committed.desk().venueKilled(venue)) {
                OwnKill.turnOn(context, term, committed, new Kill(Kill.Scope.VENUE, venue), quarantine.atMicros());
            }
        }
        term.after(SPREAD_EVERY_NS, this::spread);
    }
}
