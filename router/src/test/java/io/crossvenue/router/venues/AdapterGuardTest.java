package io.crossvenue.router.venues;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.platform.Host;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdapterGuardTest {
    private final World world = new World(1);
    private final Host host = world.machine("router").start();
    private final List<String> events = new ArrayList<>();
    private final AdapterGuard guard = new AdapterGuard(
            new VenueAccess(
                    new VenueAddress("alder", null, null, Map.of()),
                    host.newLoop("shard"),
                    host.network(null),
                    "",
                    () -> 0),
            thrown -> events.add("fault"),
            why -> events.add("closed"));

    @Test
    void afterAnExceptionNothingPassesAndTheCloseComesOutsideTheCall() {
        guard.call(() -> {
            throw new NoClassDefFoundError("a library");
        });
        guard.call(() -> events.add("sent"));
        guard.hear(() -> events.add("heard"));
        assertThat(events).containsExactly("fault");

        world.runFor(Duration.ofMillis(1));

        assertThat(events).containsExactly("fault", "closed");
    }

    @Test
    void theRoutersOwnFailureIsNotTheAdaptersEvenIfThatCatchesIt() {
        IllegalStateException broken = new IllegalStateException("an invariant");
        Runnable reports = () -> guard.hear(() -> {
            throw broken;
        });

        assertThatThrownBy(() -> guard.call(
                        () -> assertThat(catchThrowable(reports::run)).isSameAs(broken)))
                .isSameAs(broken);
        assertThatThrownBy(() -> guard.call(reports)).isSameAs(broken);
        assertThat(events).isEmpty();
    }
}
