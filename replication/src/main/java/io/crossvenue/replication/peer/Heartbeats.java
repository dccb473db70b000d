package io.crossvenue.replication.peer;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Heartbeats between the processes that share a shard, on a thread that does nothing else. A busy shard does not delay
 * them, so their silence can be judged much sooner than a leader's. It leads only to a pre-vote, and so has no part in
 * safety.
 */
public final class Heartbeats {
    private static final String SERVICE = "replication/heartbeat";
    private static final int BEATS_IN_TIMEOUT = 20;

    private final Loop loop;
    private final long timeoutNs;
    private final long startNs;
    private final Map<Integer, End> ends = new TreeMap<>();
    private final PeerPort port;
    private final Strain strain;
    private final Listener listener;

    /** @param ageNs of the sender's process */
    private record Beat(long ageNs, long strainNs) {}

    /** Called on the heartbeats' thread. */
    public interface Listener {
        /**
         * The router has been silent for too long. This is repeated with each beat for one election timeout, since what
         * it sent earlier may still be waiting on other threads. Whoever has heard from it within a beat should wait.
         */
        void silent(int router, long beatNs);
    }

    public Heartbeats(Loop loop, Duration electionTimeout, PeerPort port, Listener listener) {
        this.port = port;
        this.strain = port.strain();
        this.listener = listener;
        this.loop = loop;
        this.timeoutNs = electionTimeout.toNanos();
        this.startNs = loop.nowNs();
    }

    /** Of each pair, the lower number dials. */
    public void start(Membership membership) {
        int self = membership.self();
        if (membership.replicas() > 1) {
            port.serve(SERVICE, loop, End::new);
            loop.execute(() -> {
                port.keepLinked(
                        placement -> placement.partnersOf(self).stream()
                                .filter(router -> router > self)
                                .toList(),
                        SERVICE,
                        loop,
                        router -> new End());
                beat();
            });
        }
    }

    private long beatNs() {
        return timeoutNs / BEATS_IN_TIMEOUT;
    }

    private void beat() {
        loop.schedule(beatNs(), this::beat);
        strain.look(loop.nowNs(), beatNs());
        for (End end : ends.values()) {
            end.beat();
        }
    }

    /** It goes on judging after its link has closed, until another link to that router opens. */
    private final class End implements Link.Handler {
        private @Nullable Link link;
        private Silence silence = new Silence(beatNs(), timeoutNs, loop.nowNs());
        private @Nullable MachineProbe probe;
        private int router;

        @Override
        public void opened(Link opened) {
            link = opened;
            router = opened.router();
            silence = new Silence(beatNs(), timeoutNs, loop.nowNs());
            probe = null;
            End earlier = ends.put(router, this);
            if (earlier != null && earlier != this && earlier.link != null) {
                earlier.link.close();
            }
        }

        @Override
        public void received(byte[] frame) {
            Beat beat = BinaryFields.parse(
                    ByteBuffer.wrap(frame),
                    from -> new Beat(BinaryFields.naturalLong(from), BinaryFields.naturalLong(from)));
            silence.heard(loop.nowNs(), beat.ageNs);
            probe = null;
            strain.heard(router, beat.strainNs);
        }

        @Override
        public void closed() {
            link = null;
        }

        void beat() {
            if (link != null) {
                link.send(BinaryFields.write(
                        2 * Long.BYTES, to -> to.putLong(loop.nowNs() - startNs).putLong(strain.ownNs())));
                link.flush();
            }
            probeIfSilent();
            long leftNs = judge();
            if (leftNs > 0 && leftNs < beatNs()) {
                loop.schedule(leftNs, this::judge);
            }
        }

        /** Strain can excuse a long silence, but only while the router's machine is there. Each silence gets one probe. */
        private void probeIfSilent() {
            long nowNs = loop.nowNs();
            if (probe != null) {
                probe.look(nowNs);
            } else if (link != null
                    && silence.lastedNs(nowNs) >= timeoutNs / 2
                    && strain.excusesProcessNs(router) > timeoutNs) {
                probe = new MachineProbe(nowNs + timeoutNs / 2);
                port.probe(router, loop, probe);
            }
        }

        private long judge() {
            long leftNs = silence.leftNs(loop.nowNs(), strain.excusesProcessNs(router));
            if (probe != null) {
                leftNs = probe.leftNs(leftNs, loop.nowNs());
            }
            if (leftNs <= 0 && leftNs > -timeoutNs) {
                listener.silent(router, beatNs());
            }
            return leftNs;
        }
    }
}
