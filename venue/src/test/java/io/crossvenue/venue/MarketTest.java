package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.market.FairPrices;
import io.crossvenue.venuefix.orders.Request;
import io.crossvenue.virtual.World;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MarketTest {
    private static final int CONTRACTS = 1000;

    @Test
    void theBooksHaveTheShapeThatTheSettingsAskFor() {
        Screen coarse = settled(0, "0.01");
        Screen fine = settled(1, "0.001");

        for (Screen screen : List.of(coarse, fine)) {
            assertThat(quantile(
                            perContract(c -> screen.asks.get(c).firstKey()
                                    - screen.bids.get(c).lastKey()),
                            0.5))
                    .isCloseTo(300, withinPercentage(10));
            assertThat(quantile(perContract(c -> screen.bids.get(c).size()), 0.5))
                    .isEqualTo(15);
            assertThat(quantile(levelSizes(screen), 0.5)).isCloseTo(685_00, withinPercentage(6));
            assertThat(quantile(levelSizes(screen), 0.9)).isCloseTo(6000_00, withinPercentage(8));
        }
        assertThat(quantile(perContract(c -> Math.abs(coarse.mid(c) - fine.mid(c))), 0.5))
                .isCloseTo(100, withinPercentage(15));
        assertThat(coarse.asks.values()).allMatch(side -> side.keySet().stream().allMatch(price -> price % 100 == 0));
        assertThat(fine.asks.values()).anyMatch(side -> side.firstKey() % 100 != 0);
    }

    @Test
    void aVenueMakesItsShareOfTheUpdatesWithZipfSkewAndRecordsHowMany() {
        Rig rig = rig("", "");
        Screen screen = rig.watch(CONTRACTS);
        rig.run(100);
        screen.updates.clear();
        rig.run(5000);

        assertThat(screen.updateCount()).isCloseTo(5 * 200_000L / 6, withinPercentage(1));
        assertThat((double) screen.updates.get(0) / screen.updates.get(9)).isCloseTo(10, withinPercentage(15));
        assertThat(rig.recorded("stats"))
                .hasSize(5)
                .allSatisfy(
                        line -> assertThat(line.get("updates").asLong()).isCloseTo(200_000L / 6, withinPercentage(1)));

        rig.play("do: 'rate', perSec: 1, updatesPerSec: 60000");
        screen.updates.clear();
        rig.run(2000);
        assertThat(screen.updateCount()).isCloseTo(20_000L, withinPercentage(2));
    }

    @Test
    void quotesFollowTheFairPriceThatAnyoneCanComputeThroughAJump() {
        Rig rig = rig("venueGap: '0'", "venue: {latencyMs: 50}, startMicros: " + (World.EPOCH_MICROS - 60_000_000));
        Screen screen = rig.watch(CONTRACTS);
        FairPrices fair = new FairPrices(1, CONTRACTS, 6, rig.config.market());
        String jump = "do: 'jump', contracts: 500, by: '-0.04'";
        double before = screen.mid(400);
        rig.play(jump);
        rig.run(90);
        assertThat(screen.mid(400)).isEqualTo(before);
        rig.run(3000);

        fair.jump((VenueEvent.Jump) Configs.read("{" + jump + "}", VenueEvent.class));
        fair.advanceTo(rig.world.wallMicros() - rig.config.startMicros());
        assertThat(quantile(perContract(c -> Math.abs(screen.mid(c) - fair.price(c))), 0.95))
                .isLessThan(100);
    }

    @Test
    void takenSizeComesInPiecesAndReturnsAfterTheRefillTime() {
        Rig rig = rig("movesPerSec: 0, rivalTakesPerSec: 0, updatesPerSec: 6, levels: 5", "");
        Screen screen = rig.watch(CONTRACTS);
        DeskConnection desk = rig.logOn();
        Supplier<Double> offered = () -> perContract(c -> screen.asks.get(c).values().stream()
                        .mapToLong(size -> size)
                        .sum())
                .sum();
        double before = offered.get();
        IntStream.range(0, CONTRACTS)
                .forEach(c -> desk.post(new Request.NewOrder("A-" + c, "C" + c, true, 9900, 3000_00, true, 0)));
        rig.run(2);
        double taken = before - offered.get();
        rig.run(250);

        assertThat((before - offered.get()) / taken).isCloseTo(Math.exp(-1), withinPercentage(15));
        assertThat(rig.recorded("fill", "size")).contains("1").hasSizeGreaterThan(3 * CONTRACTS);
    }

    @Test
    void inAFastMarketBooksNeverCrossAndEveryRestingChildIsAccountedFor() {
        Rig rig =
                rig("movesPerSec: 3000, rivalTakesPerSec: 4000", "venue: {tick: '0.001'}, faults: {partialFill: 0.3}");
        Screen screen = rig.watch(1);
        screen.afterBatch = () -> {
            if (!screen.bids.get(0).isEmpty() && !screen.asks.get(0).isEmpty()) {
                assertThat(screen.bids.get(0).lastKey())
                        .isLessThan(screen.asks.get(0).firstKey());
            }
        };
        DeskConnection desk = rig.logOn();
        Random random = new Random(3);
        for (int n = 0; n < 2000; n++) {
            boolean buy = random.nextBoolean();
            int touch = Objects.requireNonNullElse(screen.asks.get(0).ceilingKey(0), 9900);
            desk.send(
                    new Request.NewOrder("A-" + n, "C0", buy, touch + 10 * random.nextInt(-40, 10), 500_00, false, 0));
            desk.cancel("A-" + (n - 30));
        }
        rig.play("do: 'venueHalt'");
        int fillsAtHalt = rig.recorded("fill").size();
        rig.run(1000);
        assertThat(rig.recorded("fill")).hasSize(fillsAtHalt);
        rig.play("do: 'rate', updatesPerSec: 0");
        rig.run(20);
        assertThat(rig.watch(1).book()).isEqualTo(screen.book());
        rig.play("do: 'close', contract: 'C0'");

        assertThat(rig.recorded("done", "id")).hasSize(2000).doesNotHaveDuplicates();
        assertThat(rig.recorded("fill", "liquidity")).contains("maker", "taker");
        assertThat(rig.recorded("cancel", "lostToFill")).contains("true");
    }

    @Test
    void aSeedReplaysExactly() {
        LongSupplier history = () -> {
            Rig rig = rig("", "venue: {latencyMs: {median: 2, p99: 5}}, faults: {lateAck: 0.5, partialFill: 0.5}");
            rig.watch(50);
            DeskConnection desk = rig.logOn();
            IntStream.range(0, 200).forEach(n -> desk.take("A-" + n, 99, 300));
            return rig.world.fingerprint();
        };

        assertThat(history.getAsLong()).isEqualTo(history.getAsLong());
    }

    private static Rig rig(String market, String keys) {
        return new Rig("contracts: " + CONTRACTS + ", venueCount: 6, market: " + Configs.market(market)
                + (keys.isEmpty() ? "" : ", " + keys));
    }

    private static Screen settled(int index, String tick) {
        Rig rig = rig("", "name: 'v" + index + "', venueIndex: " + index + ", venue: {tick: '" + tick + "'}");
        Screen screen = rig.watch(CONTRACTS);
        rig.run(5000);
        return screen;
    }

    private static DoubleStream perContract(IntToDoubleFunction figure) {
        return IntStream.range(0, CONTRACTS).mapToDouble(figure);
    }

    private static DoubleStream levelSizes(Screen screen) {
        return screen.bids.values().stream()
                .flatMap(side -> side.values().stream())
                .mapToDouble(size -> size);
    }

    private static double quantile(DoubleStream values, double share) {
        double[] sorted = values.sorted().toArray();
        return sorted[(int) (share * sorted.length)];
    }
}
