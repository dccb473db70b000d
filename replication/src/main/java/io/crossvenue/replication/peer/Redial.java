package io.crossvenue.replication.peer;

import io.crossvenue.platform.Loop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Dials again whenever a link is down, until it is told to stop. */
public final class Redial implements Link.Handler {
    private static final long DELAY_NS = TimeUnit.MILLISECONDS.toNanos(45);

    private final Loop loop;
    private final Consumer<Link.Handler> dialler;
    private final Link.Handler handler;
    private @Nullable Link link;
    private boolean stopped;

    Redial(Loop loop, Consumer<Link.Handler> dialler, Link.Handler handler) {
        this.loop = loop;
        this.dialler = dialler;
        this.handler = handler;
    }

    void dial() {
        if (!stopped) {
            dialler.accept(this);
        }
    }

    /** Closes the link. The handler hears nothing more. */
    public void stop() {
        stopped = true;
        if (link != null) {
            link.close();
        }
    }

    /** As {@link #stop}, but the handler hears that its link has closed. */
    void hangUp() {
        boolean wasOpen = link != null;
        stop();
        if (wasOpen) {
            handler.closed();
        }
    }

    @Override
    public void opened(Link opened) {
        link = opened;
        if (stopped) {
            opened.close();
        } else {
            handler.opened(opened);
        }
    }

    @Override
    public void received(byte[] frame) {
        if (!stopped) {
            handler.received(frame);
        }
    }

    @Override
    public void closed() {
        boolean wasOpen = link != null;
        link = null;
        if (wasOpen && !stopped) {
            handler.closed();
        }
        loop.schedule(DELAY_NS, this::dial);
    }
}
