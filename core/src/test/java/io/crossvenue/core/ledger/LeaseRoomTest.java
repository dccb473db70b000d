package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.Leases;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaseRoomTest {
    @Test
    void eachTraderHasRoomForAFewHoweverManyTheOthersHold() {
        Leases leases = new Leases(
                IntStream.range(0, Leases.LEASES_MAX)
                        .mapToObj(n -> lease("T" + n / Leases.OF_TRADER_MAX, n))
                        .toList(),
                List.of(),
                List.of());

        for (int n = 0; n < Leases.OF_TRADER_MIN; n++) {
            assertThat(leases.put(lease("late", n))).isTrue();
        }
        assertThatThrownBy(() -> leases.put(lease("late", 99))).hasMessageContaining("the desk already has");
    }

    @Test
    void aLeaseThatLapsedLeavesNothingBehind() {
        Lease lease = lease("ann", 1);
        Leases leases = new Leases(List.of(lease), List.of(new Leases.Renewal(lease.id(), 5)), List.of());
        leases.inherit();
        leases.lengthenSilences(900_000);

        leases.remove(lease.id());
        leases.put(lease);

        assertThat(leases.silences()).isEmpty();
        assertThat(leases.renewals()).isEmpty();
    }

    @Test
    void aSilenceThatWasStoredWithoutItsLeaseIsDropped() {
        Leases.Silence orphan = new Leases.Silence(lease("ann", 1).id(), 5);

        assertThat(new Leases(List.of(), List.of(), List.of(orphan)).silences()).isEmpty();
    }

    private static Lease lease(String trader, int number) {
        return new Lease(new Lease.Id(trader, "L" + number), 1_000);
    }
}
