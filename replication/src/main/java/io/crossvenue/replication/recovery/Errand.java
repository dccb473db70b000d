package io.crossvenue.replication.recovery;

import io.crossvenue.replication.peer.Link;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One end of a link for a short exchange. It may open with a frame of its own. */
final class Errand implements Link.Handler {
    private final byte @Nullable [] first;
    private final BiConsumer<Link, byte[]> onFrame;
    private final Runnable onClosed;
    private @Nullable Link link;

    Errand(byte @Nullable [] first, BiConsumer<Link, byte[]> onFrame, Runnable onClosed) {
        this.first = first;
        this.onFrame = onFrame;
        this.onClosed = onClosed;
    }

    @Override
    public void opened(Link opened) {
        link = opened;
        if (first != null) {
            opened.send(first);
        }
    }

    @Override
    public void received(byte[] frame) {
        onFrame.accept(Objects.requireNonNull(link), frame);
    }

    @Override
    public void closed() {
        onClosed.run();
    }
}
