package io.crossvenue.router.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectLinkTest {
    private final World world = new World(1);
    private final Host host = world.machine("router").start();
    private final Loop nearLoop = host.newLoop("api");
    private final Loop farLoop = host.newLoop("shard");
    private final Recorder near = new Recorder();
    private final Recorder far = new Recorder();

    DirectLinkTest() {
        farLoop.execute(() -> DirectLink.keepLinked(0, nearLoop, near, farLoop, () -> far));
        settle();
    }

    @Test
    void whatWasSentBeforeACloseArrivesInOrderAndBothEndsAreLinkedAgain() {
        nearLoop.execute(() -> {
            near.link.send("a");
            near.link.sendLazily(() -> "b");
            near.link.close();
            near.link.send("lost");
        });
        settle();
        farLoop.execute(() -> far.link.send("c"));
        settle();

        assertThat(far.events).containsExactly("linked", "a", "b", "unlinked", "linked");
        assertThat(near.events).containsExactly("linked", "unlinked", "linked", "c");
    }

    @Test
    void itClosesWhenTooMuchIsUnread() {
        farLoop.execute(() -> IntStream.rangeClosed(0, DirectLink.UNREAD_MAX).forEach(each -> far.link.send("x")));
        settle();

        assertThat(far.events).containsExactly("linked", "unlinked", "linked");
    }

    @Test
    void aRelayPassesMessagesBothWaysAndAClose() {
        Recorder trader = new Recorder();
        Recorder shard = new Recorder();
        Loop wire = host.newLoop("wire");
        wire.execute(() -> DirectLink.keepLinked(
                0, nearLoop, trader, wire, () -> DirectLink.relay(wire, (String call) -> call + "!", farLoop, shard)));
        settle();
        nearLoop.execute(() -> trader.link.send("a"));
        settle();
        farLoop.execute(() -> {
            shard.link.send("b");
            shard.link.close();
        });
        settle();

        assertThat(shard.events).containsExactly("linked", "a!", "unlinked", "linked");
        assertThat(trader.events).containsExactly("linked", "b", "unlinked", "linked");
    }

    private void settle() {
        world.runFor(Duration.ofMillis(10));
    }

    private static final class Recorder implements MessageLink.Handler<String, String> {
        final List<String> events = new ArrayList<>();
        MessageLink<String> link;

        @Override
        public void linked(MessageLink<String> opened) {
            link = opened;
            events.add("linked");
        }

        @Override
        public void received(String message) {
            events.add(message);
        }

        @Override
        public void unlinked() {
            events.add("unlinked");
        }
    }
}
