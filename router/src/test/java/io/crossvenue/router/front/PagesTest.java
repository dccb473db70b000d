package io.crossvenue.router.front;

import static io.crossvenue.router.archive.Finished.range;
import static io.crossvenue.router.archive.Finished.version;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import java.util.List;
import org.junit.jupiter.api.Test;

class PagesTest {
    @Test
    void aPageOfFinishedOrdersKeepsAllThatEveryShardSent() {
        Front.Page page = Pages.finished(List.of(0L, 7L, 0L), List.of(range(1, 3), List.of(), range(4, 5)), 3);

        assertThat(page).isEqualTo(new Front.Page(range(1, 5), new Cursor(List.of(version(3), 7L, version(5)))));
    }

    @Test
    void aPageFixesThePositionOfEveryShardThoughItGaveNothing() {
        List<Order> old = range(2, 2);
        List<Order> newest = range(9, 9);

        Front.Page page = Pages.newest(List.of(newest, List.of(), old), 1);

        assertThat(page).isEqualTo(new Front.Page(newest, new Cursor(List.of(9L, 0L, 3L))));
    }

    @Test
    void finishedOrdersEndWhenNoShardFillsItsShareEvenIfTradingGoesOn() {
        Front.Page page = Pages.finished(List.of(0L, 0L), List.of(range(1, 2), range(3, 4)), 3);

        assertThat(page).isEqualTo(new Front.Page(range(1, 4), null));
    }
}
