package io.crossvenue.replication.peer;

import io.crossvenue.platform.Loop;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One end of a router's link to itself. Frames go straight from loop to loop. */
final class LocalLink implements Link {
    private final int router;
    private final Loop loop;
    private final AtomicLong unreadBytes = new AtomicLong();
    private final Backlog backlog = new Backlog();
    private LocalLink other = this;
    private Link.@Nullable Handler handler;

    private LocalLink(int router, Loop loop) {
        this.router = router;
        this.loop = loop;
    }

    static void open(int router, Loop loop, Link.Handler handler, PeerService service) {
        LocalLink near = new LocalLink(router, loop);
        LocalLink far = new LocalLink(router, service.loop());
        near.other = far;
        far.other = near;
        far.loop.execute(() -> {
            near.loop.execute(() -> near.start(handler));
            far.start(service.handlers().get());
        });
    }

    @Override
    public int router() {
        return router;
    }

    @Override
    public void send(byte[] frame) {
        FramedLink.checkSize(frame);
        if (handler != null) {
            byte[] copy = frame.clone();
            long waiting = other.unreadBytes.addAndGet(copy.length);
            other.loop.execute(() -> other.receive(copy));
            if (backlog.overflows(copy.length, waiting)) {
                close();
            }
        }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
        Link.Handler closing = handler;
        handler = null;
        if (closing != null) {
            loop.execute(closing::closed);
            other.loop.execute(other::close);
        }
    }

    private void start(Link.Handler opening) {
        handler = opening;
        opening.opened(this);
    }

    private void receive(byte[] frame) {
        unreadBytes.addAndGet(-frame.length);
        if (handler != null) {
            handler.received(frame);
        }
    }
}
