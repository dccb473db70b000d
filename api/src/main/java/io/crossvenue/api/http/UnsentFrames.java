package io.crossvenue.api.http;

import io.crossvenue.api.StreamBacklog;
import io.crossvenue.platform.real.PendingConnections;
import io.netty.channel.Channel;
import io.vertx.core.Future;

/**
 * Counts the frames that one stream has written and its socket has no room for, and drops the connection if they are over budget.
 * A close frame would only queue behind them, and they would keep their memory meanwhile.
 */
final class UnsentFrames {
    private final Channel channel;
    private final StreamBacklog backlog;
    private long writtenBytes;
    private long sentBytes;
    private boolean counting;

    UnsentFrames(Channel channel, StreamBacklog backlog) {
        this.channel = channel;
        this.backlog = backlog;
    }

    void add(int bytes, Future<Void> sent) {
        if (writtenBytes == 0) {
            channel.closeFuture().addListener(closed -> backlog.release());
        }
        writtenBytes += bytes;
        countSoon();
        sent.onComplete(result -> {
            sentBytes += bytes;
            countSoon();
        });
    }

    /** The count queues behind the flush of all that it covers, so a reader who keeps up is never charged. */
    private void countSoon() {
        if (!counting) {
            counting = true;
            long flushedBytes = writtenBytes;
            channel.eventLoop().execute(() -> count(flushedBytes));
        }
    }

    private void count(long flushedBytes) {
        counting = false;
        if (!channel.isOpen()) {
            return;
        }
        if (!backlog.mayHold(Math.max(0, flushedBytes - sentBytes))) {
            PendingConnections.drop(channel);
        } else if (writtenBytes > flushedBytes) {
            countSoon();
        }
    }
}
