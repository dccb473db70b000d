package io.crossvenue.venuefix.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.crossvenue.platform.Address;
import io.crossvenue.venuefix.FakeSocket;
import io.crossvenue.venuefix.Mutations;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedTest {
    @Test
    void subscriptionsGoOneWayAndALongBatchComesBackWhole() {
        Ends ends = new Ends();
        ends.venue.deliver(ends.desk.drain(), 3);
        assertThat(ends.subscriptions).containsExactly("7 Zürich");

        ends.sendBatch(5000);
        ends.desk.deliver(ends.venue.drain(), 1001);
        assertThat(ends.resets).containsExactly(Trading.OPEN);
        assertThat(ends.levels).isEqualTo(5000);
        assertThat(ends.sizes).isEqualTo(5000L << 32);
        assertThat(ends.batches).isEqualTo(1);
        assertThat(ends.caughtUpMicros).isEqualTo(42);
    }

    @Test
    void aMissingMessageClosesTheFeedBeforeAnythingAfterItIsDelivered() {
        Ends ends = new Ends();
        ends.sendBatch(1);
        ends.venue.drain();
        ends.sendBatch(1);
        ends.desk.deliver(ends.venue.drain(), 1000);

        assertThat(ends.closed).isEqualTo("a gap in the feed: expected message 1, not 2");
        assertThat(ends.levels).isZero();
    }

    @Test
    void decodingMakesNoGarbage() {
        Ends ends = new Ends();
        ends.sendBatch(5000);
        ends.desk.deliver(ends.venue.drain(), 65_536);
        for (int batch = 0; batch < 10_000; batch++) {
            IntStream.range(0, 20).forEach(level -> ends.sender.level(7, true, 1, 1));
            ends.sender.endBatch(1);
        }
        ByteBuffer bytes = ByteBuffer.wrap(ends.venue.drain());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        ends.desk.handler.received(bytes);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(ends.levels).isEqualTo(205_000);
        assertThat(allocated).isLessThan(10_000);
    }

    @Test
    void damagedMessagesNeverThrowOrDeliverAnImpossibleLevel() {
        Ends source = new Ends();
        source.sendBatch(3);
        source.sendBatch(0);
        byte[] batches = source.venue.drain();
        byte[] subscription = source.desk.drain();
        Random random = new Random(12);
        int closed = 0;
        for (int i = 0; i < 50_000; i++) {
            Ends ends = new Ends();
            ends.desk.deliver(Mutations.of(batches, random), 1 + random.nextInt(200));
            ends.venue.deliver(Mutations.of(subscription, random), 1 + random.nextInt(40));
            assertThat(ends.impossible).isFalse();
            closed += ends.closed == null ? 0 : 1;
        }

        assertThat(closed).isBetween(20_000, 49_000);
    }

    private static final class Ends implements FeedClient.Listener {
        final FakeSocket desk = new FakeSocket();
        final FakeSocket venue = new FakeSocket();
        final List<String> subscriptions = new ArrayList<>();
        final List<String> heard = new ArrayList<>();
        final List<Trading> resets = new ArrayList<>();
        final FeedSender sender = new FeedSender() {
            @Override
            protected void subscribed(int key, String symbol) {
                subscriptions.add(key + " " + symbol);
            }

            @Override
            protected void connected() {}

            @Override
            protected void ended(String why) {}
        };
        long levels;
        long sizes;
        long batches;
        long caughtUpMicros;
        boolean impossible;
        String closed;

        Ends() {
            FeedClient.connect(desk, null, new Address("m", 1), this).subscribe(Map.of(7, "Zürich"));
            desk.handler.opened(desk);
            venue.handler = sender;
            sender.opened(venue);
        }

        void sendBatch(int count) {
            sender.reset(7, Trading.OPEN);
            IntStream.rangeClosed(1, count).forEach(price -> sender.level(7, price % 2 == 0, price, 1L << 32));
            sender.endBatch(42);
        }

        @Override
        public void opened() {}

        @Override
        public void reset(int key, Trading trading) {
            resets.add(trading);
        }

        @Override
        public void level(int key, boolean bid, int price, long size) {
            impossible |= key != 7 || price < 1 || price > 9999 || size < 0;
            levels++;
            sizes += size;
        }

        @Override
        public void resolved(int key, int payout) {
            impossible |= key != 7 || payout < 0 || payout > 10_000;
        }

        @Override
        public void terms(int key, ListedTerms listed) {
            heard.add(key + " " + listed);
        }

        @Override
        public void halted(boolean now) {
            heard.add("halted " + now);
        }

        @Override
        public void caughtUp(long venueMicros) {
            batches++;
            caughtUpMicros = venueMicros;
        }

        @Override
        public void closed(String why) {
            closed = why;
        }
    }
}
