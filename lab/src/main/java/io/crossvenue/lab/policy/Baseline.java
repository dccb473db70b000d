package io.crossvenue.lab.policy;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.VenueTiming;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import io.crossvenue.platform.Loop;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Other ways to route, for comparison in the simulator. No real router can reach them: it does not depend on the lab. */
public enum Baseline implements Policy {
    /** Unsafe. Sends a child again when it has gone unanswered for half a second. */
    RETRY(new AsksLate(), RetrySession::new),
    /** Unsafe. Frees a child's size after five queries that were unanswered or found nothing. */
    GUESS(new AsksSteadily(), GuessSession::new),
    /** Unsafe. Takes a cancel for confirmed as soon as it is sent. */
    EAGER(Tactics.STANDARD, EagerSession::new),
    /** Locks the parent while a child is unanswered, and first asks after five seconds. */
    WAIT(new LocksParent(), null),
    /** Each parent sweeps the displayed book as if it were alone. */
    NO_CLAIMS(new IgnoresClaims(), null),
    /** Each parent trades only on the venue that looked best when it sent its first child. */
    ONE_VENUE(new OneVenue(), null);

    /** The name of the real router's policy. */
    public static final String STANDARD_NAME = "standard";

    @SuppressWarnings("ImmutableEnumChecker")
    private final Tactics tactics;

    @SuppressWarnings("ImmutableEnumChecker")
    private final @Nullable BiFunction<Loop, OrderSession.Listener, Interposer> interposer;

    Baseline(Tactics tactics, @Nullable BiFunction<Loop, OrderSession.Listener, Interposer> interposer) {
        this.tactics = tactics;
        this.interposer = interposer;
    }

    public static Policy named(String name) {
        if (name.equals(STANDARD_NAME)) {
            return Policy.STANDARD;
        }
        List<String> names = Stream.of(values()).map(Baseline::label).toList();
        if (!names.contains(name)) {
            throw new IllegalArgumentException(
                    "there is no policy '" + name + "': choose " + STANDARD_NAME + " or one of " + names);
        }
        return values()[names.indexOf(name)];
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    @Override
    public Tactics tactics() {
        return tactics;
    }

    @Override
    public VenueAdapter adapter() {
        VenueAdapter real = Policy.STANDARD.adapter();
        return interposer == null ? real : new InterposingAdapter(real, interposer);
    }

    private static class AsksLate implements Tactics {
        @Override
        public long firstAskNs(VenueTiming venue, long spareNs) {
            return 5_000 * Time.MILLIS;
        }
    }

    private static final class LocksParent extends AsksLate {
        @Override
        public boolean tradesPastUnknown() {
            return false;
        }
    }

    /** Routers that guess ask at a fixed pace, and make no use of a venue's last time of entry. */
    private static final class AsksSteadily implements Tactics {
        private static final long PACE_NS = 100 * Time.MILLIS;

        @Override
        public long firstAskNs(VenueTiming venue, long spareNs) {
            return PACE_NS;
        }

        @Override
        public long askAgainNs(VenueTiming venue, int asked, Haste haste) {
            return PACE_NS;
        }

        @Override
        public long entryWindowNs(VenueTiming venue) {
            return 60_000 * Time.MILLIS;
        }
    }

    private static final class IgnoresClaims implements Tactics {
        @Override
        public boolean respectsClaims() {
            return false;
        }
    }

    private static final class OneVenue implements Tactics {
        @Override
        public List<Offer> split(List<Offer> offers, Terms terms, long size) {
            Offer best = Planner.bestSingle(offers, terms);
            return best == null ? List.of() : List.of(best);
        }

        @Override
        public boolean mayUse(Order order, String venue) {
            return order.children().isEmpty() || order.children().get(0).venue().equals(venue);
        }
    }
}
