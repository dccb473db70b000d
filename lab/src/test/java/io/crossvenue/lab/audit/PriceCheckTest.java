package io.crossvenue.lab.audit;

import static io.crossvenue.lab.audit.RunRecords.oneGoodOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Order L buys 100 at up to 0.53, from 5 s to 5.01 s. Birch shows an offer with a fee of a cent. */
class PriceCheckTest {
    private static final String IOC = "'timeInForce':'ioc'";
    private static final String TAKER = "'contract':'C0','side':'buy','price':'0.50'," + IOC;

    @TempDir
    Path folder;

    static Stream<Named<RunRecords>> passedOver() {
        return Stream.of(
                named("a fraction was left, and birch trades fractions", leaves("99.08", true)),
                named("a whole contract was left beside a fraction", leaves("98.08", false)),
                named("a late first round left no child unsent", lateFirstRound(5_050, 1, "0.49")),
                named("a prompt first round left a child unsent", lateFirstRound(5_002, 2, "0.49")),
                named("an unsent child's size did worse", lateFirstRound(5_050, 2, "0.52")),
                named("another customer's offer had been cancelled unfilled", afterACustomer(false, 4_950, 100)),
                named("another customer's offer had traded, and still stood", afterACustomer(true, 7_000, 100)),
                named("another customer's offer had traded, and other size stayed", afterACustomer(true, 4_950, 60)),
                named("it paid more", offer(pays("0.52"), "0.50", 4_000, 6_000)),
                named("the offer had arrived before a packet was lost", feedHeld("birch", 0, 4_810, 5_010)),
                named("the lost packet had been sent again", feedHeld("birch", 0, 4_790, 4_990)),
                named("another venue's feed was held", feedHeld("alder", 0, 4_790, 5_005)),
                named("another shard's feed was held", feedHeld("birch", 1, 4_790, 5_005)),
                named("a short stall of its wire thread had just ended", wireStalled(0, 4_000, 4_990)),
                named("a long stall of its wire thread had just ended", wireStalled(0, 3_000, 4_990)),
                named("another shard's wire thread was stalled", wireStalled(1, 4_500, 5_100)),
                named("it had paid more before a breach stopped it", breachesAfterPaying(60)),
                named("birch had the cash for it", withFreeCash("51")),
                named("birch had the cash for a part", withFreeCash("20")),
                named("birch had just rejected a sale", afterAReject("C0", "sell")),
                named("birch had just rejected a purchase of another contract", afterAReject("C1", "buy")),
                named("a close passed over a venue where it was short", closesAShortOn("birch")),
                named("a close left some of the net position", longOnAlder(99, closesAShortOn("birch"))),
                named("a close of birch's part stopped at the net position", closesBirchsPart()),
                named("it did so beside a close that had sent nothing", withACloseOnAlder(false, closesBirchsPart())),
                named("birch had answered a query about its trader's close", besideAClose(4_900, "query")),
                named(
                        "birch had long made up for a lost answer about the close",
                        besideAClose(2_000, "withheld").venue(2_500, "birch", "query", "X-1", "")),
                named("an older order's unsent child had claimed only a part", besideAnUnsentChild("birch", 60, 0)),
                named("that child was for another venue", besideAnUnsentChild("alder", 100, 0)),
                named("no lost packet had held up that child's commit", besideAnUnsentChild("birch", 100, 1)),
                named("it filled nothing", offer(unfilled(IOC), "0.52", 4_000, 6_000)),
                named(
                        "the offer stood in two parts",
                        offer(offer(pays("0.52"), "0.50", 4_000, 5_005), "0.50", 5_005, 6_000)),
                named("a colleague rested behind the offer", colleagueOffers("0.51")),
                named("a colleague took only part of the offer", colleagueTakes(60, 4_950, 4_953)),
                named("a later order took the offer afterwards", colleagueTakes(100, 5_020, 5_023)),
                named("an earlier order came for only part of what a later one took", snatched(60, 5_008)),
                named("birch had ignored too little to be waited for", birchIgnores(19, "0.50")),
                named("a cancelled order had had time to let go", commitsHeld(0, 4_950)),
                named("the same, while another shard could not commit", commitsHeld(1, 4_850)),
                named("too little had waited behind a lost packet", ordersHeld(19, 0, 4_850, "0.50")),
                named("they had waited too short a time", ordersHeld(20, 0, 4_920, "0.50")),
                named("another shard's had waited", ordersHeld(20, 1, 4_850, "0.50")),
                named("a share did worse while they waited", ordersHeld(20, 0, 4_850, "0.52")),
                named("a share did worse while birch was silent", birchIgnores(20, "0.52")),
                named(
                        "the feed had long shown the colleague that a share waited beside",
                        waitsBesideAColleague(4_500, "0.50")),
                named("a share did worse beside a new colleague", waitsBesideAColleague(4_950, "0.52")),
                named("the order that was coming back for it had long filled", comesBack(4_800)),
                named("the order that held it came later", holds(pays("0.52"), 5_001, 100, "", 5_400)),
                named("an earlier order could hold only part of it", holds(pays("0.52"), 4_950, 60, "", 5_400)),
                named(
                        "an earlier order's venues left birch out",
                        holds(pays("0.52"), 4_950, 100, ",'venues':'alder'", 5_400)),
                named(
                        "an earlier order's limit did not reach it",
                        holds(pays("0.52"), 4_950, 100, ",'limit':'0.505'", 5_400)),
                named("an earlier order had only one round", holds(pays("0.52"), 4_950, 100, ",'workForMs':0", 5_012)),
                named("an earlier order had sent its size elsewhere", holds(pays("0.52"), 4_950, 100, "", 5_001)),
                named("it gave up on held size with time to spare", holds(unfilled(IOC), 4_950, 100, "", 5_400)),
                named("a held-up child had claimed only part of it", heldUp(60, 4_990, 7_300)),
                named("the same, and it traded just within two seconds", heldUp(60, 4_990, 6_995)),
                named("a held-up child's claim had lapsed", heldUp(100, 4_850, 7_300)),
                named("a failed child had claimed only part of it", claims(pays("0.52"), 4_990, 60, "0.50")),
                named("a failed child had not reached the price", claims(pays("0.52"), 4_990, 100, "0.49")),
                named("a failed child's claim had lapsed", claims(pays("0.52"), 4_850, 100, "0.50")),
                named("it ended short after a claim had lapsed", claims(unfilled(IOC), 4_850, 100, "0.50")),
                named("the child that it waited for left between its two dear rounds", waitsAfterPayingTwice(5_004)),
                named("the size was queued ahead of a colleague", colleagueJoins(40)),
                named(
                        "a colleague had been gone for a second",
                        colleagueRests(offer(pays("0.52"), "0.50", 4_000, 6_000), "0.50", 4_000)),
                named(
                        "it paid more for speed than its trader allowed",
                        offer(paysForSpeed("0.009"), "0.50", 4_000, 6_000)),
                named("a share did better later, with no colleague to wait for", secondRound(pays("0.52", 50), "0.50")),
                named(
                        "it ended short after a colleague had left",
                        betterChild(colleagueRests(submitted(IOC), "0.51", 5_005), 5_007, false)
                                .report(5_010, "L", "cancelled", 50)),
                named(
                        "the colleague that left was beyond its limit",
                        secondRound(colleagueRests(pays("0.52", 50), "0.99", 5_005), "0.50")),
                named(
                        "it paid more again after a colleague had left",
                        betterChild(colleagueRests(submitted(IOC), "0.51", 5_005), 5_007, true)
                                .report(5_010, "L", "filled", 100)),
                named(
                        "its better fills were sent before the colleague left",
                        betterChild(colleagueLeaves(), 5_002, false).report(5_010, "L", "filled", 100)),
                named("its lost child could have been settled in time", losesChild("0.50", 100, 900)),
                named("its child was lost by an ordered venue", losesChild(alder("ordered", 1_500), "0.50", 100)),
                named(
                        "the status lagged only before its child was lost",
                        losesChild(alderBecomes(1_000, 0, alder("deadline", 1_500)), "0.50", 100)),
                named(
                        "the status lagged only after its child was lost",
                        alderBecomes(6_600, 1_500, losesChild("0.50", 100, 0))),
                named("a far venue could have ruled its lost child out in time", losesChildFarAway("deadline", 499)),
                named("a far ordered venue needed one round trip for that", losesChildFarAway("ordered", 998)),
                named("a query could have settled its vague reject in time", rejected("unavailable", 900)),
                named("its vague reject waited while alder had queries to spare", queryWaits(500)),
                named("its query waited while alder got three quarters of its limit", queryWaits(88)),
                named(
                        "its query waited behind a repeated one",
                        queryWaits(66).venue(2_000, "alder", "query", "other5046", "")),
                named(
                        "its query was overtaken by one about a younger child",
                        queryWaits(66)
                                .order(5_001, "Y", 1)
                                .child(5_004, "alder", "Y-1", 1)
                                .done(5_005, "alder", "Y-1", "cancelled")
                                .venue(5_050, "alder", "query", "Y-1", "")
                                .report(5_051, "Y", "cancelled", 0)),
                named("its child's reject needed no query", rejected("refused", 1_500)),
                named("its lost child was for a worse price", losesChild("0.52", 100, 1_500)),
                named("its lost child was for only part of it", losesChild("0.50", 99, 1_500)),
                named(
                        "its lost child was for a worse fee",
                        losesChild("0.50", 100, 1_500)
                                .line(
                                        "venues/alder.jsonl",
                                        7_000,
                                        "best",
                                        "'contract':'C0','side':'sell','price':'0.50','size':100,'fee':'0.02','worstFee':'0.02','from':0")),
                named(
                        "a later order set out for the offer once it had chosen",
                        colleagueTakes(100, 5_003, 5_005, 5_023)),
                named("the earlier child's reject was told before the order came", rejectedAhead(4_995)),
                named(
                        "a later order set out for the offer while it waited with nothing out",
                        laterOrderSetsOut(waits())),
                named(
                        "a later order set out for the offer between its two dear rounds",
                        laterOrderSetsOut(paysTwice())),
                named("it paid more at the last moment, after a third try at an empty offer", triesAndThenPays(3)),
                named("its child came back in time for another", heldUntil(5_900, "0.50", false)),
                named("the child that was held up was for a worse price", heldUntil(7_000, "0.52", false)),
                named("it went back to a far venue with no time to spare", heldUntil(5_990, "0.50", true)),
                named("the child that it waited for set out only afterwards", waitsForAChild(5_004, 50, "0.50")),
                named("the child that it waited for wanted less", waitsForAChild(4_990, 10, "0.50")),
                named("a share did worse after it had waited for a child", waitsForAChild(4_800, 50, "0.52")),
                named("a share did better beside a claim that had lapsed", waitsForAChild(4_800, 50, "0.50")),
                named("that claim had lapsed before both its dear rounds", waitsAfterPayingTwice(4_800)),
                named("a share did worse after a later order's child had failed", waitsForALaterOrder("0.52")),
                named(
                        "a claim had lapsed by birch's quick trips",
                        birchIsTimed(claims(pays("0.52"), 4_950, 100, "0.50"))),
                named("the claim of a child with no end had lapsed", claimsForEver(4_850)),
                named("an earlier order had a cheaper price to hold", holdsBesideCedar("0.49")),
                named("an earlier order's time was long up", holderWorksFor(200)),
                named("the earlier order's child had long been stuck", snatched(100, 4_752, 6_900)),
                named("a share did worse after a colleague had left", secondRound(colleagueLeaves(), "0.52")),
                named(
                        "its venues included birch",
                        offer(unfilled(IOC + ",'venues':'alder,birch'"), "0.50", 4_000, 6_000)));
    }

