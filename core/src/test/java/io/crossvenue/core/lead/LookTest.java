package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.VenueBooks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** A plan keeps its answers about books, which is right only while nothing changes. */
class LookTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final Proposals proposals = new Proposals(shard.leader.ahead(), shard.time, () -> {}, shard.failures);
    private final Liquidity liquidity =
            new Liquidity(shard.market, proposals, shard.leader::gateway, Tactics.STANDARD, shard.time);
    private final Book book = shard.market.books("C").get(0);
    private final VenueBooks feed = book.feed();

    @Test
    void noBookMayChangeDuringALook() {
        List<Runnable> changes = List.of(
                () -> feed.level(0, true, 4_000, 100),
                () -> feed.halt(true),
                () -> feed.reset(0, Book.State.CLOSED),
                () -> feed.caughtUp(1),
                feed::broke);

        for (Runnable change : changes) {
            assertThatThrownBy(() -> inALook(change)).hasMessageContaining("a book changed during a look");
        }
        assertThat(liquidity.ready(book)).isTrue();
    }

    @Test
    void anAnswerLastsForOneLookAndOneTaker() {
        List<String> asked = new ArrayList<>();
        BiPredicate<String, Book> test = (taker, any) -> asked.add(taker) && taker.equals("ann");

        inALook(() -> {
            assertThat(liquidity.counts("ann", book, test)).isTrue();
            inALook(() -> assertThat(liquidity.counts("ann", book, test)).isTrue());
            assertThat(liquidity.counts("bob", book, test)).isFalse();
            assertThat(liquidity.ready(book)).isTrue();
        });
        feed.halt(true);
        inALook(() -> {
            assertThat(liquidity.counts("bob", book, test)).isFalse();
            assertThat(liquidity.ready(book)).isFalse();
        });

        assertThat(asked).containsExactly("ann", "bob", "bob");
    }

    private void inALook(Runnable planning) {
        liquidity.look.take(() -> {
            planning.run();
            return true;
        });
    }
}
