package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.virtual.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class OptionalFieldsTest {
    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;
    private final RawTrader alice = bench.logOn("alice");

    @Test
    void accountAndRoutingFieldsReturnOnEveryReportOfAnySession() {
        alice.send("D", "50=desk-7|115=CLIENT|11=a|1=Fund é|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 60, 0);
        alice.send("H", "11=a|55=RAIN|54=1|790=q");
        String echoed = "57=desk-7 128=CLIENT 1=Fund é";

        assertThat(alice.heard(57, 128, 1)).containsExactly(echoed, echoed, echoed);
        assertThat(bench.logOn("alice").heard(57, 128, 1)).containsExactly(echoed, echoed);
        alice.send("AD", "50=books|568=t|569=0");
        assertThat(alice.heard(35, 57, 1))
                .containsExactly("35=AQ 57=books", "35=AE 57=books 1=Fund é", "35=AQ 57=books");
    }

    @Test
    void everyKindOfRejectGoesBackToWhoeverAsked() {
        alice.send("D", "50=x|11=a|1=fund|" + BUY_100.replace("RAIN", "HAIL"));
        alice.send("D", "115=x|116=y|11=a|" + BUY_100.replace("54=1", "54=Z"));
        alice.send("F", "142=x|11=c|41=a|55=RAIN|54=1");
        alice.send("R", "128=x|131=quote");

        assertThat(alice.heard(35, 57, 115, 128, 129, 143, 1))
                .containsExactly("35=8 57=x 1=fund", "35=3 128=x 129=y", "35=9 143=x", "35=j 115=x");
    }

    @Test
    void theOptionalTermsBecomeTheOrders() {
        alice.send("D", "11=a|18=6|100=birch,alder|62=20300101-00:00:30|" + BUY_100);
        alice.send("D", "11=b|20100=0|20110=0.015|" + BUY_100.replace("59=1", "59=3"));

        assertThat(cluster.named("a").terms().options().withFix(null))
                .isEqualTo(OrderOptions.NONE
                        .withPostOnly(true)
                        .withVenues(List.of("alder", "birch"))
                        .withEnterByMicros(World.EPOCH_MICROS + 30_000_000));
        assertThat(cluster.named("b").terms().options().withFix(null))
                .isEqualTo(OrderOptions.NONE.withWorkForMillis(0).withPayForSpeed(150));
        assertThat(alice.heard(11, 18)).containsExactly("11=a 18=6", "11=b");
    }

    @Test
    void aReplacementMayRestateTheOptionalTermsAndNotChangeThem() {
        alice.send("D", "11=a|1=fund|18=6|" + BUY_100);
        alice.take();

        alice.send("G", "11=b|41=a|1=other|" + BUY_100);
        alice.send("G", "11=c|41=a|100=alder|" + BUY_100);
        alice.send("G", "11=d|41=a|1=fund|18=6|" + BUY_100.replace("38=100", "38=50"));

        assertThat(alice.heard(35, 11, 1)).containsExactly("35=9 11=b 1=fund", "35=9 11=c 1=fund", "35=8 11=d 1=fund");
    }

    @Test
    void aStopThatIsSlicedAndShowsAPartReturnsItsTermsOnEveryReport() {
        String stop = BUY_100.replace("40=2", "40=4|99=0.54").replace("59=1", "59=6|126=20300101-01:00:00");
        alice.send("D", "11=a|111=10|20120=60000|" + stop);
        alice.send("G", "11=b|41=a|" + stop.replace("38=100", "38=90"));
        assertThat(cluster.named("a").terms().options().extra()).isEqualTo(new ExtraTerms(0, 10_00, 60_000, 5_400));
        assertThat(alice.heard(40, 99, 111, 848)).hasSize(2).containsOnly("40=4 99=0.54 111=10 848=SliceMs 60000");

        alice.send("G", "11=c|41=b|" + stop.replace("99=0.54", "99=0.53"));
        alice.send("G", "11=d|41=b|" + stop.replace("40=4|99=0.54", "40=2"));
        alice.send("G", "11=e|41=b|111=20|" + stop);
        assertThat(alice.heard(35, 11)).containsExactly("35=9 11=c", "35=9 11=d", "35=9 11=e");
    }

    @Test
    void aTriggerIsReportedOnceAndInItsPlaceInEverySession() {
        String stop = BUY_100.replace("40=2", "40=4|99=0.54");
        alice.send("D", "11=a|" + stop);
        alice.send("G", "11=b|41=a|" + stop.replace("38=100", "38=90"));
        cluster.apply(new OrderEdit.Release(cluster.named("a").number(), 90_00, 5_500));
        cluster.fill("a", "alder", 5_400, 40, 0);

        List<String> heard = alice.heard(150, 39, 11, 17, 14, 58);
        assertThat(heard).hasSize(4);
        assertThat(heard.get(2))
                .isEqualTo("150=D 39=0 11=b 17=%s:triggered 14=0 58=its stop triggered, with the market at 0.55"
                        .formatted(cluster.named("a").id()));
        assertThat(bench.logOn("alice", "other", "0").heard(150, 39, 11, 17, 14, 58))
                .isEqualTo(heard);
    }

    @Test
    void aBuyMayOfferOneAndASellMayAskNothing() {
        alice.send("D", "11=a|" + BUY_100.replace("0.55", "1"));
        alice.send("D", "11=b|55=SNOW|54=2|38=5|40=2|44=0.5|59=1");
        alice.send("G", "11=c|41=b|55=SNOW|54=2|40=2|44=0");

        assertThat(alice.heard(11, 44)).containsExactly("11=a 44=1.00", "11=b 44=0.50", "11=c 44=0.00");
    }
}
