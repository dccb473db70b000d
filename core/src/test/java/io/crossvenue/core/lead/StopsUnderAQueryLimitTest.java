package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.ListedChild;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Other firms leave ten levels, at each of which four of the desk's children stay. The venue takes 10 queries a second. */
class StopsUnderAQueryLimitTest {
    private static final List<Integer> PRICES =
            IntStream.range(0, 10).mapToObj(level -> 5_000 + 100 * level).toList();

    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 10, Fees.FREE), Outcome.YES);
    private final ScriptedVenue venue = shard.a;
    private long stop;

    @BeforeEach
    void otherFirmsLeave() {
        shard.market.feed("B").reset(0, Book.State.UNLISTED);
        venue.guarantees = Guarantees.ALL.withListedTotals(true);
        venue.shows(true, 4_000, 1_000);
        PRICES.forEach(price -> venue.shows(true, price, 1_000));
        for (int price : PRICES) {
            for (int child = 1; child <= 4; child++) {
                shard.submit(TestOrders.terms(Side.BUY, 10, price, TimeInForce.GTC));
                venue.reports(ChildState.WORKING, 0);
                venue.shows(true, price, 1_000 + 10 * child);
            }
        }
        OrderOptions at = OrderOptions.NONE.with(ExtraTerms.NONE.withStopPrice(4_500));
        stop = shard.submit(new Terms(Side.SELL, Outcome.YES, 5_00, 7_000, TimeInForce.GTC, 0, at));
        run(3_000);
        assertThat(venue.pageRequests).isEmpty();
        PRICES.forEach(price -> venue.shows(true, price, 40));
        run(300);
        assertThat(triggered()).isFalse();
    }

    @Test
    void oneListConfirmsThemAllAndSparesTheirQueries() {
        venue.lists(listed(""), 0, 0);
        run(100);

        assertThat(triggered()).isTrue();
        int asked = venue.queries.size();
        run(1_000);
        assertThat(venue.queries.subList(asked, venue.queries.size())).hasSizeLessThan(8);
    }

    @Test
    void withNoListEachIsAskedAboutOnce() {
        int asked = venue.queried.size();

        for (int waited = 0; waited < 10_000 && !triggered(); waited += 10) {
            run(10);
        }

        assertThat(triggered()).isTrue();
        assertThat(venue.queried.subList(asked, venue.queried.size())).doesNotHaveDuplicates();
    }

    @Test
    void aListThatShowsAnUnreportedFillConfirmsNothingOfThatChild() {
        venue.lists(listed(venue.orders.get(0).childId()), 0, 0);
        shard.waitMillis(50);

        assertThat(triggered()).isFalse();
    }

    private boolean triggered() {
        return !shard.order(stop).awaitsTrigger();
    }

    private List<ListedChild> listed(String filledChild) {
        return venue.orders.stream()
                .map(child -> {
                    boolean filled = child.childId().equals(filledChild);
                    return new ListedChild(child.childId(), "C.A", Side.BUY, !filled, false, Sizes.of(filled ? 10 : 0));
                })
                .toList();
    }

    private void run(long millis) {
        for (long waited = 0; waited < millis; waited += 10) {
            shard.waitMillis(10);
            venue.feedCatchesUp();
            venue.answersEveryQuery();
        }
    }
}
