package io.crossvenue.venue;

import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.random.Zipf;
import io.crossvenue.venuefix.feed.FeedClient;
import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.OrderClient;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads one real venue of a ten-desks market, with no simulated latency, and prints what it achieves. Orders are open
 * loop, and each is timed from when it was due. Arguments: the record's path, the market's updates a second, and the
 * number of shards, each of which has three feed subscribers and one order session.
 *
 * <pre>{@code
 * mvn -q -pl venue -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
 * java @jvm/common.options @jvm/venue.options \
 *   -cp "venue/target/test-classes:venue/target/classes:$(cat venue/target/classpath)" \
 *   io.crossvenue.venue.VenueLoad "$(mktemp -d)/alder.jsonl" 2000000 6
 * }</pre>
 */
public final class VenueLoad {
    private static final int CONTRACTS = 30_000;
    private static final int ORDERS_PER_SEC = 3000;
    private static final int WARMUP_SEC = 10;
    private static final int TIMED_SEC = 20;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final RealHost host = new RealHost();
    private final Loop loop = host.newLoop("orders");
    private final LongAdder updatesHeard = new LongAdder();
    private final List<OrderClient> sessions = new ArrayList<>();
    private final long[] roundTripsNs = new long[(WARMUP_SEC + TIMED_SEC) * ORDERS_PER_SEC];
    private final Zipf contracts = new Zipf(CONTRACTS, 0.8);
    private final RandomGenerator random = new SplittableRandom(1);
    private long startNs;

    private VenueLoad() {}

    public static void main(String[] args) throws InterruptedException {
        String market = Configs.market(
                "updatesPerSec: " + args[1] + ", skew: 0.8, movesPerSec: 1000, rivalTakesPerSec: 10000, refillMs: 100");
        VenueConfig config = Configs.venue(
                "fix: '127.0.0.1:0', feed: '127.0.0.1:0', record: '%s', contracts: %d, venueCount: 6, market: %s"
                        .formatted(args[0], CONTRACTS, market));
        try (VenueProcess venue = VenueProcess.start(config)) {
            new VenueLoad().run(venue, Integer.parseInt(args[2]));
        }
    }

    private void run(VenueProcess venue, int shards) throws InterruptedException {
        for (int replica = 0; replica < 3; replica++) {
            Loop feeds = host.newLoop("subscribers");
            feeds.execute(() -> IntStream.range(0, shards)
                    .forEach(shard -> FeedClient.connect(host.network(null), feeds, venue.feedAddress(), new Counter())
                            .subscribe(IntStream.range(0, CONTRACTS)
                                    .filter(c -> c % shards == shard)
                                    .boxed()
                                    .collect(Collectors.toMap(c -> c, c -> "C" + c)))));
        }
        loop.execute(() -> IntStream.range(0, shards)
                .forEach(shard -> sessions.add(OrderClient.connect(
                        host.network(null),
                        loop,
                        loop::wallMicros,
                        venue.fixAddress(),
                        "S" + shard,
                        "alder",
                        null,
                        new Timer()))));
        loop.schedule(2_000_000_000L, () -> {
            startNs = loop.nowNs();
            send(0);
        });
        TimeUnit.SECONDS.sleep(2 + WARMUP_SEC);
        long[] before = totals();
        TimeUnit.SECONDS.sleep(TIMED_SEC);
        long[] after = totals();
        TimeUnit.SECONDS.sleep(1);
        host.close();

        long[] timed = Arrays.stream(roundTripsNs)
                .skip(WARMUP_SEC * ORDERS_PER_SEC)
                .sorted()
                .toArray();
        System.out.printf(
                "updates/s per replica %d; cores: engine %.2f, feed %.2f, one replica's subscribers %.2f; unanswered %d; ms: p50 %.2f, p99 %.2f, p999 %.2f, max %.2f%n",
                (after[0] - before[0]) / 3 / TIMED_SEC,
                (after[1] - before[1]) / 1e9 / TIMED_SEC,
                (after[2] - before[2]) / 1e9 / TIMED_SEC,
                (after[3] - before[3]) / 3e9 / TIMED_SEC,
                Arrays.stream(timed).filter(ns -> ns == 0).count(),
                timed[timed.length / 2] / 1e6,
                timed[timed.length * 99 / 100] / 1e6,
                timed[timed.length * 999 / 1000] / 1e6,
                timed[timed.length - 1] / 1e6);
    }

    private long[] totals() {
        return new long[] {updatesHeard.sum(), cpuNs("alder-engine"), cpuNs("alder-feed"), cpuNs("subscribers")};
    }

    private static long cpuNs(String threadName) {
        return Stream.of(THREADS.getThreadInfo(THREADS.getAllThreadIds()))
                .filter(thread -> thread != null && thread.getThreadName().startsWith(threadName))
                .mapToLong(ThreadInfo::getThreadId)
                .map(THREADS::getThreadCpuTime)
                .sum();
    }

    private long dueNs(int order) {
        return startNs + order * 1_000_000_000L / ORDERS_PER_SEC;
    }

    private void send(int order) {
        int contract = contracts.sample(random);
        boolean buy = random.nextBoolean();
        sessions.get(contract % sessions.size())
                .send(new Request.NewOrder(order + "-1", "C" + contract, buy, buy ? 9900 : 100, 300_00, true, 0));
        if (order + 1 < roundTripsNs.length) {
            loop.schedule(dueNs(order + 1) - loop.nowNs(), () -> send(order + 1));
        }
    }

    private final class Timer implements OrderClient.Listener {
        @Override
        public void received(Reply reply) {
            int order = Integer.parseInt(reply.id(), 0, reply.id().length() - 2, 10);
            roundTripsNs[order] = loop.nowNs() - dueNs(order);
        }

        @Override
        public void loggedOn(long venueMicros) {}

        @Override
        public void heartbeat(long venueMicros) {}

        @Override
        public void closed(String why) {
            throw new IllegalStateException(why);
        }
    }

    private final class Counter implements FeedClient.Listener {
        private long levels;

        @Override
        public void level(int key, boolean bid, int price, long size) {
            levels++;
        }

        @Override
        public void resolved(int key, int payout) {}

        @Override
        public void terms(int key, ListedTerms listed) {}

        @Override
        public void halted(boolean now) {}

        @Override
        public void caughtUp(long venueMicros) {
            updatesHeard.add(levels);
            levels = 0;
        }

        @Override
        public void opened() {}

        @Override
        public void reset(int key, Trading trading) {}

        @Override
        public void closed(String why) {
            throw new IllegalStateException(why);
        }
    }
}
