package io.crossvenue.replication.peer;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.format.FormatException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes the handshake of each accepted connection, on the peer port's loop, and moves it to its service's loop. */
final class HandshakeAcceptor {
    private static final int HANDSHAKES_MAX = 1024;

    private final Host host;
    private final Loop loop;
    private final Directory directory;
    private final Map<String, PeerService> services;
    private int handshakes;

    HandshakeAcceptor(Host host, Loop loop, Directory directory, Map<String, PeerService> services) {
        this.host = host;
        this.loop = loop;
        this.directory = directory;
        this.services = services;
    }

    Connection.Handler accept() {
        return new Handshake().link;
    }

    private final class Handshake implements Link.Handler {
        final FramedLink link = new FramedLink(host, loop, directory, Hello.BYTES_MAX, this);

        @Override
        public void opened(Link opened) {
            if (++handshakes > HANDSHAKES_MAX) {
                link.close();
            }
        }

        @Override
        public void received(byte[] frame) {
            try {
                answer(Hello.decode(frame));
            } catch (FormatException e) {
                host.count(ReplicationEvent.PEER_REFUSED);
                refuse(HelloReply.refused(String.valueOf(e.getMessage())));
            }
        }

        @Override
        public void closed() {
            handshakes--;
        }

        private void answer(Hello hello) {
            HelloReply helloReply = directory.admit(hello);
            PeerService service = services.get(hello.service());
            if (!helloReply.accepts()) {
                refuse(helloReply);
            } else if (service == null) {
                refuse(HelloReply.refused(LinkFailure.NOT_SERVING));
            } else {
                handshakes--;
                FramedLink moved = new FramedLink(
                        host, service.loop(), directory, FramedLink.PIECE_BYTES, new Arrival(service, helloReply));
                moved.establish(
                        hello.from(), directory.isKnown(hello.from()) ? directory.addressOf(hello.from()) : null);
                link.moveTo(service.loop(), moved);
            }
        }

        private void refuse(HelloReply helloReply) {
            link.send(helloReply.encode());
            link.close();
        }
    }

    /** Sends the welcome from the service's loop, so that no frame can arrive while the connection moves. */
    private static final class Arrival implements Link.Handler {
        private final PeerService service;
        private final HelloReply helloReply;
        private Link.@Nullable Handler handler;

        Arrival(PeerService service, HelloReply helloReply) {
            this.helloReply = helloReply;
            this.service = service;
        }

        @Override
        public void opened(Link link) {
            link.send(helloReply.encode());
            handler = service.handlers().get();
            handler.opened(link);
        }

        @Override
        public void received(byte[] frame) {
            Objects.requireNonNull(handler).received(frame);
        }

        @Override
        public void closed() {
            if (handler != null) {
                handler.closed();
            }
        }
    }
}
