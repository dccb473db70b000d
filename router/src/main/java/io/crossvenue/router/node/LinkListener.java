package io.crossvenue.router.node;

import io.crossvenue.replication.peer.Link;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps its link in a set while that is open, and passes on each frame. */
final class LinkListener implements Link.Handler {
    private final Set<Link> open;
    private final BiConsumer<Link, byte[]> heard;
    private @Nullable Link link;

    LinkListener(Set<Link> open, BiConsumer<Link, byte[]> heard) {
        this.open = open;
        this.heard = heard;
    }

    @Override
    public void opened(Link opened) {
        link = opened;
        open.add(opened);
    }

    @Override
    public void received(byte[] frame) {
        heard.accept(Objects.requireNonNull(link), frame);
    }

    @Override
    public void closed() {
        open.remove(link);
    }
}
