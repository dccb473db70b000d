package io.crossvenue.venue.record;

import io.crossvenue.venue.book.BookSide;
import io.crossvenue.venue.feed.Feed;
import io.crossvenue.venue.runtime.Context;

/**
 * Records every change of other firms' best price in the busiest contracts, so that the audit can judge each stop's trigger.
 * A phantom counts, since it is on the feed and is not the desk's.
 */
public final class OthersPrices implements BookSide.Watcher {
    private final Context context;
    private final Feed feed;
    private final Recorder recorder;
    /** By contract, the bid and then the offer. An empty side has 0. */
    private final int[] recorded = new int[2 * StandingPrices.CONTRACTS];

    public OthersPrices(Context context, Feed feed, Recorder recorder) {
        this.context = context;
        this.feed = feed;
        this.recorder = recorder;
    }

    @Override
    public void level(int contract, boolean bid, int price, long size) {
        if (contract < StandingPrices.CONTRACTS) {
            record(contract, bid);
        }
    }

    public void phantomsChanged() {
        for (int index = 0;
                index < Math.min(recorded.length, 2 * context.config().contracts());
                index++) {
            record(index / 2, index % 2 == 0);
        }
    }

    private void record(int contract, boolean bid) {
        BookSide side = feed.books().side(contract, bid);
        int best = 0;
        for (int level = 0; level < side.depth() && best == 0; level++) {
            best = side.others(level) > 0 ? side.price(level) : 0;
        }
        int phantom = feed.phantoms().best(contract, bid);
        best = best == 0 || (phantom != 0 && bid == (phantom > best)) ? phantom : best;
        int index = 2 * contract + (bid ? 0 : 1);
        if (best != recorded[index]) {
            recorded[index] = best;
            recorder.market(context.config().contractName(contract), bid, best);
        }
    }
}
