package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The router has 800 places for traders, and 100 for operators. */
class SpareConnectionsTest {
    private final Capacity capacity = Capacity.standard(1_000);
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Map<StandInConnection, Runnable> giveBacks = new LinkedHashMap<>();
    private int nextNewcomer = 1_000;

    @Test
    void aTraderIsNeverLeftWithFewerThanTwoConnections() {
        fill(n -> n < 4 ? 0 : n / 2);

        openStream();
        for (int searched = 2 * SpareConnections.SEARCHED_MAX;
                searched < 800;
                searched += SpareConnections.SEARCHED_MAX) {
            assertStreamIsRefused();
        }
        openStream();

        IntStream.range(0, 10).forEach(n -> assertStreamIsRefused());
        assertThat(askedToClose())
                .isEqualTo(giveBacks.keySet().stream().limit(2).toList());
    }

    @Test
    void aBusyConnectionKeepsItsPlace() {
        fill(n -> n / 8);
        giveBacks.keySet().forEach(connection -> connection.busy = true);

        assertStreamIsRefused();
        assertThat(askedToClose()).isEmpty();
    }

    @Test
    void aSpareThatAwaitsASubmitsAnswerGoesOnlyIfNoneIsIdle() {
        fill(n -> n / 8);
        List<StandInConnection> all = List.copyOf(giveBacks.keySet());
        all.subList(1, 800).forEach(connection -> {
            connection.busy = true;
            connection.submitting = true;
        });

        openStream();
        assertThat(askedToClose()).containsExactly(all.get(0));
        openStream();
        assertThat(askedToClose()).hasSize(2);
    }

    @Test
    void sparesThatAreSlowToCloseCannotUseUpTheRoutersFiles() {
        fill(n -> n / 8);

        IntStream.range(0, 100).forEach(n -> openStream());
        assertStreamIsRefused();
        assertThat(askedToClose()).hasSize(100);

        giveBacks.get(askedToClose().get(0)).run();
        openStream();
        assertThat(askedToClose()).hasSize(101);
    }

    private void fill(IntUnaryOperator traderOfPlace) {
        IntStream.range(0, 800).map(traderOfPlace).forEach(trader -> admit(trader, false));
    }

    private void openStream() {
        admit(nextNewcomer++, true);
    }

    private void assertStreamIsRefused() {
        assertThatThrownBy(this::openStream).hasMessageContaining("limit of 800 connections");
    }

    private void admit(int number, boolean stream) {
        StandInConnection connection = new StandInConnection();
        connection.busy = stream;
        Trader trader = new Trader("T" + number, Role.TRADER, List.of(), Limits.UNSET);
        giveBacks.put(connection, capacity.admit(channel, connection, trader, stream));
    }

    private List<StandInConnection> askedToClose() {
        return giveBacks.keySet().stream().filter(each -> each.askedToClose).toList();
    }
}
