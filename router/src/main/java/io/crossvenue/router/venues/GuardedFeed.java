package io.crossvenue.router.venues;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.PriceGrid;
import io.crossvenue.core.money.Dollars;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An adapter's session behind an {@link AdapterGuard}. */
public final class GuardedFeed implements FeedSession {
    private final Listener router;
    private final AdapterGuard guard;
    private final @Nullable FeedSession session;

    public GuardedFeed(
            VenueAccess access,
            BiFunction<VenueAccess, Listener, FeedSession> open,
            Listener router,
            Consumer<Throwable> faults) {
        this.router = router;
        guard = new AdapterGuard(access, faults, router::closed);
        session = guard.open(lent -> open.apply(lent, new Heard()), FeedSession::close);
    }

    @Override
    public void subscribe(Map<Integer, String> symbolsByKey) {
        guard.call(() -> session().subscribe(symbolsByKey));
    }

    @Override
    public void pause(boolean paused) {
        guard.call(() -> session().pause(paused));
    }

    @Override
    public void close() {
        guard.call(() -> session().close());
    }

    private FeedSession session() {
        return Objects.requireNonNull(session);
    }

    /** A null is refused first, so that it counts as the adapter's failure. */
    private final class Heard implements Listener {
        @Override
        public void opened() {
            guard.hear(() -> router.opened());
        }

        @Override
        public void reset(int key, SymbolState state) {
            Objects.requireNonNull(state);
            guard.hear(() -> router.reset(key, state));
        }

        @Override
        public void level(int key, boolean bid, int price, long size) {
            guard.hear(() -> router.level(key, bid, price, size));
        }

        @Override
        public void terms(int key, ListingTerms terms) {
            terms(key, terms, PriceGrid.UNIFORM);
        }

        @Override
        public void terms(int key, ListingTerms terms, PriceGrid grid) {
            Objects.requireNonNull(grid);
            Objects.requireNonNull(terms);
            guard.hear(() -> router.terms(key, terms, grid));
        }

        @Override
        public void resolved(int key, int payout) {
            if (payout < 0 || payout > Dollars.ONE) {
                throw new IllegalArgumentException("a payout must be from 0 to " + Dollars.ONE + ", not " + payout);
            }
            guard.hear(() -> router.resolved(key, payout));
        }

        @Override
        public void halted(boolean halted) {
            guard.hear(() -> router.halted(halted));
        }

        @Override
        public void caughtUp(long venueMicros) {
            guard.hear(() -> router.caughtUp(venueMicros));
        }

        @Override
        public void closed(String why) {
            guard.hear(() -> router.closed(why));
        }
    }
}
