package io.crossvenue.router.venues;

import static io.crossvenue.router.venues.MeteredNetwork.BYTES_PER_BYTE_SENT;
import static io.crossvenue.router.venues.MeteredNetwork.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MeteredNetworkTest {
    private static final Address ADDRESS = new Address("venue", 1);
    private static final byte[] FLOOD = new byte[50_000];

    static {
        new Random(1).nextBytes(FLOOD);
    }

    private World world;
    private End venue;
    private End router;
    private Loop loop;
    private ReportBacklog backlog;
    private long waitedNs;
    private boolean awaited;
    /** What the router's handler takes for each piece. */
    private long pieceNs = MeteredNetwork.TURN_NS;

    private static final class End implements Connection.Handler {
        final ByteArrayOutputStream heard = new ByteArrayOutputStream();
        final List<Integer> pieces = new ArrayList<>();
        Runnable onPiece = () -> {};
        Connection connection;
        int heardAtClose = -1;

        @Override
        public void opened(Connection opened) {
            connection = opened;
        }

        @Override
        public void received(ByteBuffer piece) {
            pieces.add(piece.remaining());
            while (piece.hasRemaining()) {
                heard.write(piece.get());
            }
            onPiece.run();
        }

        @Override
        public void closed(String why) {
            heardAtClose = heard.size();
        }
    }

    @Test
    void aFloodArrivesWholeAndInOrderButALittleAtATime() {
        for (int seed = 0; seed < 20; seed++) {
            connect(seed);
            flood();

            assertThat(router.heard.toByteArray()).isEqualTo(FLOOD);
            assertThat(router.pieces).allMatch(bytes -> bytes <= PIECE_BYTES);
        }
    }

    @Test
    void otherWorkGetsATurnBetweenPiecesUnlessTheyTakeNoTime() {
        assertThat(mostPiecesInATurn()).isEqualTo(1);
        pieceNs = 0;
        assertThat(mostPiecesInATurn()).isGreaterThan(5);
    }

    @Test
    void whileOrdersWaitForTheVenuesATurnIsLongerButStillEnds() {
        awaited = true;
        assertThat(mostPiecesInATurn()).isGreaterThan(5);
        pieceNs = MeteredNetwork.AWAITED_TURN_NS;
        assertThat(mostPiecesInATurn()).isEqualTo(1);
    }

    @Test
    void aConnectionThatWaitsLongForItsTurnGetsALongerOne() {
        List<Integer> inATurn = new ArrayList<>();
        for (int seed = 0; seed < 20; seed++) {
            connect(seed);
            router.onPiece = () -> {
                int before = router.pieces.size() - 1;
                loop.execute(() -> {
                    inATurn.add(router.pieces.size() - before);
                    waitedNs += 3 * MeteredNetwork.WAIT_PER_PART * MeteredNetwork.TURN_NS;
                });
            };
            flood();
        }

        assertThat(inATurn).anyMatch(pieces -> pieces >= 3);
    }

    @Test
    void theBacklogShowsWhileReportsWaitAndEndsWithThemOrWithTheConnection() {
        List<Long> lastedNs = new ArrayList<>();
        for (int seed = 0; seed < 20; seed++) {
            connect(seed);
            boolean closes = seed % 2 == 0;
            router.onPiece = () -> {
                lastedNs.add(backlog.lastedNs());
                if (closes && router.pieces.size() == 3) {
                    router.connection.close();
                }
            };
            flood();

            assertThat(backlog.lastedNs()).isNegative();
        }

        assertThat(lastedNs).anyMatch(ns -> ns >= 0);
    }

    @Test
    void whatIsSentMakesRoomForItsAnswers() {
        List<Integer> pieces = new ArrayList<>();
        for (int seed = 0; seed < 20; seed++) {
            connect(seed);
            router.onPiece = () -> router.connection.send(ByteBuffer.allocate(100));
            flood();
            pieces.addAll(router.pieces);
        }

        assertThat(pieces.stream().max(Integer::compare)).contains(PIECE_BYTES + 100 * BYTES_PER_BYTE_SENT);
    }

    @Test
    void allThatCameBeforeTheVenuesCloseIsHeardBeforeIt() {
        for (int seed = 0; seed < 20; seed++) {
            connect(seed);
            venue.connection.send(ByteBuffer.wrap(FLOOD));
            venue.connection.close();
            settle();

            assertThat(router.heardAtClose).isEqualTo(FLOOD.length);
        }
    }

    @Test
    void nothingIsHeardWhilePausedOrAfterOurOwnClose() {
        for (int seed = 0; seed < 20; seed++) {
            connect(seed);
            router.onPiece = () -> router.connection.pauseReading(true);
            flood();
            assertThat(router.pieces).hasSize(1);

            router.onPiece = () -> router.connection.close();
            router.connection.pauseReading(false);
            settle();
            assertThat(router.pieces).hasSize(2);
            assertThat(router.heardAtClose).isEqualTo(router.heard.size());
        }
    }

    private int mostPiecesInATurn() {
        List<Integer> beforeOtherWork = new ArrayList<>();
        for (int seed = 0; seed < 20; seed++) {
            connect(seed);
            router.onPiece = () -> {
                int before = router.pieces.size() - 1;
                loop.execute(() -> beforeOtherWork.add(router.pieces.size() - before));
            };
            flood();
        }
        return beforeOtherWork.stream().max(Integer::compare).orElseThrow();
    }

    private void connect(long seed) {
        world = new World(seed);
        venue = new End();
        router = new End();
        VirtualHost server = world.machine("venue").start();
        VirtualHost client = world.machine("router").start();
        server.network(null).listen(server.newLoop("main"), ADDRESS, () -> venue);
        loop = client.newLoop("main");
        backlog = new ReportBacklog(loop::nowNs, () -> awaited);
        new MeteredNetwork(client.network(null), () -> router.pieces.size() * pieceNs + waitedNs, backlog)
                .connect(loop, ADDRESS, router);
        settle();
    }

    private void flood() {
        venue.connection.send(ByteBuffer.wrap(FLOOD));
        settle();
    }

    private void settle() {
        world.runFor(Duration.ofSeconds(2));
    }
}
