package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.Request;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccountTest {
    private final Rig rig = new Rig("venue: {cash: '100', fee: {taker: {flat: '0.01'}}}");
    private final DeskConnection desk = rig.logOn();

    @Test
    void anOrderIsRejectedUnlessTheBalanceCoversItBesideThoseThatRest() {
        desk.bid("A-1", 49, 100).bid("B-1", 49, 101).bid("C-1", 49, 100).bid("D-1", 1, 1);
        assertThat(desk.news())
                .containsExactly(
                        "A-1 WORKING 0", "B-1 REJECTED 0 NO_FUNDS", "C-1 WORKING 0", "D-1 REJECTED 0 NO_FUNDS");

        assertThat(desk.cancel("A-1").bid("E-1", 49, 100).news()).endsWith("E-1 WORKING 0");
        rig.control(() -> rig.venue.setSettings(Configs.read("{cash: '150'}", SettingsChange.class)));
        assertThat(desk.bid("F-1", 49, 100).news()).containsExactly("F-1 WORKING 0");
    }

    @Test
    void sellingWhatIsNotHeldCostsTheRestOfADollarAndClosingNeedsNoCash() {
        rig.book("bids: [['0.21', 1000]], asks: [['0.30', 1000]]");

        assertThat(sell("A-1", 126)).containsExactly("A-1 REJECTED 0 NO_FUNDS");
        assertThat(sell("B-1", 125)).endsWith("B-1 FILLED 125 125@21");
        assertThat(cash()).isZero();
        assertThat(desk.take("C-1", 30, 125).news()).endsWith("C-1 FILLED 125 125@30");
        assertThat(cash()).isEqualByComparingTo("86.25");
    }

    @Test
    void resolvingClosesPaysAndTellsTheFeedAndASecondOneCorrectsIt() {
        Screen early = rig.watch(1);
        rig.book("asks: [['0.39', 100]]");
        desk.take("A-1", 39, 100).bid("B-1", 10, 1).news();
        rig.play("do: 'resolve', contract: 'C0', payout: '1'");
        Screen late = rig.watch(1);

        assertThat(desk.news()).containsExactly("B-1 CANCELLED 0 CLOSED");
        assertThat(cash()).isEqualByComparingTo("160");
        assertThat(List.of(early, late)).allSatisfy(screen -> {
            assertThat(screen.trading).containsEntry(0, Trading.CLOSED);
            assertThat(screen.payouts).containsEntry(0, 10_000);
        });

        rig.play("do: 'resolve', contract: 'C0', payout: '0'");
        assertThat(cash()).isEqualByComparingTo("60");
        assertThat(List.of(early.payouts.get(0), late.payouts.get(0))).containsOnly(0);
        assertThat(rig.recorded("resolve", "contract", "payout", "size", "paid"))
                .containsExactly("C0 1.00 100 100.00", "C0 0.00 100 -100.00");
    }

    @Test
    void aRestartKeepsTheBalanceWithItsBustsNewPricesAndPayouts() {
        rig.book("asks: [['0.39', 100]]");
        rig.faults("bust: 1");
        desk.take("A-1", 39, 50);
        rig.faults("bust: 0, priceCorrection: 1");
        desk.take("B-1", 39, 10);
        rig.play("do: 'resolve', contract: 'C0', payout: '0.5'");
        rig.run(3_100);
        assertThat(cash()).isEqualByComparingTo("101.10");

        rig.run(100);
        rig.host.kill();
        rig.start();

        assertThat(cash()).isEqualByComparingTo("101.10");
        assertThat(rig.watch(1).payouts).containsEntry(0, 5_000);
    }

    private List<String> sell(String id, long contracts) {
        return desk.send(new Request.NewOrder(id, "C0", false, 2_100, 100 * contracts, true, 0))
                .news();
    }

    private BigDecimal cash() {
        return rig.venue.stats().cash();
    }
}
