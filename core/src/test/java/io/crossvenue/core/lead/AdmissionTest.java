package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a leader refuses for want of capacity. */
@Tag("slow")
class AdmissionTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void ordersAreRefusedWhileEveryVenueIsOutOfMessagesAndManyAlreadyWait() {
        limit("A");
        limit("B");
        shard.a.shows(false, 5_000, 1_000_000);
        shard.b.shows(false, 5_000, 1_000_000);

        assertThatThrownBy(() -> buy(1_000)).hasMessageContaining("at their message limits");
        assertThat(shard.ledger.orders().openCount()).isBetween(Admission.WAITING_ORDERS_MAX, 250);

        shard.waitMillis(5_000);
        assertThat(shard.order(shard.buy(TimeInForce.IOC))).isNotNull();
    }

    @Test
    void oneVenueOutOfMessagesGetsNobodyRefused() {
        limit("A");
        shard.a.shows(false, 5_000, 1_000_000);

        buy(1_000);

        assertThat(shard.ledger.orders().openCount()).isEqualTo(1_000);
    }

    @Test
    void ordersAreRefusedWhileTooManyFinishedOnesAwaitTheArchive() {
        for (int orders = 0; orders < Admission.FINISHED_ORDERS_MAX; orders += 1_000) {
            buy(1_000);
            shard.waitMillis(1_000);
        }
        assertThatThrownBy(() -> buy(1)).hasMessageContaining("archive");

        long archived = shard.ledger.version();
        shard.leader.propose(new ShardCommand.Evict(archived));
        shard.leader.submit(
                new OrderKey("T", "C", "later"),
                new Terms(Side.BUY, Outcome.YES, 1_00, 5_000, TimeInForce.IOC, 0),
                new Command.Checked(archived, Holding.NONE));
        shard.commit();

        assertThat(shard.ledger.orders().all()).hasSize(1);
    }

    /** Nothing is committed, since the leader counts what it has proposed, and planning so many would be slow. */
    @Test
    void ordersAreRefusedWhileTheShardHas400000Open() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 1_000_000, 500)));
        IntStream.range(0, 400_000).forEach(each -> propose("o" + each));

        assertThatThrownBy(() -> propose("one too many"))
                .hasMessageContaining("400000 open orders")
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(RefusalCode.NO_CAPACITY));
    }

    private void propose(String id) {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 1_00, 5_000, TimeInForce.GTC, 0);
        shard.leader.submit(new OrderKey("T", "C", id), terms, TestShard.NEW);
    }

    private void limit(String venue) {
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms(venue, Finality.ORDERED, 100, 10, 0, Fees.FREE))));
    }

    private void buy(int orders) {
        IntStream.range(0, orders).forEach(each -> shard.buy(TimeInForce.IOC));
    }
}
