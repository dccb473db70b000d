package io.crossvenue.core.market;

import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import org.jspecify.annotations.Nullable;

/** One contract on one venue, in prices of YES whichever outcome the venue lists. */
public final class Book {
    private final String contract;
    private final VenueBooks feed;
    private final Listing listing;
    private final Outcome listed;
    private final Ladder bids = new Ladder(true);
    private final Ladder asks = new Ladder(false);
    private State state = State.AWAITED;

    private ListingTerms published = ListingTerms.NONE;
    /** The largest tick that every price shown so far is on. */
    private int shownTick;

    /** Its place among its feed's books. */
    int key;

    @Nullable
    Watcher watcher;

    /** What the feed has said of the contract. */
    public enum State {
        /** No snapshot since the feed last broke. */
        AWAITED,
        OPEN,
        CLOSED,
        UNLISTED
    }

    /** Hears a book change. */
    public interface Watcher {
        void levelChanged(Book book, Side maker, int price, long size);

        void stateChanged();
    }

    Book(String contract, VenueBooks feed, Listing listing) {
        this.contract = contract;
        this.feed = feed;
        this.listing = listing;
        listed = listing.outcome();
    }

    public String contract() {
        return contract;
    }

    public VenueBooks feed() {
        return feed;
    }

    public String venue() {
        return feed.venue();
    }

    /** The desk's rules, under what the venue has published. If it publishes no tick, its prices may show a finer one. */
    public ListingRules rulesUnder(ListingRules desk) {
        return (shownTick % desk.tick() == 0 ? desk : desk.withTick(gcd(desk.tick(), shownTick))).under(published);
    }

    public Listing listing() {
        return listing;
    }

    public State state() {
        return state;
    }

    /** The orders that rest on this side. */
    public Ladder side(Side maker) {
        return maker == Side.BUY ? bids : asks;
    }

    public void watch(@Nullable Watcher newWatcher) {
        watcher = newWatcher;
    }

    void reset(State newState) {
        state = newState;
        shownTick = 0;
        bids.clear();
        asks.clear();
        stateChanged();
    }

    void stateChanged() {
        if (watcher != null) {
            watcher.stateChanged();
        }
    }

    void publish(ListingTerms terms) {
        if (!terms.equals(published)) {
            published = terms;
            stateChanged();
        }
    }

    void set(Side venueSide, int venuePrice, long size) {
        if (published.tick() == 0) {
            shownTick = gcd(venuePrice, shownTick);
        }
        Side maker = listed.side(venueSide, Outcome.YES);
        int price = listed.price(venuePrice, Outcome.YES);
        side(maker).set(price, size);
        if (watcher != null) {
            watcher.levelChanged(this, maker, price, size);
        }
    }

    private static int gcd(int a, int b) {
        return b == 0 ? a : gcd(b, a % b);
    }
}
