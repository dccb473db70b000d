package io.crossvenue.core.cancel;

import static io.crossvenue.core.cancel.CancelAllBars.Merging.KEEPS_ALL;
import static io.crossvenue.core.cancel.CancelAllBars.Merging.KEEPS_NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StandingCancelsTest {
    private static final Terms BUY = new Terms(Side.BUY, Outcome.YES, 100_00, 5_000, TimeInForce.GTC, 0);

    private final StandingCancels cancels = new StandingCancels(StandingCancels.State.NONE);

    @Test
    void anIdIsBarredForTenMinutesFromItsLastCancelAndInASnapshot() {
        cancels.ids().set(key("ann", 1), 5);
        cancels.ids().set(key("ann", 1), 9);
        StandingCancels restored = new StandingCancels(cancels.state());

        assertThatThrownBy(() -> restored.checkSubmit(key("ann", 1), BUY, IdBars.LASTS_MICROS + 8))
                .hasMessageContaining("was cancelled");
        restored.checkSubmit(key("bob", 1), BUY, 10);
        restored.checkSubmit(key("ann", 1), BUY, IdBars.LASTS_MICROS + 9);
    }

    @Test
    void aTraderWithAllItsBarsIsRefusedANewOneUntilOldOnesEnd() {
        IntStream.range(0, IdBars.BARS_MAX).forEach(n -> cancels.ids().set(key("ann", n), n));

        assertThatThrownBy(() -> cancels.ids().set(key("ann", -1), 0))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(RefusalCode.TOO_MANY));
        cancels.ids().set(key("ann", 7), 7);
        cancels.ids().set(key("bob", -1), 0);
        assertThat(cancels.ids().forgetOld(IdBars.LASTS_MICROS)).isTrue();
        cancels.ids().set(key("ann", -1), IdBars.LASTS_MICROS);
    }

    @Test
    void tooManyCancelAllsAreFoldedAndStillBarWhatEachDid() {
        CancelAllBars bars = cancels.cancelAlls();
        int count = 3 * CancelAllBars.BARS_MAX;
        IntStream.rangeClosed(1, count)
                .forEach(n -> bars.add(
                        new CancelAllBars.Bar(
                                new OrderSelection("ann", "C" + n, null, "", ""), ChangeDate.at(n), RequestName.NONE),
                        KEEPS_ALL));

        assertThat(bars.all()).hasSizeLessThanOrEqualTo(CancelAllBars.BARS_MAX);
        IntStream.rangeClosed(1, count)
                .forEach(n -> assertThat(bars.datesFrom(n, new OrderKey("ann", "C" + n, "o"), BUY))
                        .isNotEmpty());
        assertThat(bars.datesFrom(count, new OrderKey("ann", "C1", "o"), BUY)).isEmpty();
        assertThat(bars.forgetOld(count + CancelAllBars.KEPT_MICROS + 1)).isTrue();
        assertThat(cancels.state()).isEqualTo(StandingCancels.State.NONE);
    }

    @Test
    void aSnapshotKnowsHowLateAForgottenCancelCanBeEvenFromBeforeAnUpgrade() {
        long upgradedMicros = CancelAllBars.KEPT_MICROS + 5;
        cancels.cancelAlls().add(bar("ann", "C1", 9), KEEPS_NONE);
        cancels.cancelAlls().beginNotingForgotten(true, upgradedMicros);
        assertThat(cancels.forgetOld(2 * upgradedMicros)).isTrue();

        CancelAllBars restored = new StandingCancels(cancels.state()).cancelAlls();

        assertThat(restored.forgottenThroughMicros("ann")).isEqualTo(9);
        assertThat(restored.forgottenThroughMicros("bob")).isEqualTo(5);
    }

    @Test
    void aCancelForEachOfManyCustomersBarsOnlyThatOnesEarlierOrders() {
        int count = 3 * CancelAllBars.BARS_MAX;
        IntStream.rangeClosed(1, count)
                .forEach(n -> cancels.cancelAlls()
                        .add(
                                new CancelAllBars.Bar(
                                        new OrderSelection("ann", "", null, "u" + n, ""),
                                        ChangeDate.at(n),
                                        RequestName.NONE),
                                KEEPS_ALL));
        CancelAllBars bars = new StandingCancels(cancels.state()).cancelAlls();
        OrderKey key = new OrderKey("ann", "C1", "o");

        assertThat(bars.datesFrom(1, key, BUY.with(BUY.options().withAccount("other"))))
                .isEmpty();
        for (int n = 1; n <= count; n++) {
            Terms own = BUY.with(BUY.options().withAccount("u" + n));
            assertThat(bars.datesFrom(1, key, own)).containsExactly(ChangeDate.at(n));
        }
    }

    @Test
    void anyNumberOfCancelsOfOneContractBarNoOther() {
        CancelAllBars bars = cancels.cancelAlls();
        IntStream.rangeClosed(1, 3 * CancelAllBars.BARS_MAX).forEach(n -> bars.add(bar("ann", "C1", n), KEEPS_ALL));

        assertThat(bars.datesFrom(1, new OrderKey("ann", "C2", "o"), BUY)).isEmpty();
    }

    @Test
    void manyTradersCancelAllsKeepWithinTheShardsBoundsAndCostAQuietTraderNothing() {
        CancelAllBars bars = cancels.cancelAlls();
        bars.add(bar("quiet", "C1", 1), KEEPS_ALL);
        for (int n = 1; n <= 900; n++) {
            for (int trader = 0; trader < 20; trader++) {
                bars.add(bar("t" + trader, "C" + n, n), KEEPS_ALL);
            }
            bars.keepWithin(400, 3_000);

            assertThat(bars.all()).hasSizeLessThanOrEqualTo(400);
            assertThat(bars.folds().stream()
                            .mapToInt(fold -> fold.fingerprints().size())
                            .sum())
                    .isLessThanOrEqualTo(3_000);
        }

        CancelAllBars restored = new StandingCancels(cancels.state()).cancelAlls();
        assertThat(restored.all()).contains(bar("quiet", "C1", 1));
        for (int n = 1; n <= 900; n++) {
            CancelAllBars.Bar bar = bar("t7", "C" + n, n);
            assertThat(restored.datesFrom(n, new OrderKey("t7", "C" + n, "o"), BUY))
                    .isNotEmpty();
            assertThat(restored.has(bar) || restored.mayHaveForgotten("t7", bar.date(), 900))
                    .isTrue();
        }
    }

    private static CancelAllBars.Bar bar(String trader, String contract, int n) {
        return new CancelAllBars.Bar(
                new OrderSelection(trader, contract, null, "", ""), new ChangeDate(n, n, 9, n), RequestName.NONE);
    }

    @Test
    void aFoldedCancelsRepeatIsRecognisedInASnapshotUntilTheFoldsAreFull() {
        OrderSelection all = OrderSelection.allOf("ann");
        ChangeDate first = new ChangeDate(1, 1, 7, 0);
        ChangeDate elsewhere = new ChangeDate(1, 1, 8, 0);
        IntConsumer cancel = n -> cancels.cancelAlls()
                .add(new CancelAllBars.Bar(all, new ChangeDate(n, n, 9, n), RequestName.NONE), KEEPS_ALL);
        cancels.cancelAlls().add(new CancelAllBars.Bar(all, first, new RequestName(5, false, null)), KEEPS_ALL);
        IntStream.range(2, 3_000).forEach(cancel);

        CancelAllBars restored = new StandingCancels(cancels.state()).cancelAlls();
        assertThat(restored.has(new CancelAllBars.Bar(all, first, RequestName.NONE)))
                .isTrue();
        assertThat(restored.has(new CancelAllBars.Bar(all, elsewhere, new RequestName(5, true, null))))
                .isTrue();
        assertThat(restored.has(new CancelAllBars.Bar(all, elsewhere, new RequestName(5, false, null))))
                .isFalse();
        assertThat(restored.has(
                        new CancelAllBars.Bar(new OrderSelection("ann", "C", null, "", ""), first, RequestName.NONE)))
                .isFalse();
        assertThat(restored.mayHaveForgotten("ann", first, 3_000)).isFalse();

        IntStream.range(3_000, 110_000).forEach(cancel);
        assertThat(cancels.state().folds()).hasSize(CancelAllBars.FOLDS_MAX);
        assertThat(cancels.cancelAlls().mayHaveForgotten("ann", first, 110_000)).isTrue();
        assertThat(cancels.cancelAlls().mayHaveForgotten("ann", ChangeDate.at(50_000), 110_000))
                .isFalse();
    }

    @Test
    void aTraderHoldsOnlySoManyLeasesAndCannotUseAnothers() {
        IntStream.range(0, Leases.OF_TRADER_MAX)
                .forEach(n -> cancels.leases().put(new Lease(new Lease.Id("ann", "l" + n), 1_000)));
        Terms leased = BUY.with(OrderOptions.NONE.withLease("l0"));

        assertThatThrownBy(() -> cancels.leases().put(new Lease(new Lease.Id("ann", "more"), 1_000)))
                .hasMessageContaining("at most 100");
        assertThat(cancels.leases().put(new Lease(new Lease.Id("ann", "l0"), 2_000)))
                .isTrue();
        cancels.checkSubmit(key("ann", 1), leased, 0);
        assertThatThrownBy(() -> cancels.checkSubmit(key("bob", 1), leased, 0)).hasMessageContaining("unknown");
    }

    private static OrderKey key(String trader, int number) {
        return new OrderKey(trader, "C", "o" + number);
    }
}
