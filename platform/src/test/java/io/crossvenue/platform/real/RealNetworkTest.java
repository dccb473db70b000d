package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RealNetworkTest {
    private static final Address ANY_PORT = new Address("127.0.0.1", 0);

    private final RealHost host = new RealHost();
    private final Network network = host.network(null);
    private final Loop server = host.newLoop("server");
    private final Loop client = host.newLoop("client");
    private final byte[] payload = new byte[32 << 20];

    @BeforeEach
    void fillPayload() {
        new SplittableRandom(1).nextBytes(payload);
    }

    @AfterEach
    void close() {
        host.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMovedConnectionLosesNoByteInEitherDirection(boolean epoll) throws Exception {
        if (!epoll) {
            host.avoidEpoll();
        }
        Loop origin = host.newLoop("origin");
        Loop other = host.newLoop("other");
        RecordingHandler second = new RecordingHandler() {
            @Override
            public void received(ByteBuffer slice) {
                assertThat(Thread.currentThread().getName()).startsWith("other");
                super.received(slice);
            }
        };
        RecordingHandler first = new RecordingHandler() {
            @Override
            public void received(ByteBuffer slice) {
                super.received(slice);
                opened.join().send(ByteBuffer.wrap(payload));
                opened.join().moveTo(other, second);
            }
        };
        RecordingHandler sender = new RecordingHandler();
        network.connect(client, network.listen(origin, ANY_PORT, () -> first).address(), sender);
        Connection connection = sender.opened.get();

        client.execute(() -> connection.send(ByteBuffer.wrap(payload)));
        while (sender.bytes.size() < payload.length || first.bytes.size() + second.bytes.size() < payload.length) {
            Thread.sleep(5);
        }
        client.execute(connection::close);
        second.closed.get();

        second.bytes.writeTo(first.bytes);
        assertThat(Arrays.mismatch(first.bytes.toByteArray(), payload)).isEqualTo(-1);
        assertThat(Arrays.mismatch(sender.bytes.toByteArray(), payload)).isEqualTo(-1);
        assertThat(first.closed).isNotDone();
    }

    @Test
    void aBacklogOnAConnectionThatWasQuietIsReadInLargePieces() throws Exception {
        int backlog = 30_000;
        BlockingQueue<Integer> reads = new LinkedBlockingQueue<>();
        Address address = network.listen(server, ANY_PORT, () -> new RecordingHandler() {
                    @Override
                    public void received(ByteBuffer slice) {
                        reads.add(slice.remaining());
                        super.received(slice);
                    }
                })
                .address();
        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.setTcpNoDelay(true);
            for (int beat = 0; beat < 100; beat++) {
                socket.getOutputStream().write(0);
                reads.take();
            }

            socket.getOutputStream().write(payload, 0, backlog);

            List<Integer> pieces = new ArrayList<>();
            for (int read = 0; read < backlog; read += pieces.get(pieces.size() - 1)) {
                pieces.add(reads.take());
            }
            assertThat(pieces).hasSizeLessThanOrEqualTo(3);
        }
    }

    @Test
    void aLoopThatNeverEndsItsTurnCanPoll() throws Exception {
        Polling.check(host, null);
    }

    @Test
    void aTaskThatGoesFirstPassesThoseThatWait() throws Exception {
        List<String> ran = new ArrayList<>();
        Semaphore queued = new Semaphore(0);
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        Semaphore began = new Semaphore(0);
        server.execute(() -> {
            began.release();
            queued.acquireUninterruptibly();
            server.executeFirst(() -> ran.add("own"));
            ran.add("running");
        });
        began.acquire();
        server.execute(() -> ran.add("ordinary"));
        server.executeFirst(() -> ran.add("another thread's"));
        server.execute(() -> ended.complete(true));
        queued.release();
        ended.get();

        assertThat(ran).containsExactly("running", "another thread's", "own", "ordinary");
        CompletableFuture<Boolean> woken = new CompletableFuture<>();
        server.executeFirst(() -> woken.complete(true));
        woken.get();
    }

    @Test
    void aCrowdThatCameDuringALongTurnIsAcceptedInTheNext() throws Exception {
        int crowd = 100;
        List<Socket> sockets = new ArrayList<>();
        AtomicInteger accepted = new AtomicInteger();
        CompletableFuture<Integer> acceptedInOneTurn = new CompletableFuture<>();
        Address address = network.listen(server, ANY_PORT, () -> {
                    accepted.incrementAndGet();
                    server.execute(() -> acceptedInOneTurn.complete(accepted.get()));
                    return new RecordingHandler();
                })
                .address();
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        server.execute(() -> {
            stalled.complete(true);
            resumed.join();
        });
        stalled.get();

        while (sockets.size() < crowd) {
            sockets.add(new Socket(address.host(), address.port()));
        }
        resumed.complete(true);

        assertThat(acceptedInOneTurn.get()).isEqualTo(crowd);
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    /** Routers rely on this to tell a paused process from a lost machine. */
    @Test
    void aConnectionOpensThoughNoThreadAcceptsIt() throws Exception {
        try (ServerSocket unattended = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            RecordingHandler dialler = new RecordingHandler();

            network.connect(client, new Address(ANY_PORT.host(), unattended.getLocalPort()), dialler);

            assertThat(dialler.opened.get()).isNotNull();
        }
    }

    @Test
    void whatArrivedBeforeAResetIsHeardEvenIfAWriteMeetsTheResetFirst() throws Exception {
        RecordingHandler reader = new RecordingHandler();
        Address address = network.listen(server, ANY_PORT, () -> reader).address();
        Socket socket = new Socket(address.host(), address.port());
        Connection accepted = reader.opened.get();

        CompletableFuture.runAsync(
                        () -> {
                            try (socket) {
                                socket.getOutputStream().write(payload, 0, 1_000);
                                socket.setSoLinger(true, 0);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                            accepted.send(ByteBuffer.allocate(1));
                            accepted.flush();
                        },
                        server)
                .get();

        reader.closed.get();
        assertThat(reader.bytes.size()).isEqualTo(1_000);
    }

    @Test
    void aPausedReaderHearsNothingAndTheSendersBacklogGrows() throws Exception {
        RecordingHandler reader = new RecordingHandler() {
            @Override
            public void opened(Connection connection) {
                connection.pauseReading(true);
                super.opened(connection);
            }
        };
        RecordingHandler sender = new RecordingHandler();
        network.connect(client, network.listen(server, ANY_PORT, () -> reader).address(), sender);
        Connection connection = sender.opened.get();
        Connection accepted = reader.opened.get();

        long backlog = CompletableFuture.supplyAsync(
                        () -> {
                            connection.send(ByteBuffer.wrap(payload));
                            connection.flush();
                            return connection.backlogBytes();
                        },
                        client)
                .get();

        assertThat(backlog).isPositive();
        assertThat(CompletableFuture.supplyAsync(reader.bytes::size, server).get())
                .isZero();
        server.execute(() -> accepted.pauseReading(false));
        while (reader.bytes.size() < payload.length) {
            Thread.sleep(5);
        }
        assertThat(CompletableFuture.supplyAsync(connection::backlogBytes, client)
                        .get())
                .isZero();
    }

    @Test
    void anAdoptedLoopConnectsAndWhatItSentBeforeClosingArrives() throws Exception {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        RecordingHandler reader = new RecordingHandler();
        RecordingHandler sender = new RecordingHandler() {
            @Override
            public void opened(Connection connection) {
                connection.send(ByteBuffer.wrap(new byte[] {1, 2, 3}));
                connection.close();
            }
        };

        network.connect(
                host.adopt(group.next()),
                network.listen(server, ANY_PORT, () -> reader).address(),
                sender);

        assertThat(reader.closed.get()).isEqualTo("closed by the other end");
        assertThat(sender.closed.get()).isEqualTo("closed by this end");
        assertThat(reader.bytes.toByteArray()).containsExactly(1, 2, 3);
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }

    @Test
    void aClosedPortRefusesAndABusyOneIsNamed() throws Exception {
        Network.Listener listener = network.listen(server, ANY_PORT, RecordingHandler::new);
        assertThatThrownBy(() -> network.listen(server, listener.address(), RecordingHandler::new))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("cannot listen on " + listener.address());
        listener.close();
        RecordingHandler dialler = new RecordingHandler();

        network.connect(client, listener.address(), dialler);

        assertThat(dialler.closed.get()).containsIgnoringCase("refused");
        assertThat(dialler.opened).isNotDone();
    }
}
