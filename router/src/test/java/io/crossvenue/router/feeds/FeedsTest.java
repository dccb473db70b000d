package io.crossvenue.router.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.SessionPace;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.platform.Host;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two shards on one connection, to a venue that serves each symbol only under its newest key. */
class FeedsTest {
    private final World world = new World(1);
    private final Map<String, Integer> keys = new HashMap<>();
    private Host host;
    private Feeds feeds;
    private Held first;
    private Held second;
    private FeedSession.Listener venue;
    private int dials;
    private boolean paused;

    @BeforeEach
    void connect() {
        host = world.machine("router").start();
        feeds = new Feeds(
                host, host.newLoop("feeds"), List.of(new Feeds.Source("alder", SessionPace.BRISK, this::dial)), 3);
        first = new Held(0);
        venue.opened();
        second = new Held(1);
        first.list("A");
        second.list("B");
    }

    @Test
    void eachShardsBookEndsAsAPlainMapOfItsOwnUpdatesDoes() {
        Random random = new Random(7);
        List<Map<Integer, Long>> asks = List.of(new TreeMap<>(), new TreeMap<>());
        first.feeds.leading(true);

        for (int update = 1; update <= 3 * FeedQueue.APPLIED_IN_A_TURN; update++) {
            int shard = random.nextInt(2);
            int price = 100 * (1 + random.nextInt(99));
            long size = random.nextInt(3) == 0 ? 0 : update;
            venue.level(keys.get(shard == 0 ? "A" : "B"), false, price, Sizes.of(size));
            asks.get(shard).compute(price, (unused, old) -> size == 0 ? null : size);
            if (update < 30_000 && random.nextInt(100) == 0) { // The rest is more than one turn applies.
                venue.caughtUp(update);
                world.runFor(Duration.ofNanos(random.nextInt(300_000)));
            }
        }
        world.runFor(Duration.ofMillis(20));

        assertThat(first.asks()).isEqualTo(asks.get(0));
        assertThat(second.asks()).isEqualTo(asks.get(1));
        assertThat(dials).isOne();
    }

    @Test
    void aLeaderHearsAtOnceAndAFollowerWithinTenMilliseconds() {
        first.feeds.leading(true);
        turn();
        world.runFor(Duration.ofNanos(feeds.untilFollowersTurnNs()));

        venue.caughtUp(5);
        turn();
        assertThat(List.of(first.caughtUp(), second.caughtUp())).containsExactly(5L, 0L);
        assertThat(paused).isFalse();

        world.runFor(Duration.ofMillis(10));
        assertThat(second.caughtUp()).isEqualTo(5);
    }

    @Test
    void aNewLeaderDoesNotWaitForTheFollowersTurn() {
        first.feeds.leading(true);
        turn();
        world.runFor(Duration.ofNanos(feeds.untilFollowersTurnNs()));
        venue.caughtUp(5);

        second.feeds.leading(true);
        turn();

        assertThat(second.caughtUp()).isEqualTo(5);
    }

    @Test
    void aShardThatAsksLateForASymbolDoesNotTakeItFromItsNewContract() {
        second.list("MOVED");
        first.list("MOVED"); // From an older desk, in a log that is being replayed.
        first.list("A2");

        venue.reset(keys.get("MOVED"), FeedSession.SymbolState.OPEN);
        venue.level(keys.get("MOVED"), false, 4_000, 9_00);
        turn();

        assertThat(second.book().state()).isEqualTo(Book.State.OPEN);
        assertThat(second.asks()).isEqualTo(Map.of(4_000, 9L));
        assertThat(first.asks()).isEmpty();
    }

    @Test
    void aBreakEmptiesEveryShardsBooksAndEachAsksAgain() {
        venue.reset(keys.get("A"), FeedSession.SymbolState.OPEN);
        venue.reset(keys.get("B"), FeedSession.SymbolState.OPEN);

        venue.closed("a gap");
        world.runFor(Duration.ofMillis(60));
        venue.opened();
        turn();

        assertThat(List.of(first.book().state(), second.book().state())).containsOnly(Book.State.AWAITED);
        assertThat(keys).containsOnlyKeys("A", "B");
    }

