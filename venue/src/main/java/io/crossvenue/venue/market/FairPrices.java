package io.crossvenue.venue.market;

import io.crossvenue.venue.config.MarketSettings;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.venue.random.Zipf;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * Each contract's fair price over time, in ten-thousandths of a dollar, and the venues that list it. It follows from
 * the seed alone, so processes agree without talking. Contracts and venues are numbered from 0. For one thread.
 */
public final class FairPrices {
    private static final int LEAST = 300;
    private static final int MOST = 9700;
    private static final int CENT = 100;

    private final int[] walked;
    // Kept apart from the walk, so that it makes no lasting difference exactly when a process hears of a jump.
    private final int[] jumped;
    private final long[] listings;
    private final Zipf movers;
    private final RandomGenerator moves;
    private final double meanGapMicros;
    private double nextMoveMicros;

    public FairPrices(long seed, int contracts, int venues, MarketSettings market) {
        RandomGenerator starts = Streams.of(seed, "fair prices");
        walked = new int[contracts];
        Arrays.setAll(walked, contract -> starts.nextInt(500, 9501));
        jumped = new int[contracts];
        RandomGenerator listing = Streams.of(seed, "listings");
        listings = new long[contracts];
        Arrays.setAll(listings, contract -> drawListing(listing, venues, market.listedShare()));
        movers = new Zipf(contracts, market.skew());
        moves = Streams.of(seed, "moves");
        meanGapMicros = market.still() ? Double.POSITIVE_INFINITY : 1e6 / market.movesPerSec();
        nextMoveMicros = meanGapMicros * Streams.exponential(moves);
    }

    public int price(int contract) {
        return Math.max(LEAST, Math.min(MOST, walked[contract] + jumped[contract]));
    }

    public boolean listed(int contract, int venue) {
        return (listings[contract] >>> venue & 1) != 0;
    }

    /** Plays the moves up to this long after the shared start. An earlier time than before changes nothing. */
    public void advanceTo(long sinceStartMicros) {
        advanceTo(sinceStartMicros, contract -> {});
    }

    /** The same, naming each contract just after it has moved. */
    public void advanceTo(long sinceStartMicros, IntConsumer moved) {
        while (nextMoveMicros <= (double) sinceStartMicros) {
            int contract = movers.sample(moves);
            int step = moves.nextBoolean() ? CENT : -CENT;
            int next = walked[contract] + step;
            walked[contract] += next < LEAST || next > MOST ? -step : step;
            nextMoveMicros += meanGapMicros * Streams.exponential(moves);
            moved.accept(contract);
        }
    }

    public void jump(VenueEvent.Jump jump) {
        int by = jump.by().movePointRight(4).intValueExact();
        for (int contract = 0; contract < Math.min(jump.contracts(), jumped.length); contract++) {
            jumped[contract] += by;
        }
    }

    private static long drawListing(RandomGenerator random, int venues, double share) {
        long listing = 0;
        for (int venue = 0; venue < venues; venue++) {
            listing |= random.nextDouble() < share ? 1L << venue : 0;
        }
        while (Long.bitCount(listing) < Math.min(2, venues)) {
            listing |= 1L << random.nextInt(venues);
        }
        return listing;
    }
}
