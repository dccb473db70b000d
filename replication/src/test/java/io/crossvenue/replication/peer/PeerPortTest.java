package io.crossvenue.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Cluster;
import io.crossvenue.replication.Fuzz;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerPortTest {
    private static final List<Address> ROUTERS =
            List.of(new Address("n0", 1), new Address("n1", 1), new Address("n2", 1));

    private final World world = new World(1);
    private final End first = new End(0, "CLUSTER1", 1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void framesArriveWholeAndInOrderAtAnotherRouterOrThisOne(int router) {
        End second = new End(1, "CLUSTER1", 1);
        Recorder served = (router == 0 ? first : second).serve();
        Recorder dialled = first.link(router);

        first.run(() -> List.of(1, 3_000_000, 7).forEach(bytes -> dialled.link.send(new byte[bytes])));
        world.runFor(Duration.ofSeconds(10));

        assertThat(served.heard).containsExactly("opened 0", "1 bytes", "3000000 bytes", "7 bytes");
        assertThat(dialled.heard).containsExactly("opened " + router);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFrameOfAnyLengthArrivesWhole(int router) {
        End second = new End(1, "CLUSTER1", 1);
        Recorder served = (router == 0 ? first : second).serve();
        Recorder dialled = first.link(router);
        int piece = FramedLink.PIECE_BYTES;
        List<byte[]> frames = IntStream.of(piece - 1, piece, piece + 1, 2 * piece, 65 << 20, 1)
                .mapToObj(byte[]::new)
                .toList();
        frames.forEach(new SplittableRandom(1)::nextBytes);

        first.run(() -> frames.forEach(dialled.link::send));
        world.runUntil(() -> served.hashes.size() == frames.size(), Duration.ofSeconds(60));

        assertThat(served.hashes)
                .isEqualTo(frames.stream().map(Arrays::hashCode).toList());
        assertThat(dialled.heard).containsExactly("opened " + router);
    }

    @Test
    void aLinkClosesOnceItsReaderIsTooFarBehind() {
        End second = new End(1, "CLUSTER1", 1);
        second.serve();
        Recorder dialled = first.link(1);
        second.host.pause();

        first.run(() -> IntStream.range(0, 80).forEach(frame -> dialled.link.send(new byte[1 << 20])));

        assertThat(dialled.heard).containsExactly("opened 1", "closed");
    }

    @Test
    void aRouterOfAnotherClusterOrShapeIsTurnedAwayAndToldWhy() {
        Recorder stranger = new End(1, "CLUSTER2", 1).serve();
        Recorder misshapen = new End(2, "CLUSTER1", 4).serve();

        assertThat(List.of(first.link(1), first.link(2), stranger, misshapen)).allMatch(end -> end.heard.isEmpty());
        assertThat(first.port.describe(List.of(1, 2))).contains("belongs to another cluster", "shards=4");
    }

    @Test
    void aSilentLinkClosesAndIsDialledAgain() {
        End second = new End(1, "CLUSTER1", 1);
        second.serve();
        Recorder dialled = first.link(1);

        second.host.pauseFor(Duration.ofSeconds(3));
        world.runFor(Duration.ofSeconds(4));

        assertThat(dialled.heard).containsExactly("opened 1", "closed", "opened 1");
    }

    @Test
    void aBriefIsolationNeverLeavesAGapInALink() {
        Recorder served = new End(1, "CLUSTER1", 1).serve();
        Recorder dialled = first.link(1);

        first.run(() -> {
            first.port.isolate(true);
            dialled.link.send(new byte[1]);
            first.port.isolate(false);
            dialled.link.send(new byte[2]);
        });
        world.runFor(Duration.ofSeconds(1));

        assertThat(served.heard).containsExactly("opened 0", "closed", "opened 0");
    }

    @Test
    void garbageOnThePortGetsItsSenderDisconnectedAndNothingElse() {
        Recorder served = first.serve();
        End second = new End(1, "CLUSTER1", 1);
        byte[] hello =
                new Hello("CLUSTER2", "routers=3 shards=1 replicas=3", 1, 0, 0, false, ROUTERS.get(1), "test").encode();
        byte[] framed = BinaryFields.write(
                hello.length + 4,
                to -> to.putInt(Integer.reverseBytes(hello.length)).put(hello));
        RandomGenerator random = new SplittableRandom(1);
        List<String> closed = new ArrayList<>();

        second.run(() -> IntStream.range(0, 500)
                .forEach(attempt -> second.host
                        .network(null)
                        .connect(second.loop, ROUTERS.get(0), new Connection.Handler() {
                            @Override
                            public void opened(Connection connection) {
                                connection.send(ByteBuffer.wrap(Fuzz.mutate(framed, random)));
                            }

                            @Override
                            public void received(ByteBuffer bytes) {
                                bytes.position(bytes.limit());
                            }

                            @Override
                            public void closed(String why) {
                                closed.add(why);
                            }
                        })));
        world.runFor(Duration.ofSeconds(3));

        assertThat(closed).hasSize(500);
        second.link(0);
        assertThat(served.heard).containsExactly("opened 1");
    }

    @Test
    void aRouterOfTheFirstReleaseIsToldWhyItCannotLink() {
        byte[] hello = new Hello("CLUSTER1", "shape", 1, 0, 0, false, ROUTERS.get(1), "test").encode();
        ByteBuffer.wrap(hello).putInt(Integer.BYTES, 1);

        assertThatThrownBy(() -> Hello.decode(hello))
                .hasMessage("it speaks peer protocol 9, not 1: routers of different releases do not link");
        assertThat(LinkFailure.after(HelloReply.refused("it speaks peer protocol 1, not 2"))
                        .kind())
                .isEqualTo(LinkFailure.Kind.OTHER_RELEASE);
    }

    @Test
    void aDamagedHandshakeIsNeverWorseThanMalformed() {
        Fuzz.parser(
                new Hello("CLUSTER1", "shape", 1, 0, 2, true, ROUTERS.get(1), "test"), Hello::encode, Hello::decode);
        Fuzz.parser(
                new HelloReply(
                        "no", "CLUSTER1", List.of(new Identity.Replacement(2, 1, ROUTERS.get(2))), true, List.of(0, 3)),
                HelloReply::encode,
                HelloReply::decode);
    }

    private final class End {
        final VirtualHost host;
        final Loop loop;
        final PeerPort port;

        End(int router, String cluster, int shards) {
            host = world.machine("n" + router).start();
            loop = host.newLoop("service");
            port = Cluster.barePort(host, new Membership(router, ROUTERS, shards, 3), cluster);
        }

        Recorder serve() {
            Recorder recorder = new Recorder();
            port.serve("test", loop, () -> recorder);
            return recorder;
        }

        Recorder link(int router) {
            Recorder recorder = new Recorder();
            run(() -> port.keepLinked(router, "test", loop, recorder));
            return recorder;
        }

        void run(Runnable task) {
            loop.execute(task);
            world.runFor(Duration.ofMillis(100));
        }
    }

    private static final class Recorder implements Link.Handler {
        final List<String> heard = new ArrayList<>();
        final List<Integer> hashes = new ArrayList<>();
        Link link;

        @Override
        public void opened(Link opened) {
            link = opened;
            heard.add("opened " + opened.router());
        }

        @Override
        public void received(byte[] frame) {
            heard.add(frame.length + " bytes");
            hashes.add(Arrays.hashCode(frame));
        }

        @Override
        public void closed() {
            heard.add("closed");
        }
    }
}