    @Test
    void whatAShardAskedOfAnEarlierConnectionIsIgnored() {
        venue.closed("a gap");
        world.runFor(Duration.ofMillis(60));
        venue.opened();

        feeds.subscribe(feeds.queues.get(0), 0, 1, Map.of(0, "STALE"), 0);
        turn();

        assertThat(keys).containsOnlyKeys("A", "B");
    }

    @Test
    void aShardThatJoinsLateLearnsOfAHalt() {
        venue.halted(true);

        assertThat(new Held(1).market.feed("alder").halted()).isTrue();
    }

    @Test
    void aHaltOutlastsABreakUntilANewBatchSaysNothingOfIt() {
        venue.halted(true);
        Held shard = new Held(1);
        venue.closed("a gap");
        world.runFor(Duration.ofMillis(60));
        assertThat(shard.market.feed("alder").halted()).isTrue();
        venue.opened();
        turn();
        assertThat(shard.market.feed("alder").halted()).isTrue();

        venue.caughtUp(1);
        turn();

        assertThat(shard.market.feed("alder").halted()).isFalse();
    }

    @Test
    void aShardThatLeavesTooMuchUnreadGetsNewBooksAndNoGap() {
        int key = keys.get("A");
        venue.reset(key, FeedSession.SymbolState.OPEN);
        venue.caughtUp(1);

        for (int size = 1; size <= FeedQueue.WAITING_MAX; size++) {
            venue.level(key, false, 4_000, Sizes.of(size));
        }
        world.runFor(Duration.ofMillis(60));

        assertThat(first.book().state()).isEqualTo(Book.State.AWAITED);
        assertThat(first.asks()).isEmpty();
        assertThat(dials).isEqualTo(2);
    }

    @Test
    void keysAndPricesOutOfRangeAreIgnored() {
        venue.level(-1, false, 4_000, 1_00);
        venue.level(Integer.MAX_VALUE - 3, false, 4_000, 1_00);
        venue.level(99, false, 4_000, 1_00);
        venue.level(keys.get("A"), false, (1 << 16) + 4_000, 1_00);
        venue.level(keys.get("A"), false, -4_000, 1_00);
        venue.reset(99, FeedSession.SymbolState.OPEN);
        turn();

        assertThat(first.asks()).isEmpty();
        assertThat(first.book().side(Side.BUY).depth()).isZero();
    }

    /** Long enough for a few hops between threads. */
    private void turn() {
        world.runFor(Duration.ofMillis(2));
    }

    private FeedSession dial(FeedSession.Listener listener) {
        dials++;
        venue = listener;
        keys.clear();
        return new FeedSession() {
            @Override
            public void subscribe(Map<Integer, String> symbolsByKey) {
                symbolsByKey.forEach((key, symbol) -> keys.put(symbol, key));
            }

            @Override
            public void pause(boolean now) {
                paused = now;
            }

            @Override
            public void close() {}
        };
    }

    /** A shard with one contract. */
    private final class Held {
        final Market market;
        final ShardFeeds feeds;
        private final String contract;
        private Desk desk = Desk.EMPTY;

        Held(int shard) {
            market = new Market(shard, 2);
            contract = IntStream.range(0, 100)
                    .mapToObj(number -> "C" + number)
                    .filter(name -> OrderIds.shardOfContract(name, 2) == shard)
                    .findFirst()
                    .orElseThrow();
            feeds = FeedsTest.this.feeds.join(host.newLoop("shard-" + shard), market);
            FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
            change(new DeskChange.PutVenues(List.of(new VenueTerms("alder", Finality.ORDERED, 100, 100, 0, free))));
        }

        void list(String symbol) {
            change(new DeskChange.PutContracts(
                    List.of(new Contract(contract, "", List.of(new Listing("alder", symbol, Outcome.YES))))));
        }

        Book book() {
            return market.books(contract).get(0);
        }

        long caughtUp() {
            return market.feed("alder").caughtUpMicros();
        }

        Map<Integer, Long> asks() {
            Ladder ladder = book().side(Side.SELL);
            Map<Integer, Long> levels = new TreeMap<>();
            for (int rank = 0; rank < ladder.depth(); rank++) {
                levels.put(ladder.price(rank), Sizes.whole(ladder.size(rank)));
            }
            return levels;
        }

        private void change(DeskChange change) {
            desk = desk.after(new Revision(desk.revision() + 1, 0, "ops", 1, change));
            market.follow(desk);
            feeds.subscribe();
            turn();
        }
    }
}
