package io.crossvenue.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Cluster;
import io.crossvenue.replication.Membership;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Router 0 of three takes each vouch. */
class VouchesTest {
    private static final List<Address> ROUTERS =
            IntStream.range(0, 3).mapToObj(id -> new Address("n" + id, 7000)).toList();

    private final World world = new World(1);
    private final List<VirtualHost> hosts = new ArrayList<>();
    private final List<String> heard = new ArrayList<>();
    private final List<Vouches> vouches =
            IntStream.range(0, 3).mapToObj(this::start).toList();

    @Test
    void itReachesEveryRouterButTheOneThatItNames() {
        vouches.get(0).without(2);
        world.runFor(Duration.ofSeconds(5));

        assertThat(heard).containsExactly("0 without 2", "1 without 2");
    }

    @Test
    void anAcceptedLossStaysWithItsRouter() {
        vouches.get(0).without(0);
        world.runFor(Duration.ofSeconds(5));

        assertThat(heard).containsExactly("0 without 0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneThatAPauseHoldsUpAtAnyMomentIsDropped(int paused) {
        for (int afterMicros = 0; afterMicros < 1_000; afterMicros += 10) {
            world.runFor(Duration.ofSeconds(5));
            vouches.get(0).without(2);
            world.runFor(Duration.ofNanos(afterMicros * 1_000L));
            hosts.get(paused).pause();
            world.runFor(Duration.ofSeconds(10));
            heard.clear();

            hosts.get(paused).resume();
            world.runFor(Duration.ofSeconds(1));

            assertThat(heard).as("after %d microseconds", afterMicros).isEmpty();
        }
    }

    @Test
    void soIsOneThatIsHeldUpBeforeItsLinksAreDialled() {
        hosts.get(0).pause();
        vouches.get(0).without(2);
        world.runFor(Duration.ofSeconds(10));

        hosts.get(0).resume();
        world.runFor(Duration.ofSeconds(5));

        assertThat(heard).containsExactly("0 without 2");
    }

    private Vouches start(int router) {
        VirtualHost host = world.machine("n" + router).start();
        hosts.add(host);
        Loop loop = host.newLoop("vouches");
        return new Vouches(
                loop,
                Cluster.barePort(host, new Membership(router, ROUTERS, 1, 3), Cluster.IDENTITY),
                router,
                gone -> heard.add(router + " without " + gone));
    }
}
