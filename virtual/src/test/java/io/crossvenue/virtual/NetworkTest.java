package io.crossvenue.virtual;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NetworkTest {
    private static final Address ADDRESS = new Address("server", 1);
    private static final Duration A_WHILE = Duration.ofSeconds(2);

    private static final class Pair {
        final World world;
        final VirtualHost server;
        final VirtualHost client;
        final RecordingEnd accepted = new RecordingEnd();
        final RecordingEnd dialled;

        Pair(long seed) {
            world = new World(seed);
            server = world.machine("server").start();
            client = world.machine("client").start();
            server.network(null).listen(server.newLoop("main"), ADDRESS, () -> accepted);
            dialled = dial();
        }

        RecordingEnd dial() {
            RecordingEnd end = new RecordingEnd();
            client.network(null).connect(client.newLoop("main"), ADDRESS, end);
            settle();
            return end;
        }

        void settle() {
            world.runFor(A_WHILE);
        }

        String count() {
            StringBuilder said = new StringBuilder();
            for (int i = 0; i < 1_000; i++) {
                dialled.say(i + " ");
                said.append(i).append(' ');
                world.runFor(Duration.ofNanos(10_000));
            }
            settle();
            return said.toString();
        }
    }

    private final Pair pair = new Pair(1);

    @Test
    void whatArrivesDuringALongTaskCanPassTheTasksBehindIt() {
        World world = new World(1);
        Loop busy = world.machine("server").start().newLoop("main");
        VirtualHost client = world.machine("client").start();
        RecordingEnd accepted = new RecordingEnd();
        RecordingEnd dialled = new RecordingEnd();
        client.network(null).listen(busy, ADDRESS, () -> accepted);
        client.network(null).connect(client.newLoop("main"), ADDRESS, dialled);
        world.runFor(A_WHILE);
        Conditions calm = Conditions.CALM;
        world.setConditions(new Conditions(calm.network(), calm.handoff(), calm.worker(), calm.sync(), 0, 0.5));

        List<String> seen = new ArrayList<>();
        busy.afterEachTask(accepted.connection::poll);
        busy.execute(() -> {
            IntStream.range(0, 20).forEach(i -> busy.execute(() -> {}));
            busy.execute(() -> seen.add("last task, after " + accepted.heard()));
            busy.executeFirst(() -> seen.add("first task"));
        });
        dialled.say("an answer");
        world.runFor(A_WHILE);

        assertThat(seen).containsExactly("first task", "last task, after an answer");
    }

    @Test
    void bytesArriveSplitButInOrder() {
        String said = pair.count();

        assertThat(pair.accepted.heard()).isEqualTo(said);
        assertThat(pair.accepted.pieces).isGreaterThan(1_000);
    }

    @Test
    void aSeedReplaysExactlyAndAnotherDoesNot() {
        List<Pair> pairs = List.of(pair, new Pair(1), new Pair(2));
        pairs.forEach(Pair::count);

        assertThat(pair.world.fingerprint())
                .isEqualTo(pairs.get(1).world.fingerprint())
                .isNotEqualTo(pairs.get(2).world.fingerprint());
    }

    @Test
    void aOneWayCutHoldsBytesUntilItHeals() {
        pair.world.cut(pair.client.machine(), pair.server.machine());
        pair.dialled.say("held");
        pair.accepted.say("passes");

        assertThat(pair.dial().closed).isEqualTo("connection timed out");
        assertThat(pair.accepted.heard()).isEmpty();
        assertThat(pair.dialled.heard()).isEqualTo("passes");
        pair.world.heal(pair.client.machine(), pair.server.machine());
        pair.settle();
        assertThat(pair.accepted.heard()).isEqualTo("held");
    }

    @Test
    void aKillResetsConnectionsAndFreesThePort() {
        pair.server.kill();

        assertThat(pair.dial().closed).isEqualTo("connection refused");
        assertThat(pair.dialled.closed).isNotNull();
        assertThat(pair.accepted.closed).isNull();
    }

    @Test
    void aPowerCutIsSilentUntilTheMachineIsBack() {
        pair.server.machine().powerOff();
        pair.dialled.say("anyone?");
        pair.settle();
        assertThat(pair.dialled.closed).isNull();

        pair.server.machine().start();
        pair.settle();
        assertThat(pair.dialled.closed).isNotNull();
    }

    @Test
    void aCrashAtASendLosesWhatHadNotLeft() {
        pair.client.atStep((step, to) -> step == Step.SEND && to == pair.server.machine(), 1, pair.client::kill);
        pair.dialled.say("first");
        pair.settle();
        pair.dialled.say("second");
        pair.settle();

        assertThat(pair.accepted.heard()).isEqualTo("first");
        assertThat(pair.accepted.closed).isNotNull();
    }

    @Test
    void aPausedProcessBuildsABacklogAndThenReadsItAll() {
        pair.server.pause();
        pair.dialled.connection.send(ByteBuffer.allocate(3 << 20));
        pair.settle();
        assertThat(pair.dialled.connection.backlogBytes()).isEqualTo(2 << 20);

        pair.server.resume();
        pair.settle();
        assertThat(pair.accepted.bytes.size()).isEqualTo(3 << 20);
        assertThat(pair.dialled.connection.backlogBytes()).isZero();
    }

    @Test
    void aMovedConnectionBringsItsUnreadBytes() {
        RecordingEnd next = new RecordingEnd();
        pair.accepted.connection.pauseReading(true);
        pair.dialled.say("unread");
        pair.settle();

        pair.accepted.connection.moveTo(pair.server.newLoop("other"), next);
        pair.settle();

        assertThat(pair.accepted.heard()).isEmpty();
        assertThat(next.heard()).isEqualTo("unread");
    }
}
