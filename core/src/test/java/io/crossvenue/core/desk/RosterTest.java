package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.lead.Work;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterTest {
    @Test
    void changingOneOfManyTradersCopiesFewOfTheOthers() {
        Desk many = Desks.after(
                Desks.FIRST,
                new DeskChange.PutTraders(IntStream.range(0, 100_000)
                        .mapToObj(n -> trader("T" + n, "key-" + n))
                        .toList()));
        Runnable changes = () -> Desks.after(
                many,
                new DeskChange.AddKey("T7", "another"),
                new DeskChange.RevokeKey("T8", ""),
                Desks.trader("newcomer", false, "first"));
        changes.run();

        assertThat(Work.bytes(changes)).isLessThan(1_000_000);
    }

    @Test
    void tradersKeepTheOrderInWhichTheyCame() {
        Desk desk = Desks.after(Desks.FIRST, Desks.trader("bob", false), Desks.trader("olga", true, "olga-2"));

        assertThat(desk.traders()).extracting(Trader::name).containsExactly("olga", "ann", "bob");
        assertThat(desk.revokedKeys()).containsExactly("olga-1");
    }

    @Test
    void aKeyMayPassBetweenTradersInOneChangeButIsNeverShared() {
        Desk passed = Desks.after(
                Desks.FIRST, new DeskChange.PutTraders(List.of(trader("bob", "ann-1"), trader("ann", "ann-2"))));

        assertThat(passed.traderWithKeyHash("ann-1")).isEqualTo(passed.trader("bob"));
        assertThat(passed.revokedKeys()).isEmpty();
        assertThatThrownBy(() -> Desks.after(passed, Desks.trader("ann", false, "ann-1")))
                .hasMessageContaining("already in use");
        assertThatThrownBy(() -> Desks.after(
                        passed, new DeskChange.PutTraders(List.of(trader("cy", "new"), trader("di", "new")))))
                .hasMessageContaining("already in use");
    }

    private static Trader trader(String name, String key) {
        return new Trader(name, Role.TRADER, List.of(key), Limits.UNSET);
    }
}
