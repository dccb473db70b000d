package io.crossvenue.outside.client;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Random choices. Faults on real machines never repeat exactly, so there is no seed. */
final class Chance {
    private Chance() {}

    static boolean percent(int share) {
        return between(1, 100) <= share;
    }

    static int between(int least, int most) {
        return ThreadLocalRandom.current().nextInt(least, most + 1);
    }

    static <T> T oneOf(List<T> choices) {
        return choices.get(between(0, choices.size() - 1));
    }

    static void pause(int leastMs, int mostMs) throws InterruptedException {
        Thread.sleep(between(leastMs, mostMs));
    }
}
