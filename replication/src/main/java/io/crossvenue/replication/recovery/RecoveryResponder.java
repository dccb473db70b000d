package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the questions of recovering peers, whether this replica is running or is recovering too. */
public final class RecoveryResponder {
    static final String SERVICE = "recovery";

    private final ReplicaGroup group;
    private final PeerPort port;
    private final Source source;
    private final String service;
    private final Map<Integer, Link> latest = new TreeMap<>();
    private boolean closed;

    /** Where answers come from. */
    public interface Source {
        /** Shuts out the router's generations below the claim, and replies once all in the reply is synced. */
        void answer(int router, RecoveryRequest question, Consumer<DurableState> reply);
    }

    private RecoveryResponder(ReplicaGroup group, PeerPort port, String service, Source source) {
        this.group = group;
        this.port = port;
        this.source = source;
        this.service = service;
    }

    public static RecoveryResponder serve(ReplicaGroup group, PeerPort port, Source source) {
        return serve(group, port, group.serviceOfEpoch(SERVICE), source);
    }

    static RecoveryResponder serve(ReplicaGroup group, PeerPort port, String service, Source source) {
        RecoveryResponder responder = new RecoveryResponder(group, port, service, source);
        port.serve(responder.service, group.loop(), () -> responder.new Interview());
        return responder;
    }

    /** To its peers, a replica that starts again must look like another process. */
    public void close() {
        closed = true;
        port.withdraw(service);
        List.copyOf(latest.values()).forEach(Link::close);
    }

    private final class Interview implements Link.Handler {
        private @Nullable Link link;

        /** Closes the router's earlier link, on which a claim of a dead process may still be on its way. */
        @Override
        public void opened(Link opened) {
            link = opened;
            Link unwanted = !closed && group.isPeer(opened.router()) ? latest.put(opened.router(), opened) : opened;
            if (unwanted != null) {
                unwanted.close();
            }
        }

        @Override
        public void received(byte[] frame) {
            if (closed) {
                return;
            }
            Link from = Objects.requireNonNull(link);
            RecoveryRequest question = RecoveryRequest.decode(frame);
            source.answer(
                    from.router(),
                    question,
                    durableState -> from.send(
                            new RecoveryResponse(question.round(), group.loop().wallMicros(), durableState).encode()));
        }

        @Override
        public void closed() {}
    }
}
