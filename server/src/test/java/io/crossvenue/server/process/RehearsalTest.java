package io.crossvenue.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.router.rehearsal.Rehearsal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** It is here because this module, like a router, has the built-in adapter on its class path. */
@Tag("slow")
class RehearsalTest {
    @Test
    void everyOrderEndsAndManyTradeThroughSixTakeovers() {
        Rehearsal.Result result = new Rehearsal().run(() -> {});

        assertThat(result.terms()).isGreaterThanOrEqualTo(7);
        assertThat(result.ordersEnded()).isEqualTo(1_500);
        assertThat(result.filled()).isGreaterThan(200_000_00);
        // Each of 40 customers has a row for the first result, and two for each of nine changes.
        assertThat(result.settlements()).isGreaterThanOrEqualTo(40 * 19);
    }
}
