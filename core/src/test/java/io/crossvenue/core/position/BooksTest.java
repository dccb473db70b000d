package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BooksTest {
    private Books books = new Books();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBustedSaleComesBackAtItsCostDespiteALaterPurchase(boolean buried) {
        books.fill("alder", 1_000, 2_000);
        Order sale = books.fill("birch", -1_000, 7_900);
        books.fill("alder", 10, 8_000);
        if (buried) {
            books.bury();
        }
        books.bust(sale, 0, 1_000);

        assertThat(books.figures().basisMicros()).isEqualTo(208_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUndoneSaleDoesToo(boolean buried) {
        books.fill("alder", 1_000, 2_000);
        Adjustment sale = books.adjust("alder", -1_000, 7_900, 0);
        books.fill("alder", 10, 8_000);
        if (buried) {
            books.bury();
        }
        books.undo(sale);

        assertThat(books.figures().basisMicros()).isEqualTo(208_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void correctingAPurchaseThatHasBeenSoldLeavesTheCostOfLaterOnesAlone(boolean buried) {
        Order sold = books.fill("alder", 100, 2_000);
        books.fill("alder", -100, 5_000);
        books.fill("alder", 200, 8_000);

        if (buried) {
            books.bury();
        }
        books.reprice(sold, 0, 3_000);
        assertThat(books.figures().averageMicros()).hasValue(800_000);
        books.bust(sold, 0, 100);
        assertThat(books.figures().averageMicros()).hasValue(800_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBustOfAPurchaseThatHasBeenSoldLeavesAShortAtTheAverageOfItsSales(boolean buried) {
        Order sold = books.fill("alder", 1_000, 2_000);
        books.fill("alder", -999, 5_000);
        books.fill("alder", -1, 9_000);
        if (buried) {
            books.bury();
        }
        books.bust(sold, 0, 1_000);

        assertThat(books.figures().averageMicros()).hasValue(500_400);
    }

    @Test
    void aLaterRoundTripDoesNotPriceTheShortThatABustLeaves() {
        Order sold = books.fill("alder", 1_000, 2_000);
        books.fill("alder", -1_000, 2_100);
        books.fill("alder", 10, 8_000);
        books.fill("alder", -10, 8_000);
        books.bust(sold, 0, 1_000);

        assertThat(books.figures().averageMicros()).hasValue(215_900);
    }

    @Test
    void aRoundTripThatIsBustedInItsOwnOrderLeavesNoTrace() {
        books.fill("alder", 1_000, 2_000);
        Order bought = books.fill("alder", 1_000, 8_000);
        Order sold = books.fill("alder", -1_000, 8_000);
        books.bust(bought, 0, 1_000);
        books.bust(sold, 0, 1_000);

        assertThat(books.figures().averageMicros()).hasValue(200_000);
    }

    @Test
    void aPurchaseWhoseSaleWasBustedIsHeldAgain() {
        Order bought = books.fill("alder", 100, 2_000, 6_000);
        books.bust(books.fill("alder", -200, 5_000), 0, 200);
        books.bust(bought, 1, 100);

        assertThat(books.figures().averageMicros()).hasValue(200_000);
    }

    @Test
    void anEarlierReleasesLogReplaysToWhatThatReleaseShowed() {
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 1_000, 2_000);
        Order sale = books.fill("alder", -1_000, 7_900);
        books.fill("alder", 10, 8_000);
        books.bust(sale, 0, 1_000);

        assertThat(books.figures().averageMicros()).hasValue(800_000);
        books.upgrade(LedgerRules.CURRENT);
        books.restart();
        books.fill("alder", 1_010, 4_000);
        assertThat(books.figures().averageMicros()).hasValue(600_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsFromBeforeTheUpgradeKeepAnotherSymbolOutAsIfMadeAtIt(boolean closedByHand) {
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 100, 4_000);
        if (closedByHand) {
            books.adjust("alder", -100, 4_000, 0);
        } else {
            books.fill("alder", -100, 4_000);
        }
        books.undo(books.adjust("birch", 5, 3_000, 10_000));
        books.upgrade(LedgerRules.CURRENT);
        books.restart();

        assertThat(books.takes("NEXT", "alder")).isFalse();
        assertThat(books.takes("NEXT", "birch")).isTrue();
        assertThat(books.takesOnceFillsAreOld("NEXT", "alder")).isTrue();
    }

    @Test
    void soDoesAFillThatOnlyTheArchiveShows() {
        Books earlier = new Books();
        Order archived = earlier.fill("alder", 100, 4_000);

        assertThat(books.takesBeside(archived, "NEXT", "alder", 0)).isFalse();
        assertThat(books.takesBeside(archived, "NEXT", "birch", 0)).isTrue();
        assertThat(books.takesBeside(archived, "NEXT", "alder", earlier.cut())).isTrue();
    }

    @Test
    void aDayWhoseResultIsNoLongerKeptIsRefused() {
        books.fill("alder", 100, 4_000);
        books.resolve("alder", 10_000);
        long midnight = books.cut();
        for (int i = 0; i <= 100; i++) {
            books.resolve("alder", 100 * i);
        }

        assertThatThrownBy(() -> books.statement(0, midnight)).hasMessageContaining("C has had over 100 results");
        assertThat(books.statement(books.cut(), books.cut() + 1)).isEmpty();
    }

    @Test
    void aTransferKeepsYesterdaysCostAndProfit() {
        books.fill("alder", 1_000, 4_000);
        long from = books.cut();
        books.fill("alder", -500, 6_000);
        long to = books.cut();
        books.adjust("alder", -500, 6_000, 0);
        books.fill("alder", 10, 6_100);
        books.fill("alder", -5, 6_000);

        assertThat(books.statement(from, to)).containsExactly("alder,1000,1,0,500,0.00,0.00,300.00,500,200.00,100.00");
    }

    @Test
    void anAdjustmentThatReachesItsShardAfterALaterFillCountsOnItsOwnDay() {
        books.fill("alder", 100, 4_000);
        long to = books.cut();
        books.fill("alder", -100, 5_000);
        books.adjust("alder", 100, 6_000, 0, to - 1, false);

        assertThat(books.statement(0, to)).containsExactly("alder,0,2,200,0,0.00,0.00,-100.00,200,100.00,0.00");
    }

    @Test
    void withdrawingAResultOfZeroHasItsRow() {
        books.fill("alder", 100, 4_000);
        books.resolve("", 0);
        long from = books.cut();
        books.unresolve();

        assertThat(books.statement(from, books.cut())).containsExactly("alder,0,0,0,0,0.00,0.00,0.00,100,40.00,40.00");
    }

    @Test
    void sizeThatALateBustLeavesInARetiredContractShowsUntilItIsTakenOut() {
        Order bought = books.fill("alder", 100, 4_000);
        books.fill("alder", -100, 6_000);
        books.retire();
        books.bust(bought, 0, 100);

        assertThat(books.figures().size()).isEqualTo(-100_00);
        assertThat(books.retired()).isEqualTo(RetiredTotal.NONE);

        books.adjust("alder", 100, 5_000, 0);
        assertThat(books.position().hasTraded()).isFalse();
        assertThat(books.retired()).isEqualTo(new RetiredTotal(10_000_000, 0, 10_000_000, 0));
    }

    @Test
    void unpaidSizeOutlivesItsContractsName() {
        books.fill("alder", 100, 4_000);
        books.retire();
        books.freeName();
        books.listAgain();
        books.resolve("", 10_000);

        assertThat(books.figures().cashMicros()).isEqualTo(60_000_000);
    }

    @Test
    void carriedSizeIsPaidOnlyOnceEveryVenueThatMayHoldItAgrees() {
        carry(100, 4_000);

        books.resolve("birch", 10_000);
        assertThat(books.figures().size()).isEqualTo(100_00);
        assertThat(books.statement(0, books.cut())).containsExactly(",0,1,100,0,0.00,0.00,-40.00,100,,");

        books.resolve("alder", 10_000);
        assertThat(books.figures().size()).isZero();
    }

    @Test
    void givingCarriedSizeItsVenueMovesNoCash() {
        carry(100, 4_000);
        books.adjust("alder", 100, 4_000, 0, 0, true);

        assertThat(books.statement(0, books.cut()))
                .containsExactly(
                        ",0,2,100,100,0.00,0.00,0.00,0,0.00,", "alder,0,1,100,0,0.00,0.00,-40.00,100,40.00,0.00");
    }

    @Test
    void givingCarriedSizeItsVenueChangesNoEarlierDay() {
        carry(100, 4_000);
        books.fill("alder", -100, 6_000);
        long to = books.cut();
        books.fill("alder", 1, 6_000);
        List<String> day = books.statement(0, to);
        books.adjust("alder", 100, 4_000, 0, 0, true);

        assertThat(books.statement(0, to)).isEqualTo(day);
    }

    @Test
    void aCarriedFillIsCorrectedOnTheVenueThatItWasGiven() {
        Order carried = carry(100, 4_000);
        books.adjust("alder", 100, 4_000, 0, 0, true);
        long from = books.cut();

        books.reprice(carried, 0, 3_900);
        assertThat(books.figures().cashMicros()).isEqualTo(-39_000_000);
        assertThat(books.statement(from, books.cut())).containsExactly("alder,100,0,0,0,0.00,0.00,1.00,100,39.00,0.00");

        books.bust(carried, 0, 100);
        assertThat(books.figures())
                .extracting(Valuation::size, Valuation::carried, Valuation::cashMicros)
                .containsOnly(0L);
    }

    @Test
    void anUpgradeBooksTheTradesOfOrdersInMemoryInTheOrderInWhichTheyCame() {
        books = new Books(LedgerRules.FROM_0_4);
        Order bid = books.rest("alder", 200);
        books.fill(bid, 100, 2_000);
        books.fill("birch", -100, 3_000);
        books.fill(bid, 100, 8_000);
        books.upgrade(LedgerRules.CURRENT);

        assertThat(books.figures().averageMicros()).hasValue(800_000);
    }

    @Test
    void theBustOfAllCarriedSizeLeavesItsPayoutOnItsDay() {
        Order carried = carry(100, 4_000);
        long from = books.cut();
        books.resolve("", 10_000);
        long to = books.cut();
        books.bust(carried, 0, 100);

        assertThat(books.statement(from, to)).containsExactly(",100,0,0,0,0.00,100.00,100.00,0,0.00,");
    }

    @Test
    void aCarriedFillIsAlsoCorrectedOnAVenueThatAnOrdinaryAdjustmentGaveIt() {
        books = new Books(LedgerRules.FROM_0_4);
        books.fill("alder", 150, 4_000);
        Order sale = books.fill("birch", -50, 6_000);
        books.restart();
        books.upgrade(LedgerRules.CURRENT);
        books.adjust("alder", 100, 4_000, 0, 0, true);
        books.adjust("alder", 50, 4_000, 0);
        books.adjust("birch", -50, 6_000, 0);
        books.bust(sale, 0, 50);

        assertThat(books.figures())
                .extracting(Valuation::size, Valuation::carried, Valuation::cashMicros)
                .containsExactly(150_00L, 0L, -60_000_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {130, 147, 1_100, RecentTrades.KEPT - 2})
    void aRoundTripThatIsBustedAfterManyLaterTradesLeavesNoTrace(int later) {
        bustARoundTripAfter(later);

        assertThat(books.figures().averageMicros()).hasValue(200_000);
    }

    @Test
    void afterTooManyTheCostIsUnknownUntilThePositionIsFlat() {
        bustARoundTripAfter(12_000);
        long to = books.cut();

        assertThat(books.figures().averageMicros()).isEmpty();
        assertThat(books.figures())
                .extracting(Valuation::size, Valuation::cashMicros)
                .containsExactly(1_000_00L, -200_000_000L);
        assertThat(Grouping.CONTRACT.sum(books.ledger.positions().view(""), books.ledger.desk(), Map.of("C", 500_000L)))
                .extracting(Valuation::uncosted)
                .containsExactly(1);

        books.fill("alder", -1_100, 3_000);
        assertThat(books.figures().averageMicros()).hasValue(300_000);
        assertThat(books.figures().realizedMicros()).isEqualTo(100_000_000);
        assertThat(books.statement(0, to).get(0)).endsWith(",-200.00,1000,,");
    }

    @Test
    void aPositionThatOnlyGrewKeepsItsCostThroughABustOfAnyAge() {
        books.fill("alder", 1_000, 2_000);
        Order dear = books.fill("alder", 1_000, 8_000);
        books.bury(12_000);
        books.bust(dear, 0, 1_000);

        assertThat(books.figures().averageMicros()).hasValue(200_000);
    }

    @Test
    void theBustOfAnEarlierReleasesSaleLeavesTheCostUnknown() {
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 1_000, 2_000);
        Order sold = books.fill("alder", -1_000, 2_100);
        books.upgrade(LedgerRules.CURRENT);
        books.fill("alder", 10, 8_000);
        books.bust(sold, 0, 1_000);

        assertThat(books.figures())
                .extracting(Valuation::size, Valuation::uncosted)
                .containsExactly(1_010_00L, 1);
    }

    @Test
    void theUndoOfAnEarlierReleasesPurchaseKeepsLaterTradesCorrectable() {
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 100, 2_000);
        Adjustment old = books.adjust("alder", 100, 9_000, 0);
        books.upgrade(LedgerRules.CURRENT);
        books.fill("alder", -50, 3_000);
        Adjustment newest = books.adjust("alder", 50, 8_000, 0);
        books.undo(old);
        assertThat(books.figures().averageMicros()).hasValue(500_000);

        books.undo(newest);
        assertThat(books.figures().averageMicros()).hasValue(200_000);
    }

    @Test
    void aShardWithTooManyTradesDropsTheOldestOfItsBusiestPositions() {
        OlderTrades older = new OlderTrades(List.of());
        List<TradePage> pages = IntStream.range(0, 10)
                .mapToObj(page -> new TradePage(1_000L * page, 1_000, List.of(), new byte[0]))
                .toList();
        older.put("quiet", "C", pages.subList(0, 2));
        IntStream.range(0, 200).forEach(n -> older.put("busy" + n, "C", pages));

        assertThat(older.of("quiet", "C")).isEqualTo(pages.subList(0, 2));
        assertThat(older.of("busy0", "C")).isEqualTo(pages.subList(5, 10));
    }

    private void bustARoundTripAfter(int laterTrades) {
        books.fill("alder", 1_000, 2_000);
        Order bought = books.fill("alder", 1_000, 8_000);
        Order sold = books.fill("alder", -1_000, 8_000);
        books.bury(laterTrades);
        books.restart();
        books.bust(bought, 0, 1_000);
        books.bust(sold, 0, 1_000);
    }

    @Test
    void anUpgradeBringsBackSizeThatHadRetiredUnpaid() {
        books = new Books(LedgerRules.FROM_0_5);
        Order bought = books.fill("alder", 100, 4_000);
        books.fill("alder", -100, 6_000);
        books.retire();
        books.bust(bought, 0, 100);
        books.upgrade(LedgerRules.CURRENT);

        assertThat(books.figures().size()).isEqualTo(-100_00);
        books.adjust("alder", 100, 5_000, 0);
        assertThat(books.retired()).isEqualTo(new RetiredTotal(10_000_000, 0, 10_000_000, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSpanMayReachWhatAnEarlierReleaseBookedUnderAFreedName(boolean freedFirst) {
        books = new Books(LedgerRules.FROM_0_5);
        Order bought = books.fill("alder", 100, 4_000);
        long from = books.cut();
        books.resolve("", 10_000);
        books.retire();
        if (freedFirst) {
            books.freeName();
        } else {
            from = books.cut();
            books.bust(bought, 0, 100);
        }
        books.upgrade(LedgerRules.CURRENT);
        books.freeName();

        assertThat(books.ledger.positions().marks().forgottenMicros()).isGreaterThan(from);
    }

    @Test
    void aSymbolThatWasRemovedBeforeTheUpgradeCanReturn() {
        Listing birch = new Listing("birch", "B", Outcome.YES);
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 100, 4_000);
        books.list(new Listing("alder", "OLD", Outcome.YES), birch);
        books.list(birch);
        books.upgrade(LedgerRules.CURRENT);

        assertThat(books.takes("OLD", "alder")).isTrue();
        assertThat(books.takes("NEXT", "alder")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, -50, -100, -150})
    void aDayBeforeAnEarlierReleasesAdjustmentHasItsCost(int adjusted) {
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 100, 4_000);
        long to = books.cut();
        books.adjust("alder", adjusted, 6_000, 0);
        books.upgrade(LedgerRules.CURRENT);

        assertThat(books.statement(0, to).get(0)).endsWith(",40.00,0.00");
        assertThat(books.statement(to - 1, to).get(0)).endsWith(",40.00,0.00");
    }

    @ParameterizedTest
    @CsvSource({"10, '50.00,0.00'", "-50, '50.00,0.00'", "-100, ','"})
    void withoutItsOrdersThatCostIsWorkedBackOrLeftEmpty(int adjusted, String costAndProfit) {
        books = new Books(LedgerRules.FROM_0_5);
        books.adjust("alder", 100, 2_000, 0);
        books.fill("alder", 100, 8_000);
        books.fill("alder", -100, 8_000);
        books.removeOrders();
        long to = books.cut();
        books.adjust("alder", adjusted, 6_000, 0);
        books.upgrade(LedgerRules.CURRENT);

        assertThat(books.statement(to - 1, to).get(0)).endsWith(",100," + costAndProfit);
    }

    @Test
    void theFirstAdjustmentAfterAnUpgradeChangesNoEarlierDay() {
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 100, 2_000);
        long to = books.cut();
        books.fill("alder", -100, 6_000);
        books.fill("alder", 100, 8_000);
        books.upgrade(LedgerRules.CURRENT);
        books.adjust("alder", 10, 5_000, 0);

        assertThat(books.statement(0, to)).containsExactly("alder,0,1,100,0,0.00,0.00,-20.00,100,20.00,0.00");
    }

    @Test
    void aCarriedFillIsStillCorrectedOnceAnAdjustmentHasClosedItsSize() {
        Order carried = carry(100, 4_000);
        books.adjust("alder", 100, 4_000, 0, 0, true);
        books.adjust("alder", -100, 6_000, 0);

        books.reprice(carried, 0, 3_900);
        assertThat(books.figures().cashMicros()).isEqualTo(21_000_000);

        books.bust(carried, 0, 100);
        assertThat(books.figures())
                .extracting(Valuation::size, Valuation::carried, Valuation::cashMicros)
                .containsExactly(-100_00L, 0L, 60_000_000L);
    }

    @Test
    void theBustOfCarriedSizeThatAnEarlierReleaseRetiredLeavesItsPayoutOnItsDay() {
        books = new Books(LedgerRules.FROM_0_4);
        Order carried = books.fill("alder", 100, 4_000);
        books.restart();
        books.upgrade(LedgerRules.FROM_0_5);
        long from = books.cut();
        books.resolve("", 10_000);
        long to = books.cut();
        books.retire();
        books.upgrade(LedgerRules.CURRENT);
        List<String> day = books.statement(from, to);
        assertThat(day).containsExactly(",100,0,0,0,0.00,100.00,100.00,0,0.00,");
        books.bust(carried, 0, 100);

        assertSoftly(softly -> softly.assertThat(books.statement(from, to)).isEqualTo(day));
    }

    @Test
    void sizeHeldUnderASymbolFromAnAbridgedUploadKeepsTheContractsOwnNameOut() {
        Listing birch = new Listing("birch", "B", Outcome.YES);
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 100, 4_000);
        books.listAmong(5, new Listing("alder", "OLD", Outcome.YES), birch);
        for (int edit = 0; edit <= 64; edit++) {
            books.list(birch);
        }
        books.upgrade(LedgerRules.CURRENT);

        assertSoftly(softly -> softly.assertThat(books.takes("C", "alder")).isFalse());
    }

    @Test
    void noSpanMayReachALateBustUnderANameThatAnEarlierReleaseFreed() {
        books = new Books(LedgerRules.FROM_0_5);
        Order bought = books.fill("alder", 100, 4_000);
        books.resolve("", 10_000);
        books.retire();
        long from = books.cut();
        books.bust(bought, 0, 100);
        books.freeName();
        books.upgrade(LedgerRules.CURRENT);
        long forgotten = books.ledger.positions().marks().forgottenMicros();

        assertSoftly(softly -> softly.assertThat(forgotten).isGreaterThan(from));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void norIfTheNameHasReturnedAndOtherCorrectionsHaveFollowed(int corrections) {
        books = new Books(LedgerRules.FROM_0_5);
        Order bought = books.fill("alder", 100, 4_000);
        books.resolve("", 10_000);
        books.retire();
        long beforeBust = books.cut();
        books.bust(bought, 0, 100);
        books.freeName();
        long afterwards = books.cut();
        books.listAgain();
        for (int i = 0; i < corrections; i++) {
            books.reprice(books.fill("alder", 1, 4_000), 0, 3_900);
        }
        books.upgrade(LedgerRules.CURRENT);

        assertThat(books.ledger.positions().marks().forgottenMicros()).isBetween(beforeBust, afterwards);
    }

    @Test
    void aNameThatAnEarlierReleaseFreedCostsNoDayOnWhichNothingWasBookedUnderIt() {
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 100, 4_000);
        books.resolve("", 10_000);
        books.retire();
        long from = books.cut();
        books.freeName();
        books.upgrade(LedgerRules.CURRENT);

        assertThat(books.ledger.positions().marks().forgottenMicros()).isLessThan(from);
    }

    @Test
    void aSymbolThatAnAbridgedUploadMayHaveReplacedCannotReturn() {
        Listing birch = new Listing("birch", "B", Outcome.YES);
        books = new Books(LedgerRules.FROM_0_5);
        books.fill("alder", 100, 4_000);
        books.list(new Listing("alder", "FIRST", Outcome.YES), birch);
        books.listAmong(5, new Listing("alder", "OLD", Outcome.YES), birch);
        for (int edit = 0; edit <= 64; edit++) {
            books.list(birch);
        }
        books.upgrade(LedgerRules.CURRENT);

        assertThat(books.takes("FIRST", "alder")).isFalse();
        books.adjust("alder", -100, 4_000, 0);
        assertThat(books.takes("OLD", "alder")).isFalse();
        assertThat(books.takesOnceFillsAreOld("OLD", "alder")).isTrue();
    }

    @Test
    void bustsOfCarriedFillsThatHadOffsetEachOtherChangeNoDayOfARetiredContract() {
        books = new Books(LedgerRules.FROM_0_4);
        Order bought = books.fill("alder", 100, 4_000);
        Order sold = books.fill("alder", -100, 6_000);
        books.restart();
        books.upgrade(LedgerRules.CURRENT);
        books.resolve("", 10_000);
        books.retire();
        long from = books.cut();
        books.bust(bought, 0, 100);
        long to = books.cut();
        List<String> day = books.statement(from, to);
        books.bust(sold, 0, 100);

        assertThat(books.statement(from, to)).isEqualTo(day);
    }

    private Order carry(long contracts, int price) {
        books = new Books(LedgerRules.FROM_0_4);
        Order order = books.fill("alder", contracts, price);
        books.restart();
        books.upgrade(LedgerRules.CURRENT);
        return order;
    }
}
