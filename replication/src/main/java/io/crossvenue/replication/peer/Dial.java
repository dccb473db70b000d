package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;

/** One attempt at a link. The handler hears {@code opened} if the other router accepts, and {@code closed} either way. */
final class Dial implements Link.Handler {
    private final Directory directory;
    private final int router;
    private final Address address;
    private final String service;
    private final Link.Handler handler;
    private final FramedLink link;
    private boolean accepted;
    private boolean refused;

    Dial(Host host, Loop loop, Directory directory, int router, String service, Link.Handler handler) {
        this.directory = directory;
        this.router = router;
        this.address = directory.addressOf(router);
        this.service = service;
        this.handler = handler;
        this.link = new FramedLink(host, loop, directory, FramedLink.PIECE_BYTES, this);
        link.dials(router);
    }

    void start(Network network, Loop loop) {
        network.connect(loop, address, link);
    }

    @Override
    public void opened(Link opened) {
        link.send(directory.hello(router, service).encode());
    }

    @Override
    public void received(byte[] frame) {
        if (accepted) {
            handler.received(frame);
            return;
        }
        HelloReply helloReply = HelloReply.decode(frame);
        directory.answered(router, helloReply);
        if (helloReply.accepts()) {
            accepted = true;
            link.establish(router, address);
            handler.opened(link);
        } else {
            refused = true;

            link.close();
        }
    }

    @Override
    public void closed() {
        if (!accepted && !refused) {
            directory.lost(router, link.closeReason());
        }
        handler.closed();
    }
}
