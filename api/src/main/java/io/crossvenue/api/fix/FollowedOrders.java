package io.crossvenue.api.fix;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The memory in which a router's sessions note what they have reported of each order. A session cannot do with less, so past the limit
 * the trader who takes most loses its newest session. All API threads share it, since one drop copy can need more than a thread's part.
 */
final class FollowedOrders {
    static final String WHY = "this router is short of memory, and this trader's sessions follow the most orders;"
            + " use fewer sessions, or another router";

    private static final int SHARE_OF_HEAP = 4;

    private final long bytesMax;

    /** Oldest first. */
    private final Set<Share> shares = new LinkedHashSet<>();

    private long allBytes;

    FollowedOrders(long heapBytes) {
        bytesMax = heapBytes / SHARE_OF_HEAP;
    }

    /** One session's part. */
    final class Share {
        private final String trader;
        private final Runnable logOut;
        private long bytes;

        private Share(String trader, Runnable logOut) {
            this.trader = trader;
            this.logOut = logOut;
        }

        void resize(long newBytes) {
            synchronized (FollowedOrders.this) {
                if (shares.contains(this)) {
                    allBytes += newBytes - bytes;
                    bytes = newBytes;
                }
                while (allBytes > bytesMax) {
                    Share lost = newestOfTheHeaviestTrader();
                    lost.release();
                    lost.logOut.run();
                }
            }
        }

        void release() {
            synchronized (FollowedOrders.this) {
                allBytes -= shares.remove(this) ? bytes : 0;
            }
        }
    }

    /** @param logOut any thread may run it */
    synchronized Share open(String trader, Runnable logOut) {
        Share share = new Share(trader, logOut);
        shares.add(share);
        return share;
    }

    private Share newestOfTheHeaviestTrader() {
        Map<String, Long> byTrader = shares.stream()
                .collect(Collectors.groupingBy(share -> share.trader, Collectors.summingLong(share -> share.bytes)));
        String heaviest = Collections.max(byTrader.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        return shares.stream()
                .filter(share -> share.trader.equals(heaviest))
                .reduce((older, newer) -> newer)
                .orElseThrow();
    }
}
