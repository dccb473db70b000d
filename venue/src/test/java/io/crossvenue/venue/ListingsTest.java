package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.orders.Request;
import java.math.RoundingMode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Terms for each listing, and the other things that a venue does or says for the desk's sake. */
class ListingsTest {

    @Test
    void aListingsTermsArePublishedAndEnforcedAsTheyChange() {
        Rig rig = new Rig("venue: {listings: {C0: {minSize: 5}}}");
        Screen screen = rig.watch(2);
        DeskConnection desk = rig.logOn();
        assertThat(screen.terms.get(0)).isEqualTo(new ListedTerms(100, 5_00, null));
        assertThat(desk.bid("A-1", 40, 4).bid("A-2", 40, 5).news())
                .containsExactly("A-1 REJECTED 0 INVALID", "A-2 WORKING 0");

        rig.play("do: 'listing', contract: 'C0', set: {tick: '0.001', fee: {taker: {flat: '0.02'}, roundTo: '0.01'}}");
        rig.book("bids: [], asks: [['0.965', 100]]");
        desk.take("B-1", 99, 3);

        ListedTerms.Fee fee = new ListedTerms.Fee(
                new ListedTerms.Rates(0, 0, 20_000), new ListedTerms.Rates(0, 0, 0), 10_000, RoundingMode.CEILING);
        assertThat(screen.terms.values())
                .containsExactly(new ListedTerms(10, 5_00, fee), new ListedTerms(100, 1_00, null));
        assertThat(rig.recorded("fill", "price", "size", "fee")).containsExactly("0.965 3 0.06");
    }

    @Test
    void theFeedSaysWhenTheVenueHaltsAndWhenItTradesAgain() {
        Rig rig = new Rig("");
        Screen screen = rig.watch(1);

        rig.play("do: 'venueHalt', forSec: 1");
        assertThat(screen.halted).isTrue();
        assertThat(rig.watch(1).halted).isTrue();
        rig.run(1_000);

        assertThat(screen.halted).isFalse();
    }

    @Test
    void aVenueMayCancelTheRestingOrderAndLetTheNewOneGoOn() {
        Rig rig = new Rig("venue: {selfTrade: 'cancel-resting'}");
        DeskConnection desk = rig.logOn();
        rig.book("bids: [], asks: [['0.55', 100]]");
        desk.send(new Request.NewOrder("A-1", "C0", false, 5_400, 1_00, false, 0))
                .news();

        assertThat(desk.take("B-1", 55, 10).news())
                .containsExactlyInAnyOrder("A-1 CANCELLED 0 SELF_TRADE", "B-1 WORKING 0", "B-1 FILLED 10 10@55");
    }

    @ParameterizedTest
    @CsvSource({
        "account, b/ann, b/bob, true",
        "account, b/ann, b/ann, false",
        "account, '', b/bob, false",
        "account, b/ann, '', false",
        "desk, b/ann, b/bob, false"
    })
    void onlyTwoDifferentAccountsTradeAndOnlyWhereTheyAreToldApart(
            String scope, String maker, String taker, boolean trade) {
        Rig rig = new Rig("venue: {selfTradeScope: '" + scope + "'}");
        DeskConnection desk = rig.logOn();
        rig.book("bids: [], asks: []");
        desk.send(new Request.NewOrder("A-1", "C0", false, 5_400, 10_00, false, 0, false, 0, maker))
                .news();

        assertThat(desk.send(new Request.NewOrder("B-1", "C0", true, 5_500, 10_00, true, 0, false, 0, taker))
                        .news())
                .containsExactlyInAnyOrderElementsOf(
                        trade
                                ? List.of("B-1 WORKING 0", "B-1 FILLED 10 10@54", "A-1 FILLED 10 10@54")
                                : List.of("B-1 WORKING 0", "B-1 CANCELLED 0 SELF_TRADE"));
    }

    @Test
    void aPostOnlyOrderThatWouldTradeIsRejected() {
        Rig rig = new Rig("");
        DeskConnection desk = rig.logOn();
        rig.book("bids: [], asks: [['0.55', 100]]");

        desk.send(new Request.NewOrder("A-1", "C0", true, 5_500, 1_00, false, 0, true, 0));
        desk.send(new Request.NewOrder("A-2", "C0", true, 5_400, 1_00, false, 0, true, 0));

        assertThat(desk.news()).containsExactly("A-1 REJECTED 0 WOULD_TAKE", "A-2 WORKING 0");
    }
}
