package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityTest {
    private final Capacity.Pool pool = new Capacity.Pool("streams", 100, 10);

    @ParameterizedTest
    @CsvSource({"TRADER, 10", "BROKER, 75"})
    void aBrokerHasMorePlacesThanATraderAndLeavesSomeForOthers(Role role, int most) {
        Trader busy = new Trader("busy", role, List.of(), Limits.UNSET);
        IntStream.range(0, most).forEach(place -> pool.take(busy));

        assertThatThrownBy(() -> pool.take(busy)).hasMessageContaining("at most " + most + " streams");
        assertThatCode(() -> pool.take("other")).doesNotThrowAnyException();
    }
}
