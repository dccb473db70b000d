package io.crossvenue.api.fix;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.util.Collection;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;

/**
 * The memory that one API thread's sessions may take together, for unanswered requests, waiting input and unread reports.
 * Past half of it, those with more than an equal share of requests are refused further ones. Cancels and bytes cannot be
 * refused, so past all of it the heaviest sessions are logged out.
 */
final class SessionBudget {
    /** What an unanswered request counts for. */
    static final int REQUEST_BYTES = 2 << 10;

    /** So many of a trader's cancels from closed connections are kept, whatever other traders have left. */
    static final int LEFT_BY_EACH = 100;

    private static final int SHARE_OF_HEAP = 4;
    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final String WHY =
            "this router is short of memory, and this session has the most waiting; log on again";

    private final Host host;
    private final long bytesMax;
    private long requestsOfEach = Long.MAX_VALUE;

    SessionBudget(Host host, int threads) {
        this.host = host;
        bytesMax = host.heapBytes() / SHARE_OF_HEAP / threads;
    }

    void watch(Loop loop, Collection<ClientConnection> clients) {
        loop.schedule(LOOK_NS, () -> watch(loop, clients));
        long bytes = clients.stream().mapToLong(ClientConnection::heldBytes).sum();
        requestsOfEach = bytes <= bytesMax / 2 ? Long.MAX_VALUE : bytesMax / 2 / clients.size() / REQUEST_BYTES;
        if (bytes > bytesMax) {
            closeHeaviest(clients, bytes - bytesMax);
        }
    }

    boolean hasRoomBeside(int unanswered) {
        return unanswered <= requestsOfEach;
    }

    /** Whether one more cancel from a closed connection may wait for a leader. If not, it is left to its engine's replay. */
    boolean keepsLeftCancel(int ofTrader, int ofAll) {
        return ofTrader < LEFT_BY_EACH || ofAll < bytesMax / 2 / REQUEST_BYTES;
    }

    private void closeHeaviest(Collection<ClientConnection> clients, long excessBytes) {
        long freed = 0;
        for (ClientConnection client : clients.stream()
                .sorted(Comparator.comparingLong(ClientConnection::heldBytes).reversed())
                .toList()) {
            if (freed >= excessBytes) {
                return;
            }
            freed += client.heldBytes();
            host.count(FixEvent.TOO_MANY_REQUESTS);
            client.session().end(WHY);
            client.session().close(WHY);
        }
    }
}