    @ParameterizedTest
    @MethodSource("passedOver")
    void anOrderThatPassedOverABetterPriceIsCaught(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).containsExactly("price-passed-over");
    }

    static Stream<Named<RunRecords>> explained() {
        return Stream.of(
                named("an older order's child had claimed it, and never left", besideAnUnsentChild("birch", 100, 0)),
                named("an unsent child's size did better", lateFirstRound(5_050, 2, "0.49")),
                named("it went back to a far venue that had filled it", goesBackAfterAFill()),
                named("birch had too little cash", withFreeCash("0.40")),
                named("birch had just rejected a purchase of that contract", afterAReject("C0", "buy")),
                named("a close held nothing on birch", closesAShortOn("alder")),
                named("a close's net position was flat", longOnAlder(100, closesAShortOn("birch"))),
                named(
                        "another close had a child out for the net position",
                        withACloseOnAlder(true, closesBirchsPart())),
                named("birch had left its trader's close unanswered", besideAClose(4_000, "withheld")),
                named("with its fee the offer was no better", offer(pays("0.51"), "0.50", 4_000, 6_000)),
                named("with its fee the offer was past the limit", offer(unfilled(IOC), "0.521", 4_000, 6_000)),
                named("the offer was too new for the feed", offer(pays("0.52"), "0.50", 4_950, 6_000)),
                named("a fraction was left, and birch trades whole contracts", leaves("99.08", false)),
                named("a customer's fill showed that the offer ahead of it had gone", afterACustomer(true, 4_950, 100)),
                named("the offer went", offer(pays("0.52"), "0.50", 4_000, 5_005)),
                named(
                        "the offer went and came back",
                        offer(offer(pays("0.52"), "0.50", 4_000, 5_001), "0.50", 5_004, 6_000)),
                named("a colleague rested ahead of the offer", colleagueOffers("0.50")),
                named("a colleague took as much as the offer", colleagueTakes(100, 4_950, 4_953)),
                named("an earlier order came for the offer", colleagueTakes(100, 4_950, 5_023)),
                named("a later order got there just ahead of an earlier one's child", snatched(100, 5_008)),
                named("a share did better after a colleague had left", secondRound(colleagueLeaves(), "0.50")),
                named("its venues left birch out", offer(unfilled(IOC + ",'venues':'alder'"), "0.50", 4_000, 6_000)),
                named("its time was up before a lost child could be settled", losesChild("0.50", 100, 1_500)),
                named("its first child at a venue came back too late for another", heldUntil(5_990, "0.50", false)),
                named("it paid more at the last moment, after a second try", triesAndThenPays(2)),
                named("its second child there was held up past its time", heldUntil(7_000, "0.50", true)),
                named("a share waited for an earlier child and then did better", waitsForAChild(4_990, 50, "0.50")),
                named("a share waited for a later order's child and then did better", waitsForALaterOrder("0.50")),
                named("a claim stood, since birch had not been timed", claims(pays("0.52"), 4_950, 100, "0.50")),
                named(
                        "a claim stood even by birch's quick trips",
                        birchIsTimed(claims(pays("0.52"), 4_970, 100, "0.50"))),
                named("a child with no end in the record had claimed it", claimsForEver(4_990)),
                named("an earlier order could have held either price", holdsBesideCedar("0.50")),
                named("an earlier order still had time to use what it held", holderWorksFor(2_000)),
                named("a later order's child was on its way to the offer", colleagueTakes(100, 5_001, 5_002, 5_023)),
                named(
                        "its time was up before a far venue could rule a lost child out",
                        losesChildFarAway("deadline", 500)),
                named("its time was up before a vague reject could be settled", rejected("unavailable", 1_500)),
                named("a share waited for word of an earlier child's reject", rejectedAhead(5_060)),
                named(
                        "an earlier order held the offer, and then did better",
                        holds(pays("0.52"), 4_950, 100, "", 5_400)),
                named("a held-up child had claimed it, and took it", heldUp(100, 4_990, 7_300)),
                named("an earlier order's child had claimed it", claims(pays("0.52"), 4_990, 100, "0.50")),
                named("it ended short while that claim stood", claims(unfilled(IOC), 4_990, 100, "0.50")),
                named("the child that it waited for was out during both its dear rounds", waitsAfterPayingTwice(4_990)),
                named("all that was ahead of a colleague may have left", colleagueJoins(100)),
                named(
                        "the report of a colleague's end was late",
                        colleagueRests(offer(pays("0.52"), "0.50", 4_000, 6_000), "0.50", 4_000)
                                .venue(4_000, "birch", "withheld", "M-1", "")),
                named("it paid what its trader allowed for speed", offer(paysForSpeed("0.01"), "0.50", 4_000, 6_000)),
                named("a cancelled order's claim awaited its commit", commitsHeld(0, 4_850)),
                named("a share waited while a lost packet hid birch", ordersHeld(20, 0, 4_850, "0.50")),
                named("a share waited while birch was silent, and then did better", birchIgnores(20, "0.50")),
                named("a share waited for the feed to show a new colleague", waitsBesideAColleague(4_950, "0.50")),
                named("an earlier order held the offer to take it in bites", heldForBites()),
                named("an earlier order was coming back for it, and had yet to hear of its fill", comesBack(4_950)),
                named("it had one round", offer(unfilled(IOC + ",'workForMs':0"), "0.50", 4_000, 6_000)),
                named(
                        "birch lost its child",
                        offer(unfilled(IOC), "0.50", 4_000, 6_000)
                                .child(5_002, "birch", "L-1", 100)
                                .done(5_003, "birch", "L-1", "lost")),
                named(
                        "birch was near its message limit",
                        offer(pays("0.52"), "0.50", 4_000, 6_000)
                                .line(
                                        "venues/birch.jsonl",
                                        0,
                                        "state",
                                        "'finality':'ordered','expiry':'none','limitPerSec':2")
                                .venue(4_900, "birch", "query", "list1", "")),
                named(
                        "birch was away",
                        offer(pays("0.52"), "0.50", 4_000, 6_000).away("birch", 4_500, 5_500)),
                named(
                        "a router had just failed",
                        offer(pays("0.52"), "0.50", 4_000, 6_000).fault(4_500, "fault", "'version':1")),
                named("the offer waited behind a lost packet", feedHeld("birch", 0, 4_790, 5_005)),
                named(
                        "the offer waited behind the first of two lost packets",
                        feedHeld("birch", 0, 4_790, 5_005)
                                .fault(5_001, "feedHeld", "'venue':'birch','shard':0,'from':4999000")),
                named("its wire thread was stalled", wireStalled(0, 4_500, 5_100)),
                named("a breach stopped it with nothing bought", breaches(offer(unfilled(IOC), "0.50", 4_000, 6_000))),
                named("a breach cut off the share that could have had the offer", breachesWithHalfOnOffer()),
                named(
                        "a kill switch was on",
                        offer(unfilled(IOC), "0.50", 4_000, 6_000).fault(4_500, "killSwitch", "'version':1")));
    }

    @ParameterizedTest
    @MethodSource("explained")
    void aChoiceThatTheMarketOrAFaultExplainsPasses(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).isEmpty();
    }

    @Test
    void soDoesAnOrderWhoseQueryWaitedForItsVenuesLimit() {
        assertThat(queryWaits(66).kinds(folder, Audit.Options.STRICT)).isEmpty();
    }

    /** Alder takes 15 queries a second. Others come this far apart, and the order's own comes after its time is up. */
    private static RunRecords queryWaits(long apartMs) {
        RunRecords records = offer(submitted(IOC + ",'workForMs':400"), "0.50", 4_000, 7_000)
                .line("venues/alder.jsonl", 0, "state", terms("deadline", 10) + ",'limitPerSec':15");
        long ms = 3_000;
        for (; ms < 5_002; ms += apartMs) {
            records.venue(ms, "alder", "query", "other" + ms, "");
        }
        records.venue(5_002, "alder", "order", "L-1", TAKER + ",'size':100")
                .venue(5_003, "alder", "done", "L-1", "'status':'rejected','reason':'unavailable'");
        for (; ms < 5_450; ms += apartMs) {
            records.venue(ms, "alder", "query", "other" + ms, "");
        }
        return records.venue(ms, "alder", "query", "L-1", "")
                .venue(ms + 1, "alder", "answered", "L-1", "")
                .report(ms + 2, "L", "cancelled", 0);
    }

    private static RunRecords breaches(RunRecords records) {
        return records.fault(5_010, "breached", "'orderId':'L'");
    }

    private static RunRecords breachesAfterPaying(long size) {
        return breaches(offer(pays("0.52", size).report(5_010, "L", "cancelled", size), "0.50", 4_000, 6_000));
    }

    private static RunRecords breachesWithHalfOnOffer() {
        String keys = "'contract':'C0','side':'sell','price':'0.50','size':50,'fee':'0.01','worstFee':'0.01','from':0";
        return breaches(pays("0.52", 50).report(5_010, "L", "cancelled", 50))
                .line("venues/birch.jsonl", 6_000, "best", keys);
    }

    private static RunRecords submitted(String terms) {
        return oneGoodOrder().simulated().submit(5_000, "L", 100, terms).ack(5_001, "L", "L");
    }

    private static RunRecords unfilled(String terms) {
        return submitted(terms).report(5_010, "L", "cancelled", 0);
    }

    private static RunRecords pays(String price) {
        return pays(price, 100).report(5_010, "L", "filled", 100);
    }

    /** The order fills so much at a better price than birch's, and ends. */
    private static RunRecords leaves(String filled, boolean birchTradesFractions) {
        String fill = "'execId':'part','price':'0.50','fee':'0','liquidity':'taker','size':" + filled;
        return offer(submitted(IOC), "0.50", 4_000, 6_000)
                .line("venues/birch.jsonl", 0, "state", terms("ordered", 0) + ",'fractional':" + birchTradesFractions)
                .child(5_002, "alder", "L-1", 100)
                .venue(5_003, "alder", "fill", "L-1", fill)
                .done(5_003, "alder", "L-1", "cancelled")
                .client(5_010, "report", "'orderId':'L','status':'cancelled','filled':" + filled);
    }

    private static RunRecords paysForSpeed(String atMost) {
        return pays(IOC + ",'payForSpeed':'" + atMost + "'", "0.52", 100).report(5_010, "L", "filled", 100);
    }

    private static RunRecords pays(String price, long size) {
        return pays(IOC, price, size);
    }

    private static RunRecords pays(String terms, String price, long size) {
        return submitted(terms)
                .child(5_002, "alder", "L-1", size)
                .fill(5_003, "alder", "L-1", size, price, "0")
                .done(5_003, "alder", "L-1", "filled");
    }

    /** Birch keeps deadlines, and offers 50 at 0.50. The first child that any venue gets has this number, and pays 0.52. */
    private static RunRecords lateFirstRound(long ms, int number, String secondPrice) {
        String keys = "'contract':'C0','side':'sell','price':'0.50','size':50,'fee':'0.01','worstFee':'0.01','from':0";
        String first = "L-" + number;
        String second = "L-" + (number + 1);
        return submitted(IOC)
                .line("venues/birch.jsonl", 0, "state", terms("deadline", 0))
                .child(ms, "alder", first, 50)
                .fill(ms + 1, "alder", first, 50, "0.52", "0")
                .done(ms + 1, "alder", first, "filled")
                .child(ms + 5, "alder", second, 50)
                .fill(ms + 6, "alder", second, 50, secondPrice, "0")
                .done(ms + 6, "alder", second, "filled")
                .report(ms + 8, "L", "filled", 100)
                .line("venues/birch.jsonl", 6_000, "best", keys);
    }

    /** Birch offers 50 at 0.50 throughout. */
    private static RunRecords secondRound(RunRecords firstRound, String price) {
        String keys = "'contract':'C0','side':'sell','price':'0.50','size':50,'fee':'0.01','worstFee':'0.01','from':0";
        return firstRound
                .child(5_007, "alder", "L-2", 50)
                .fill(5_008, "alder", "L-2", 50, price, "0")
                .done(5_008, "alder", "L-2", "filled")
                .report(5_010, "L", "filled", 100)
                .line("venues/birch.jsonl", 6_000, "best", keys);
    }

    private static RunRecords betterChild(RunRecords records, long sentMs, boolean thenDearer) {
        String keys = "'contract':'C0','side':'sell','price':'0.50','size':50,'fee':'0.01','worstFee':'0.01','from':0";
        records.child(sentMs, "alder", "L-2", 50)
                .fill(5_008, "alder", "L-2", 50, "0.50", "0")
                .done(5_008, "alder", "L-2", "filled");
        if (thenDearer) {
            records.child(5_008, "alder", "L-3", 50)
                    .fill(5_009, "alder", "L-3", 50, "0.52", "0")
                    .done(5_009, "alder", "L-3", "filled");
        }
        return records.line("venues/birch.jsonl", 6_000, "best", keys);
    }

    private static RunRecords losesChild(String price, long size, long statusLagMs) {
        return losesChild(alder("deadline", statusLagMs), price, size);
    }

    /** The order works for a second. */
    private static RunRecords alder(String finality, long statusLagMs) {
        return submitted(IOC + ",'workForMs':1000")
                .line("venues/alder.jsonl", 0, "state", terms(finality, statusLagMs));
    }

    private static RunRecords alderBecomes(long ms, long statusLagMs, RunRecords records) {
        return records.line("venues/alder.jsonl", ms, "state", terms("deadline", statusLagMs));
    }

    private static String terms(String finality, long statusLagMs) {
        return "'finality':'%s','expiry':'none','statusLagMicros':%d".formatted(finality, statusLagMs * 1_000);
    }

    private static RunRecords losesChild(RunRecords submitted, String price, long size) {
        String keys = "'contract':'C0','side':'buy','price':'%s','timeInForce':'ioc','size':%d".formatted(price, size);
        return offer(submitted, "0.50", 4_000, 7_000)
                .venue(5_002, "alder", "order", "L-1", keys)
                .done(5_003, "alder", "L-1", "lost")
                .report(6_510, "L", "cancelled", 0);
    }

    /** The order works until 6,001. Alder's round trip is 200 ms and birch's is 50. Its last child leaves at 5,850. */
    private static RunRecords heldUntil(long endMs, String price, boolean second) {
        String state = "'finality':'ordered','expiry':'none','roundTripMicros':";
        String keys = "'contract':'C0','side':'buy','price':'%s','timeInForce':'ioc','size':100".formatted(price);
        RunRecords records = offer(submitted(IOC + ",'workForMs':1000"), "0.50", 4_000, 8_000)
                .line("venues/alder.jsonl", 0, "state", state + 200_000)
                .line("venues/birch.jsonl", 0, "state", state + 50_000);
        if (second) {
            records.venue(5_002, "alder", "order", "L-1", keys).done(5_100, "alder", "L-1", "cancelled");
        }
        return records.venue(5_850, "alder", "order", "L-2", keys)
                .done(endMs, "alder", "L-2", "rejected")
                .report(Math.max(endMs, 6_001) + 1, "L", "cancelled", 0);
    }

    private static RunRecords goesBackAfterAFill() {
        String state = "'finality':'ordered','expiry':'none','roundTripMicros':";
        return offer(submitted(IOC + ",'workForMs':1000"), "0.50", 4_000, 8_000)
                .line("venues/alder.jsonl", 0, "state", state + 200_000)
                .line("venues/birch.jsonl", 0, "state", state + 50_000)
                .child(5_002, "alder", "L-1", 10)
                .fill(5_100, "alder", "L-1", 10, "0.50", "0")
                .done(5_100, "alder", "L-1", "filled")
                .venue(5_850, "alder", "order", "L-2", TAKER + ",'size':90")
                .done(5_990, "alder", "L-2", "rejected")
                .report(6_002, "L", "cancelled", 10);
    }

    /** The last try at alder's offer ends when birch can no longer be reached. */
    private static RunRecords triesAndThenPays(int tries) {
        String state = "'finality':'ordered','expiry':'none','roundTripMicros':";
        String keys = "'contract':'C0','side':'buy','price':'0.50','timeInForce':'ioc','size':100";
        RunRecords records = offer(submitted(IOC + ",'workForMs':1000"), "0.50", 4_000, 8_000)
                .line("venues/alder.jsonl", 0, "state", state + 200_000)
                .line("venues/birch.jsonl", 0, "state", state + 50_000);
        for (int n = 1; n <= tries; n++) {
            long sentMs = 5_850 - 200L * (tries - n);
            records.venue(sentMs, "alder", "order", "L-" + n, keys).done(sentMs + 120, "alder", "L-" + n, "cancelled");
        }
        return records.child(5_980, "alder", "L-9", 100)
                .fill(5_990, "alder", "L-9", 100, "0.52", "0")
                .done(5_990, "alder", "L-9", "filled")
                .report(5_995, "L", "filled", 100);
    }

    /** Another order's child for birch's offer is held up for seconds. */
    private static RunRecords waitsForAChild(long sentMs, long size, String secondPrice) {
        String keys = "'contract':'C0','side':'buy','price':'0.50','timeInForce':'ioc','size':" + size;
        return secondRound(pays("0.52", 50), secondPrice)
                .order(sentMs - 2, "N", size)
                .venue(sentMs, "birch", "order", "N-1", keys)
                .done(7_000, "birch", "N-1", "cancelled")
                .report(7_001, "N", "cancelled", 0);
    }

    private static RunRecords rejected(String reason, long statusLagMs) {
        String keys = "'contract':'C0','side':'buy','price':'0.50','timeInForce':'ioc','size':100";
        return offer(alder("deadline", statusLagMs), "0.50", 4_000, 7_000)
                .venue(5_002, "alder", "order", "L-1", keys)
                .venue(5_003, "alder", "done", "L-1", "'status':'rejected','reason':'" + reason + "'")
                .report(6_510, "L", "cancelled", 0);
    }

    private static RunRecords losesChildFarAway(String finality, long roundTripMs) {
        String state = "'finality':'%s','expiry':'none','roundTripMicros':%d".formatted(finality, 1_000 * roundTripMs);
        return losesChild(alder(finality, 0).line("venues/alder.jsonl", 0, "state", state), "0.50", 100);
    }

    private static RunRecords rejectedAhead(long toldMs) {
        String keys = "'contract':'C0','side':'buy','price':'0.50','timeInForce':'ioc','size':50";
        return secondRound(pays("0.52", 50), "0.50")
                .order(4_950, "N", 50)
                .venue(4_960, "birch", "order", "N-1", keys)
                .done(4_990, "birch", "N-1", "rejected")
                .venue(toldMs, "birch", "answered", "N-1", "")
                .report(toldMs + 1, "N", "cancelled", 0);
    }

    /** It takes all of birch's offer just after the order's end. */
    private static RunRecords laterOrderSetsOut(RunRecords records) {
        return offer(records, "0.50", 4_000, 6_000)
                .order(5_004, "M", 100)
                .child(5_006, "birch", "M-1", 100)
                .fill(5_023, "birch", "M-1", 100, "0.50", "0")
                .done(5_023, "birch", "M-1", "filled")
                .report(5_024, "M", "filled", 100);
    }

    private static RunRecords waits() {
        return submitted(IOC).report(5_010, "L", "cancelled", 0);
    }

    private static RunRecords paysTwice() {
        return pays("0.52", 50)
                .child(5_006, "alder", "L-2", 50)
                .fill(5_008, "alder", "L-2", 50, "0.52", "0")
                .done(5_008, "alder", "L-2", "filled")
                .report(5_010, "L", "filled", 100);
    }

    private static RunRecords colleagueLeaves() {
        return colleagueRests(pays("0.52", 50), "0.51", 5_005);
    }

    private static RunRecords snatched(long size, long sentMs) {
        return snatched(size, sentMs, 5_025);
    }

    private static RunRecords snatched(long size, long sentMs, long endMs) {
        return colleagueTakes(100, 5_020, 5_023)
                .line("venues/birch.jsonl", 0, "state", "'finality':'ordered','expiry':'none','roundTripMicros':50000")
                .order(4_750, "N", size)
                .venue(
                        sentMs,
                        "birch",
                        "order",
                        "N-1",
                        "'contract':'C0','side':'buy','price':'0.50','timeInForce':'ioc','size':" + size)
                .done(endMs, "birch", "N-1", "cancelled")
                .report(endMs + 1, "N", "cancelled", 0);
    }

    private static RunRecords offer(RunRecords records, String price, long fromMs, long untilMs) {
        String keys = "'contract':'C0','side':'sell','price':'%s','size':100,'fee':'0.01','worstFee':'0.01','from':%d";
        return records.line("venues/birch.jsonl", untilMs, "best", keys.formatted(price, fromMs * 1_000));
    }

    private static RunRecords besideAnUnsentChild(String venue, long size, int heldShard) {
        String child = "'orderId':'M','venue':'%s','price':'0.50','size':%d,'from':4990000";
        return offer(unfilled(IOC), "0.50", 4_000, 6_000)
                .submit(4_980, "M", 100, "'timeInForce':'gtd','expireAt':5100000")
                .ack(4_981, "M", "M")
                .report(5_101, "M", "expired", 0)
                .fault(5_050, "commitsHeld", "'shard':%d,'from':4985000".formatted(heldShard))
                .fault(5_051, "childHeld", child.formatted(venue, size));
    }

    /** The offer stands from 4.8 s. */
    private static RunRecords feedHeld(String venue, int shard, long fromMs, long untilMs) {
        return offer(pays("0.52"), "0.50", 4_800, 6_000)
                .fault(
                        untilMs,
                        "feedHeld",
                        "'venue':'%s','shard':%d,'from':%d".formatted(venue, shard, fromMs * 1_000));
    }

    private static RunRecords wireStalled(int shard, long fromMs, long untilMs) {
        return offer(pays("0.52"), "0.50", 4_000, 6_000)
                .fault(untilMs, "wireStalled", "'shard':%d,'from':%d".formatted(shard, fromMs * 1_000));
    }

    private static RunRecords colleagueOffers(String price) {
        return colleagueRests(offer(pays("0.52"), "0.50", 4_000, 6_000), price, 7_000);
    }

    private static RunRecords colleagueRests(RunRecords records, String price, long untilMs) {
        String keys = "'contract':'C0','side':'sell','size':5,'timeInForce':'gtc'";
        return records.client(100, "submit", "'key':'M','limit':'0.40'," + keys)
                .ack(101, "M", "M")
                .venue(102, "birch", "order", "M-1", keys + ",'price':'" + price + "'")
                .venue(103, "birch", "rest", "M-1", "")
                .done(untilMs, "birch", "M-1", "cancelled")
                .report(untilMs + 1, "M", "cancelled", 0);
    }

    private static RunRecords colleagueTakes(long size, long submitMs, long ms) {
        return colleagueTakes(size, submitMs, ms - 1, ms);
    }

    private static RunRecords colleagueTakes(long size, long submitMs, long sentMs, long ms) {
        return offer(pays("0.52"), "0.50", 4_000, 6_000)
                .order(submitMs, "M", size)
                .child(sentMs, "birch", "M-1", size)
                .fill(ms, "birch", "M-1", size, "0.50", "0")
                .done(ms, "birch", "M-1", "filled")
                .report(ms + 1, "M", "filled", size);
    }

    /** Order N keeps its size until it sends it to alder, where it fills at 5,500. Its terms replace the usual ones. */
    private static RunRecords holds(RunRecords records, long submitMs, long size, String terms, long sentMs) {
        return offer(records, "0.50", 4_000, 6_000)
                .submit(submitMs, "N", size, IOC + terms)
                .ack(submitMs + 1, "N", "N")
                .child(sentMs, "alder", "N-1", size)
                .fill(5_500, "alder", "N-1", size, "0.49", "0")
                .done(5_500, "alder", "N-1", "filled")
                .report(5_501, "N", "filled", size);
    }

    /** An earlier order's child for birch is rejected at 5,100. */
    private static RunRecords claims(RunRecords records, long sentMs, long size, String price) {
        String keys = "'contract':'C0','side':'buy','price':'%s','timeInForce':'ioc','size':%d".formatted(price, size);
        return offer(records, "0.50", 4_000, 6_000)
                .order(sentMs - 2, "N", size)
                .venue(sentMs, "birch", "order", "N-1", keys)
                .done(5_100, "birch", "N-1", "rejected")
                .report(5_101, "N", "cancelled", 0);
    }

    /** Birch holds up an earlier order's child, which then fills. */
    private static RunRecords heldUp(long size, long sentMs, long filledMs) {
        return offer(pays("0.52"), "0.50", 4_000, 6_000)
                .order(sentMs - 2, "N", size)
                .venue(sentMs, "birch", "order", "N-1", TAKER + ",'size':" + size)
                .fill(filledMs, "birch", "N-1", size, "0.50", "0")
                .done(filledMs, "birch", "N-1", "filled")
                .report(filledMs + 1, "N", "filled", size);
    }

    /** Birch has read an earlier order's child, and still holds it up when its record ends. */
    private static RunRecords claimsForEver(long sentMs) {
        return offer(unfilled(IOC), "0.50", 4_000, 6_000)
                .order(sentMs - 2, "N", 100)
                .venue(sentMs, "birch", "order", "N-1", TAKER + ",'size':100")
                .venue(5_090, "birch", "query", "N-1", "")
                .report(5_101, "N", "cancelled", 0);
    }

    /** Birch has lately answered eight children, in 2 ms each. */
    private static RunRecords birchIsTimed(RunRecords records) {
        records.order(3_500, "Q", 1);
        for (int n = 1; n <= 8; n++) {
            records.venue(3_500 + 10 * n, "birch", "order", "Q-" + n, TAKER + ",'size':1")
                    .done(3_501 + 10 * n, "birch", "Q-" + n, "cancelled")
                    .venue(3_502 + 10 * n, "birch", "answered", "Q-" + n, "");
        }
        return records.report(3_600, "Q", "cancelled", 0);
    }

    /** A later order's child is out for birch's offer when the order sends its first. */
    private static RunRecords waitsForALaterOrder(String secondPrice) {
        RunRecords records = submitted(IOC)
                .order(5_002, "N", 50)
                .venue(5_004, "birch", "order", "N-1", TAKER + ",'size':50")
                .child(5_005, "alder", "L-1", 50)
                .fill(5_006, "alder", "L-1", 50, "0.52", "0")
                .done(5_006, "alder", "L-1", "filled")
                .done(5_100, "birch", "N-1", "rejected")
                .report(5_101, "N", "cancelled", 0);
        return secondRound(records, secondPrice);
    }

    /** Order N holds 100, and both birch and cedar offer that much. */
    private static RunRecords holdsBesideCedar(String price) {
        String keys = "'contract':'C0','side':'sell','price':'%s','size':100,'fee':'0.01','worstFee':'0.01','from':0";
        return holds(pays("0.52"), 4_950, 100, "", 5_400)
                .line("venues/cedar.jsonl", 6_000, "best", keys.formatted(price));
    }

    /** Order N has 100 unsent, and stays open until its one small child is rejected. */
    private static RunRecords holderWorksFor(long ms) {
        return offer(pays("0.52"), "0.50", 4_500, 6_000)
                .submit(4_400, "N", 101, IOC + ",'workForMs':" + ms)
                .ack(4_401, "N", "N")
                .venue(4_402, "alder", "order", "N-1", TAKER + ",'size':1")
                .done(5_500, "alder", "N-1", "rejected")
                .report(5_501, "N", "cancelled", 0);
    }

    /** The order pays more for 50 at 5,002 and again at 5,006, and then gets its last 100 cheaply. */
    private static RunRecords waitsAfterPayingTwice(long otherSentMs) {
        RunRecords records = oneGoodOrder().simulated().order(5_000, "L", 200);
        for (int n = 1; n <= 3; n++) {
            long ms = 4_998 + 4L * n;
            long size = n == 3 ? 100 : 50;
            records.child(ms, "alder", "L-" + n, size)
                    .fill(ms + 1, "alder", "L-" + n, size, n == 3 ? "0.50" : "0.52", "0")
                    .done(ms + 1, "alder", "L-" + n, "filled");
        }
        return claims(records.report(5_012, "L", "filled", 200), otherSentMs, 100, "0.50");
    }

    /** A colleague joins birch's 100 at 4,500. So much leaves that price, and other firms make it up. */
    private static RunRecords colleagueJoins(long left) {
        return colleagueJoins(pays("0.52"), 4_500, 100, left);
    }

    /** Another customer offers at 0.50 until then. Other firms always have 100 there, but replace so much of it. */
    private static RunRecords afterACustomer(boolean fills, long untilMs, long replaced) {
        String best = "'contract':'C0','side':'sell','price':'0.50','fee':'0.01','worstFee':'0.01','from':4000000,"
                + "'size':100,'others':100,'left':" + replaced;
        String keys = "'contract':'C0','side':'sell','size':5,'timeInForce':'gtc'";
        RunRecords records = pays(IOC + ",'account':'ann'", "0.52", 100)
                .report(5_010, "L", "filled", 100)
                .line("venues/birch.jsonl", 0, "state", terms("ordered", 0) + ",'accountsApart':true")
                .line("venues/birch.jsonl", 6_000, "best", best)
                .client(4_498, "submit", "'key':'b/C0/M','limit':'0.40','account':'bob'," + keys)
                .ack(4_499, "b/C0/M", "M")
                .venue(4_500, "birch", "order", "M-1", keys + ",'price':'0.50','account':'b/bob'")
                .venue(4_501, "birch", "rest", "M-1", "");
        if (fills) {
            records.fill(4_940, "birch", "M-1", 1, "0.50", "0");
        }
        return records.done(untilMs, "birch", "M-1", "cancelled").report(untilMs + 1, "M", "cancelled", fills ? 1 : 0);
    }

    private static RunRecords waitsBesideAColleague(long joinedMs, String secondPrice) {
        return colleagueJoins(pays("0.52", 50), joinedMs, 50, 0)
                .child(5_007, "alder", "L-2", 50)
                .fill(5_008, "alder", "L-2", 50, secondPrice, "0")
                .done(5_008, "alder", "L-2", "filled")
                .report(5_010, "L", "filled", 100);
    }

    /** Order N may pay only half a cent of fee. It takes one contract of birch's offer, on which the fee rounds to nothing. */
    private static RunRecords heldForBites() {
        return offer(pays("0.52"), "0.50", 4_000, 6_000)
                .submit(4_950, "N", 100, IOC + ",'limit':'0.505'")
                .ack(4_951, "N", "N")
                .child(5_400, "birch", "N-1", 1)
                .fill(5_401, "birch", "N-1", 1, "0.50", "0")
                .done(5_401, "birch", "N-1", "filled")
                .report(5_402, "N", "cancelled", 1);
    }

    private static RunRecords colleagueJoins(RunRecords records, long ms, long size, long left) {
        String best = "'contract':'C0','side':'sell','price':'0.50','fee':'0.01','worstFee':'0.01','from':4000000,"
                + "'size':%d,'others':%d,'left':%d".formatted(size, size, left);
        String keys = "'contract':'C0','side':'sell','size':5,'timeInForce':'gtc'";
        return records.line("venues/birch.jsonl", 6_000, "best", best)
                .client(ms - 2, "submit", "'key':'M','limit':'0.40'," + keys)
                .ack(ms - 1, "M", "M")
                .venue(ms, "birch", "order", "M-1", keys + ",'price':'0.50'")
                .venue(ms + 1, "birch", "rest", "M-1", "")
                .done(7_000, "birch", "M-1", "cancelled")
                .report(7_001, "M", "cancelled", 0);
    }

    private static RunRecords birchIgnores(int messages, String secondPrice) {
        RunRecords records = secondRound(pays("0.52", 50), secondPrice);
        for (int i = 0; i < messages; i++) {
            records.venue(4_800 + i, "birch", "query", "list" + i, "");
        }
        return records.venue(5_100, "birch", "answered", "N-1", "");
    }

    /** Order N could take the offer, and is cancelled at 4.8 s. No child of its reaches a venue. */
    private static RunRecords commitsHeld(int shard, long fromMs) {
        return offer(pays("0.52"), "0.50", 4_000, 6_000)
                .submit(4_700, "N", 100, "'timeInForce':'gtc'")
                .ack(4_701, "N", "N")
                .client(4_800, "cancel", "'key':'N'")
                .report(5_020, "N", "cancelled", 0)
                .fault(5_001, "commitsHeld", "'shard':%d,'from':%d".formatted(shard, fromMs * 1_000));
    }

    private static RunRecords ordersHeld(int messages, int shard, long fromMs, String secondPrice) {
        RunRecords records = secondRound(pays("0.52", 50), secondPrice)
                .fault(5_050, "ordersHeld", "'venue':'birch','shard':%d,'from':%d".formatted(shard, fromMs * 1_000));
        for (int i = 0; i < messages; i++) {
            records.venue(5_050, "birch", "query", "K-" + (i + 2), "");
        }
        return records;
    }

    /** Order N rests on cedar, whose round trip is 100 ms. Its cancel loses to a fill. */
    private static RunRecords comesBack(long filledMs) {
        return offer(pays("0.52"), "0.50", 4_000, 6_000)
                .line("venues/cedar.jsonl", 0, "state", "'finality':'ordered','expiry':'none','roundTripMicros':100000")
                .submit(4_000, "N", 100, "'timeInForce':'gtc'")
                .ack(4_001, "N", "N")
                .venue(
                        4_002,
                        "cedar",
                        "order",
                        "N-1",
                        "'contract':'C0','side':'buy','size':100,'timeInForce':'gtc','price':'0.49'")
                .venue(4_003, "cedar", "rest", "N-1", "")
                .venue(filledMs - 10, "cedar", "cancelRead", "N-1", "")
                .fill(filledMs, "cedar", "N-1", 100, "0.49", "0")
                .done(filledMs, "cedar", "N-1", "filled")
                .report(5_020, "N", "filled", 100);
    }

    private static RunRecords withFreeCash(String dollars) {
        return offer(
                pays("0.52").line("venues/birch.jsonl", 100, "balance", "'free':'" + dollars + "'"),
                "0.50",
                4_000,
                6_000);
    }

    private static RunRecords afterAReject(String contract, String side) {
        String keys = "'contract':'%s','side':'%s','size':1,'timeInForce':'ioc'".formatted(contract, side);
        return withFreeCash("60")
                .client(4_500, "submit", "'key':'M','limit':'0.50'," + keys)
                .ack(4_501, "M", "M")
                .venue(4_502, "birch", "order", "M-1", keys + ",'price':'0.50'")
                .done(4_503, "birch", "M-1", "rejected")
                .report(4_504, "M", "cancelled", 0);
    }

    /** The trader's close rests on birch throughout, and birch records one event about it. */
    private static RunRecords besideAClose(long ms, String event) {
        String keys = "'contract':'C0','side':'buy','size':100,'timeInForce':'gtc'";
        return shortOn("birch", pays("0.52"))
                .client(1_000, "submit", "'key':'L/X','limit':'0.10','reduceOnly':true," + keys)
                .ack(1_001, "L/X", "X")
                .venue(1_002, "birch", "order", "X-1", keys + ",'price':'0.10'")
                .venue(1_003, "birch", "rest", "X-1", "")
                .venue(1_003, "birch", "answered", "X-1", "")
                .venue(ms, "birch", event, "X-1", "")
                .done(7_000, "birch", "X-1", "cancelled")
                .report(7_001, "X", "cancelled", 0);
    }

    private static RunRecords closesAShortOn(String venue) {
        return shortOn(venue, unfilled(IOC + ",'reduceOnly':true"));
    }

    /** The trader is short of 100 on birch, and of 10 in all. The order names only birch, and ends with nothing. */
    private static RunRecords closesBirchsPart() {
        return longOnAlder(90, shortOn("birch", unfilled(IOC + ",'reduceOnly':true,'venues':'birch'")));
    }

    private static RunRecords withACloseOnAlder(boolean sent, RunRecords records) {
        String keys = "'contract':'C0','side':'buy','size':10,'timeInForce':'gtc'";
        records.client(1_000, "submit", "'key':'L/X','limit':'0.10','reduceOnly':true,'venues':'alder'," + keys)
                .ack(1_001, "L/X", "X");
        if (sent) {
            records.venue(1_002, "alder", "order", "X-1", keys + ",'price':'0.10'")
                    .done(7_000, "alder", "X-1", "cancelled");
        }
        return records.report(7_001, "X", "cancelled", 0);
    }

    private static RunRecords longOnAlder(long size, RunRecords records) {
        String keys = "'contract':'C0','side':'buy','size':" + size + "," + IOC;
        return records.client(200, "submit", "'key':'L/B','limit':'0.60'," + keys)
                .ack(201, "L/B", "B")
                .venue(202, "alder", "order", "B-1", keys)
                .fill(203, "alder", "B-1", size, "0.50", "0")
                .done(203, "alder", "B-1", "filled")
                .report(205, "B", "filled", size);
    }

    private static RunRecords shortOn(String venue, RunRecords records) {
        String keys = "'contract':'C0','side':'sell','size':100," + IOC;
        return offer(records, "0.50", 4_000, 6_000)
                .client(100, "submit", "'key':'L/S','limit':'0.40'," + keys)
                .ack(101, "L/S", "S")
                .venue(102, venue, "order", "S-1", keys)
                .fill(103, venue, "S-1", 100, "0.50", "0")
                .done(103, venue, "S-1", "filled")
                .report(105, "S", "filled", 100);
    }
}
