package io.crossvenue.api.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two engines of one trader, with coarse clocks that are set back and forth, reconnect at random. Their messages and the
 * routers' calls are lost and held up. {@code -Dseeds=N} runs more.
 */
@Tag("slow")
class RandomEnginesTest {
    private static final int STEPS = 200;

    static LongStream seeds() {
        // The first five once broke a promise.
        return LongStream.concat(
                LongStream.of(151, 1548, 1984, 4465, 5849), LongStream.rangeClosed(1, Long.getLong("seeds", 100)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerStaysTrue(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Bench bench = new Bench();
        LedgerFront cluster = bench.cluster;
        List<RandomEngine> engines = List.of(
                new RandomEngine(bench, random.split(), "one", "RAIN"),
                new RandomEngine(bench, random.split(), "two", random.nextBoolean() ? "RAIN" : "SNOW"));
        cluster.faults = random.split();
        SplittableRandom limits = new SplittableRandom(-seed);
        for (int step = 0; step < STEPS; step++) {
            engines.get(random.nextInt(2)).step();
            cluster.sessionsDown = random.nextInt(100) < (cluster.sessionsDown ? 80 : 1);
            cluster.amendmentsTooFast = random.nextInt(100) < (cluster.amendmentsTooFast ? 70 : 2);
            cluster.amendmentsOverLimit = limits.nextInt(8) == 0;
            pauseALittle(bench, random);
        }

        cluster.faults = null;
        cluster.sessionsDown = false;
        cluster.amendmentsTooFast = false;
        cluster.amendmentsOverLimit = false;
        recoverAndCheck(bench, engines, seed);
    }

    /** A main engine and its backup trade on one shard, and a third on the other. Their router stalls, often over a Logon. */
    @ParameterizedTest
    @MethodSource("seeds")
    void andSoDoThoseThatSpeakForAllOfATradersEnginesAndShards(long seed) {
        assertThat(runThreeEngines(seed).broken()).as("seed %d", seed).isEmpty();
    }

    private static TradersPromises runThreeEngines(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Bench bench = new Bench(TwoShardFront::new);
        TwoShardFront cluster = (TwoShardFront) bench.front;
        TradersPromises trader = new TradersPromises(cluster);
        List<RandomEngine> engines = Stream.of("main", "backup", "third")
                .map(name -> {
                    String symbol = name.equals("third") ? "RAIN" : "SNOW";
                    return new RandomEngine(bench, random.split(), name, symbol, cluster.of(symbol), trader);
                })
                .toList();
        cluster.shards.forEach(shard -> shard.faults = random.split());

        for (int step = 0; step < STEPS; step++) {
            engines.get(random.nextInt(engines.size())).step();
            if (random.nextInt(30) == 0) {
                bench.router.pauseFor(Duration.ofMillis(random.nextInt(1_500)));
            } else if (random.nextInt(50) == 0) {
                trader.lapse("main");
            }
            pauseALittle(bench, random);
        }
        cluster.shards.forEach(shard -> shard.faults = null);
        recoverAndCheck(bench, engines, seed);
        return trader;
    }

    private static void pauseALittle(Bench bench, SplittableRandom random) {
        bench.world.runFor(Duration.ofMillis(random.nextInt(3) > 0 ? random.nextInt(3) : random.nextInt(300)));
    }

    private static void recoverAndCheck(Bench bench, List<RandomEngine> engines, long seed) {
        bench.pass(5); // A port that has failed a Logon stays shut for a while.
        engines.forEach(RandomEngine::recover);
        bench.pass(10);

        for (RandomEngine engine : engines) {
            assertThat(engine.promises().broken()).as("seed %d", seed).isEmpty();
            assertThat(engine.unanswered())
                    .as("seed %d, unanswered after %s", seed, engine.lastHeard())
                    .isEmpty();
        }
        assertThat(bench.count(FixEvent.SESSION_FAILED)).isZero();
    }
}
