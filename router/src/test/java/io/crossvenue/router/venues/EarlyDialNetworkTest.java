package io.crossvenue.router.venues;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EarlyDialNetworkTest {
    private static final Address ADDRESS = new Address("venue", 1);

    private final World world = new World(1);
    private final List<End> accepted = new ArrayList<>();
    private final End session = new End(connection -> connection.send(US_ASCII.encode("logon")));
    private Consumer<Connection> greeting = connection -> {};
    private EarlyDialNetwork network;
    private Loop loop;
    private Loop venueLoop;

    private static final class End implements Connection.Handler {
        final StringBuilder heard = new StringBuilder();
        final Consumer<Connection> onOpen;
        Connection connection;

        End(Consumer<Connection> onOpen) {
            this.onOpen = onOpen;
        }

        @Override
        public void opened(Connection opened) {
            connection = opened;
            onOpen.accept(opened);
        }

        @Override
        public void received(ByteBuffer bytes) {
            heard.append(US_ASCII.decode(bytes));
        }

        @Override
        public void closed(String why) {
            heard.append("[closed]");
        }
    }

    @BeforeEach
    void start() {
        VirtualHost venue = world.machine("venue").start();
        venueLoop = venue.newLoop("orders");
        venue.network(null).listen(venueLoop, ADDRESS, () -> {
            accepted.add(new End(greeting));
            return accepted.get(accepted.size() - 1);
        });
        VirtualHost router = world.machine("router").start();
        loop = router.newLoop("shard");
        network = new EarlyDialNetwork(router.network(null));
    }

    @Test
    void theVenueHearsNothingUntilTheSessionClaimsTheOneConnection() {
        step(this::dialEarly);
        step(this::dialEarly);
        assertThat(heardByVenue()).containsExactly("");

        step(this::connect);
        world.runFor(Duration.ofNanos(2 * EarlyDialNetwork.KEPT_NS));
        assertThat(heardByVenue()).containsExactly("logon");

        step(venueLoop, () -> accepted.get(0).connection.send(US_ASCII.encode("welcome")));
        step(venueLoop, () -> accepted.get(0).connection.close());
        assertThat(session.heard).hasToString("welcome[closed]");
    }

    @Test
    void oneThatIsStillOpeningIsClaimedToo() {
        step(() -> {
            dialEarly();
            connect();
        });

        assertThat(heardByVenue()).containsExactly("logon");
    }

    @Test
    void oneThatNobodyClaimsIsClosed() {
        step(this::dialEarly);
        world.runFor(Duration.ofNanos(EarlyDialNetwork.KEPT_NS));
        step(this::connect);

        assertThat(heardByVenue()).containsExactly("[closed]", "logon");
    }

    @Test
    void oneThatTheVenueHasClosedIsNotHandedOut() {
        step(this::dialEarly);
        step(venueLoop, () -> accepted.get(0).connection.close());
        step(this::connect);

        assertThat(heardByVenue()).containsExactly("[closed]", "logon");
        assertThat(session.heard).isEmpty();
    }

    @Test
    void aVenueThatSpeaksFirstIsHeardInFull() {
        greeting = connection -> connection.send(US_ASCII.encode("hello"));

        step(this::dialEarly);
        step(this::connect);

        assertThat(session.heard).hasToString("hello");
    }

    private void dialEarly() {
        network.dialEarly(loop, ADDRESS);
    }

    private void connect() {
        network.connect(loop, ADDRESS, session);
    }

    private void step(Runnable task) {
        step(loop, task);
    }

    private void step(Loop on, Runnable task) {
        on.execute(task);
        world.runFor(Duration.ofMillis(50));
    }

    private List<String> heardByVenue() {
        return accepted.stream().map(end -> end.heard.toString()).toList();
    }
}
