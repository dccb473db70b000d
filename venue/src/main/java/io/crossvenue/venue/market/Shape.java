package io.crossvenue.venue.market;

import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.config.MarketSettings;
import io.crossvenue.venue.random.LogNormal;
import io.crossvenue.venuefix.orders.Quantities;
import java.util.random.RandomGenerator;

/** The distributions that a market's settings stand for, on one venue's ticks. Prices are in ten-thousandths, and sizes in hundredths. */
final class Shape {
    static final int CENT = 100;
    /** With a median of 685, this puts a tenth of levels over 6,000. */
    private static final double LEVEL_SIGMA = 1.693;

    private static final long LEVEL_MAX = 100_000_000;
    private static final double SPREAD_SIGMA = 0.35;
    /** The median distance between two standard normal draws. */
    private static final double MEDIAN_DISTANCE = 0.9539;

    private static final LogNormal RIVAL_ORDERS = LogNormal.withP99(300, 12_000);
    private static final long RIVAL_ORDER_MAX = 1_000_000;
    private static final double TINY_ORDER_SHARE = 0.03;
    private static final int RIVAL_REACH = 4 * CENT;

    final int levels;
    final int tick;
    /** The distance between levels. */
    final int step;

    final long sizeStep;

    private final RandomGenerator random;
    /** Where quotes stand has its own stream, so that it does not depend on what the desk takes. */
    private final RandomGenerator placing;

    private final LogNormal levelSizes;
    private final LogNormal spreads;
    private final double offsetSigma;

    Shape(MarketSettings market, int tick, long sizeStep, RandomGenerator random, RandomGenerator placing) {
        this.placing = placing;
        this.tick = tick;
        this.sizeStep = sizeStep;
        this.random = random;
        levels = market.levels();
        step = tick * Math.max(1, Math.round((float) CENT / tick));
        levelSizes = new LogNormal(market.topSize(), LEVEL_SIGMA);
        spreads = new LogNormal(market.spread().movePointRight(4).doubleValue(), SPREAD_SIGMA);
        double sigma = market.venueGap().movePointRight(4).doubleValue() / MEDIAN_DISTANCE;
        // Rounding to the levels' grid scatters mid prices too.
        offsetSigma = Math.sqrt(Math.max(0, sigma * sigma - step * step / 12.0));
    }

    long levelSize() {
        return size(levelSizes, random, LEVEL_MAX);
    }

    /** A size within a tenth of this one. */
    long near(long size) {
        long steps = size / sizeStep;
        return Math.round((double) steps * (0.9 + 0.2 * random.nextDouble())) * sizeStep;
    }

    double spread() {
        return Math.min(0.9 * Books.DOLLAR, spreads.sample(placing));
    }

    /** How far this venue's mid price is from the fair one. */
    double offset() {
        return offsetSigma * placing.nextGaussian();
    }

    /** Where a ladder's prices fall within a step. */
    int phase() {
        return tick * placing.nextInt(step / tick);
    }

    long takerSize(RandomGenerator rivals) {
        return size(RIVAL_ORDERS, rivals, RIVAL_ORDER_MAX);
    }

    /** How far beyond the fair price a rival's limit lies: as far as the desk's own default. */
    int takerReach(RandomGenerator rivals) {
        return (int) (spreads.median() / 2) + CENT + rivals.nextInt(RIVAL_REACH + 1);
    }

    /** Some resting orders are for a size step or two, where rounding makes the fee highest. */
    long restingSize(RandomGenerator pieces) {
        return pieces.nextDouble() < TINY_ORDER_SHARE
                ? (1 + pieces.nextInt(2)) * sizeStep
                : size(RIVAL_ORDERS, pieces, RIVAL_ORDER_MAX);
    }

    private long size(LogNormal contracts, RandomGenerator draws, long contractsMax) {
        long stepsEach = Quantities.ONE / sizeStep;
        long steps = Math.round(contracts.sample(draws) * (double) stepsEach);
        return Math.max(1, Math.min(contractsMax * stepsEach, steps)) * sizeStep;
    }
}
