package io.crossvenue.venue.random;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** Draws rank r, from 0, with a weight of 1 / (r + 1)^skew. A draw takes constant time, by the alias method. */
public final class Zipf {
    private final float[] keep;
    private final int[] alias;

    public Zipf(int ranks, double skew) {
        this(ranks, skew, rank -> true);
    }

    /** Never draws a rank that is left out, unless all are. */
    public Zipf(int ranks, double skew, IntPredicate included) {
        double[] weights = new double[ranks];
        Arrays.setAll(weights, rank -> included.test(rank) ? StrictMath.pow(rank + 1, -skew) : 0);
        double mean = Arrays.stream(weights).sum() / ranks;
        keep = new float[ranks];
        alias = new int[ranks];
        Arrays.setAll(alias, rank -> rank);

        // Two stacks in one array: ranks below the mean grow from the front, and the others from the back.
        int[] stacks = new int[ranks];
        int light = 0;
        int heavy = ranks;
        for (int rank = 0; rank < ranks; rank++) {
            stacks[weights[rank] < mean ? light++ : --heavy] = rank;
        }
        while (light > 0 && heavy < ranks) {
            int topped = stacks[--light];
            int donor = stacks[heavy];
            keep[topped] = (float) (weights[topped] / mean);
            alias[topped] = donor;
            weights[donor] -= mean - weights[topped];
            if (weights[donor] < mean) {
                heavy++;
                stacks[light++] = donor;
            }
        }
    }

    public int sample(RandomGenerator random) {
        double draw = random.nextDouble() * keep.length;
        int rank = (int) draw;
        return draw - rank < keep[rank] ? rank : alias[rank];
    }
}
