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
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeedReaderTest {
    private final World world = new World(1);
    private final Market market = new Market(0, 1);
    private final Map<String, Integer> keys = new HashMap<>();
    private Desk desk = Desk.EMPTY;
    private ShardFeeds reader;
    private FeedSession.Listener newest;
    private boolean confirmsClose = true;
    private int dials;
    private boolean paused;

    @BeforeEach
    void connect() {
        Host host = world.machine("router").start();
        Loop loop = host.newLoop("shard");
        reader = new Feeds(host, loop, List.of(new Feeds.Source("alder", SessionPace.BRISK, this::dial)), 1)
                .join(loop, market);
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        change(new DeskChange.PutVenues(List.of(new VenueTerms("alder", Finality.ORDERED, 100, 100, 0, free))));
        list("other", "OTHER");
        list("C", "S0");
        newest.opened();
        turn();
        newest.reset(keys.get("OTHER"), FeedSession.SymbolState.OPEN);
        newest.caughtUp(1);
    }

    @Test
    void aReplacedSymbolCostsNoOtherBookAndIsNoLongerHeard() {
        Book old = market.books("C").get(0);

        list("C", "S1");
        newest.reset(keys.get("S0"), FeedSession.SymbolState.UNLISTED);
        newest.reset(keys.get("S1"), FeedSession.SymbolState.CLOSED);
        turn();

        assertThat(market.books("other").get(0).state()).isEqualTo(Book.State.OPEN);
        assertThat(market.books("C").get(0).state()).isEqualTo(Book.State.CLOSED);
        assertThat(market.feed("alder").books()).doesNotContain(old);
        assertThat(market.feed("alder").unlisted()).isEmpty();
    }

    @Test
    void unusedSubscriptionsAreShedTogetherAndThatIsNoBreak() {
        for (int n = 1; n <= 1_001; n++) {
            list("C", "S" + n);
        }
        world.runFor(Duration.ofMillis(60));
        newest.opened();
        turn();
        newest.reset(keys.get("S1001"), FeedSession.SymbolState.OPEN);
        turn();

        assertThat(dials).isEqualTo(2);
        assertThat(keys).containsOnlyKeys("OTHER", "S1001");
        assertThat(market.feed("alder").books()).hasSize(2);
        assertThat(market.books("C").get(0).state()).isEqualTo(Book.State.OPEN);
        assertThat(world.counts()).doesNotContainKey("RouterEvent.FEED_BROKE");
    }

    @Test
    void whatAnAdapterSaysAfterItHasClosedIsIgnored() {
        FeedSession.Listener old = newest;
        int key = keys.get("OTHER");

        old.closed("the socket dropped");
        old.reset(key, FeedSession.SymbolState.OPEN);
        old.caughtUp(2);
        old.closed("and so did its other thread");
        world.runFor(Duration.ofMillis(60));

        assertThat(market.feed("alder").live()).isFalse();
        assertThat(market.books("other").get(0).state()).isEqualTo(Book.State.AWAITED);
        assertThat(dials).isEqualTo(2);
    }

    @Test
    void aVenueThatRefusesHandshakesIsDialledAtItsAdaptersPace() {
        Host host = world.machine("other").start();
        Loop loop = host.newLoop("feeds");
        long startNs = loop.nowNs();
        List<Long> dialledSec = new ArrayList<>();
        SessionPace slow = new SessionPace(Duration.ofSeconds(1), Duration.ofSeconds(4), Duration.ofSeconds(1));
        new Feeds(
                        host,
                        loop,
                        List.of(new Feeds.Source("birch", slow, listener -> {
                            dialledSec.add(
                                    Duration.ofNanos(loop.nowNs() - startNs).toSeconds());
                            loop.execute(() -> listener.closed("refused"));
                            return dial(listener);
                        })),
                        1)
                .join(loop, new Market(0, 1));

        world.runFor(Duration.ofSeconds(12));

        assertThat(dialledSec).containsExactly(0L, 1L, 3L, 7L, 11L);
    }

    @Test
    void aSilentFeedIsReplacedEvenIfItNeverConfirmsItsClose() {
        confirmsClose = false;

        world.runFor(Duration.ofSeconds(1));

        assertThat(market.feed("alder").live()).isFalse();
        assertThat(dials).isEqualTo(2);
    }

    @Test
    void aFollowerReadsAHundredTimesASecond() {
        int reads = 0;
        for (int tenths = 0; tenths < 10_000; tenths++) {
            world.runFor(Duration.ofNanos(100_000));
            if (!paused) {
                newest.caughtUp(2 + tenths);
                reads++;
            }
        }

        assertThat(reads).isBetween(99, 101);
        assertThat(dials).isOne();
    }

    @Test
    void aFollowerThatMayBeBehindReadsOnUntilItHasCaughtUp() {
        for (int size = 1; size <= 4_000; size++) {
            newest.level(keys.get("OTHER"), true, 5_000, Sizes.of(size));
        }
        newest.caughtUp(2);
        turn();
        assertThat(paused).isFalse();

        newest.caughtUp(3);
        turn();

        assertThat(paused).isTrue();
    }

    @Test
    void aNewLeaderReadsAtOnceAndFromThenOn() {
        turn();
        assertThat(paused).isTrue();

        reader.leading(true);
        turn();
        assertThat(paused).isFalse();
        newest.caughtUp(2);
        turn();

        assertThat(paused).isFalse();
    }

    @Test
    void aPauseThatWasOnItsWayDoesNotReachANewLeader() {
        reader.leading(true);

        turn();

        assertThat(paused).isFalse();
    }

    private void list(String contract, String symbol) {
        change(new DeskChange.PutContracts(
                List.of(new Contract(contract, "", List.of(new Listing("alder", symbol, Outcome.YES))))));
    }

    private void change(DeskChange change) {
        desk = desk.after(new Revision(desk.revision() + 1, 0, "ops", 1, change));
        market.follow(desk);
        reader.subscribe();
        turn();
    }

    private void turn() {
        world.runFor(Duration.ofNanos(1));
    }

    private FeedSession dial(FeedSession.Listener listener) {
        dials++;
        newest = listener;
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
            public void close() {
                if (confirmsClose) {
                    listener.closed("closed");
                }
            }
        };
    }
}
