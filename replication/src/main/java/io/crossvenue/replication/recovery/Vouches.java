package io.crossvenue.replication.recovery;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Passes an operator's word that a router is gone on to the others, whose shards may wait for it too. Each gets it on a
 * new link, which both ends time. So one that was held up is dropped, whatever the clocks say.
 */
public final class Vouches {
    private static final String SERVICE = "replication/vouch";
    private static final long FRESH_NS = TimeUnit.SECONDS.toNanos(3);

    private final Loop loop;
    private final PeerPort port;
    private final int self;
    private final IntConsumer onVouch;

    /** @param onVouch told the router to go on without, on any thread */
    public Vouches(Loop loop, PeerPort port, int self, IntConsumer onVouch) {
        this.loop = loop;
        this.port = port;
        this.self = self;
        this.onVouch = onVouch;
        port.serve(SERVICE, loop, Receiver::new);
    }

    /** A router's own number accepts a loss, which only it can do. Any thread may call it. */
    public void without(int gone) {
        onVouch.accept(gone);
        long givenNs = loop.nowNs();
        if (gone != self) {
            loop.execute(() -> port.placement().get().inUse().stream()
                    .filter(router -> router != self && router != gone)
                    .forEach(router -> port.dial(router, SERVICE, loop, new Sender(gone, givenNs))));
        }
    }

    private boolean isFresh(long sinceNs) {
        return loop.nowNs() - sinceNs < FRESH_NS;
    }

    private final class Sender implements Link.Handler {
        private final int gone;
        private final long givenNs;

        Sender(int gone, long givenNs) {
            this.gone = gone;
            this.givenNs = givenNs;
        }

        @Override
        public void opened(Link link) {
            if (isFresh(givenNs)) {
                link.send(BinaryFields.write(Integer.BYTES, to -> to.putInt(gone)));
            }
            link.close();
        }

        @Override
        public void received(byte[] frame) {}

        @Override
        public void closed() {}
    }

    private final class Receiver implements Link.Handler {
        private long openedNs;

        @Override
        public void opened(Link link) {
            openedNs = loop.nowNs();
        }

        @Override
        public void received(byte[] frame) {
            int gone = BinaryFields.parse(ByteBuffer.wrap(frame), ByteBuffer::getInt);
            if (isFresh(openedNs)) {
                onVouch.accept(gone);
            }
        }

        @Override
        public void closed() {}
    }
}
