package io.crossvenue.router.front;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.List;

/** One trader's stream: a follower on each shard, and the cursor that they make together. */
final class OrderStream implements Front.Subscription {
    private final String trader;
    private final Front.StreamListener listener;
    private final List<OnShard> shards = new ArrayList<>();
    private boolean live;
    private boolean closed;

    OrderStream(String trader, List<ShardClient> clients, List<Long> from, Front.StreamListener listener) {
        this.trader = trader;
        this.listener = listener;
        for (int shard = 0; shard < clients.size(); shard++) {
            shards.add(new OnShard(clients.get(shard), from.get(shard)));
        }
        shards.forEach(OnShard::lost);
    }

    @Override
    public void close() {
        closed = true;
        shards.forEach(shard -> shard.unfollow.run());
    }

    private Cursor cursor() {
        return new Cursor(shards.stream().map(shard -> shard.told).toList());
    }

    private final class OnShard implements ShardReads.Follower {
        final ShardClient client;
        Runnable unfollow = () -> {};

        /** Where to go on from. */
        long heard;

        /**
         * The listener has been told every change through this version. It trails {@code heard} inside a batch, because
         * an order later in the batch may hold an earlier fill.
         */
        long told;

        boolean caughtUp;
        boolean everCaughtUp;

        OnShard(ShardClient client, long from) {
            this.client = client;
            heard = from;
            told = from;
        }

        @Override
        public void lost() {
            caughtUp = false;
            if (!closed) {
                // Once it has caught up it need only not go back, which takes no leader.
                unfollow = client.reads.follow(
                        new Call.Follow(trader, heard), everCaughtUp ? heard : ShardReads.CONFIRMED, this);
            }
        }

        @Override
        public void changes(Notice.Changes changes) {
            heard = changes.through();
            List<Order> orders = changes.orders();
            if (told == Call.Follow.FROM_NOW) {
                // "Now" would mean a later time to whoever resumed from it, and orders that ended between would be
                // missed.
                told = Call.Follow.openingSince(orders.stream()
                        .filter(Order::isFinal)
                        .mapToLong(order -> order.version() - 1)
                        .findFirst()
                        .orElse(heard));
            }
            for (int i = 0; i < orders.size() && !closed; i++) {
                if (i == orders.size() - 1 && !changes.more()) {
                    told = heard;
                }
                listener.changed(orders.get(i), cursor());
            }
            if (changes.more()) {
                caughtUp = false;
                listener.whenReady(this::lost);
                return;
            }
            told = heard;
            caughtUp = true;
            everCaughtUp = true;
            if (!live && !closed && shards.stream().allMatch(shard -> shard.everCaughtUp)) {
                live = true;
                listener.live(cursor());
            }
        }

        @Override
        public void quietThrough(long version) {
            if (caughtUp) {
                heard = Math.max(heard, version);
                told = heard;
            }
        }
    }
}
