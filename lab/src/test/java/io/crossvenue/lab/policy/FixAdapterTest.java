package io.crossvenue.lab.policy;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.platform.Loop;
import io.crossvenue.testkit.AdapterContract;
import io.crossvenue.testkit.TestVenue;
import io.crossvenue.venuefix.FixAdapter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

/** The built-in adapter keeps the contract against a simulated venue, and faulty ones do not. */
@Tag("slow")
class FixAdapterTest extends AdapterContract {

    @TempDir
    Path folder;

    @Override
    protected VenueAdapter newAdapter() {
        return new FixAdapter();
    }

    @Override
    protected TestVenue startVenue() {
        return simulated(folder.resolve("alder.jsonl"), "seconds");
    }

    @Test
    void anAdapterThatReplaysAnOrderAfterAReconnectFails() throws Exception {
        assertFails(replaying(), AdapterContract::noOrderIsSentAgainAfterAReconnect, "[A-1, A-1, B-1]");
    }

    @Test
    void anAdapterThatResendsOnlyUnacknowledgedOrdersAtLogonFails() throws Exception {
        Map<String, VenueOrder> unacknowledged = new HashMap<>();
        VenueAdapter dutiful = new InterposingAdapter(new FixAdapter(), (loop, router) -> new Interposer(loop, router) {
            @Override
            public void place(VenueOrder child) {
                unacknowledged.put(child.childId(), child);
                super.place(child);
            }

            @Override
            public void report(VenueReport report) {
                unacknowledged.remove(report.childId());
                super.report(report);
            }

            @Override
            public void loggedOn(long venueMicros) {
                unacknowledged.values().forEach(super::place);
                super.loggedOn(venueMicros);
            }
        });

        assertFails(dutiful, AdapterContract::anUnacknowledgedOrderIsNotSentAgainAtTheNextLogon, "[A-1, A-1, B-1]");
    }

    @Test
    void anAdapterThatRetriesAnUnansweredOrderFails() throws Exception {
        VenueAdapter impatient =
                new InterposingAdapter(new FixAdapter(), (loop, router) -> new Interposer(loop, router) {
                    private final Map<String, Loop.Timer> retries = new HashMap<>();

                    @Override
                    public void place(VenueOrder child) {
                        retries.put(child.childId(), loop.schedule(200_000_000, () -> super.place(child)));
                        super.place(child);
                    }

                    @Override
                    public void report(VenueReport report) {
                        retries.get(report.childId()).cancel();
                        super.report(report);
                    }
                });

        assertFails(impatient, AdapterContract::anUnacknowledgedOrderIsNeverRetried, "[A-1, A-1]");
    }

    @Test
    void anAdapterThatSendsEverySellAsABuyFails() throws Exception {
        assertMisreads(child -> with(child, Side.BUY, child.price(), child.postOnly()), "A-3, side=BUY");
    }

    @Test
    void anAdapterThatIgnoresTheLimitFails() throws Exception {
        assertMisreads(
                child -> with(child, child.side(), child.side() == Side.BUY ? 9_900 : 100, child.postOnly()),
                "price=9900");
    }

    @Test
    void anAdapterThatTakesHundredthsForContractsFails() throws Exception {
        assertMisreads(
                child -> new VenueOrder(
                        child.childId(),
                        child.symbol(),
                        child.side(),
                        child.price(),
                        Sizes.ONE * child.sizeHundredths(),
                        child.immediate(),
                        0,
                        false,
                        ""),
                "size=10700");
    }

    @Test
    void anAdapterThatIgnoresPostOnlyFails() throws Exception {
        assertFails(
                rewriting(child -> with(child, child.side(), child.price(), false)),
                AdapterContract::aPostOnlyOrderNeverTakes,
                "a post-only order took");
    }

    @Test
    void anAdapterThatEndsAChildWithoutItsFilledSizeFails() throws Exception {
        VenueAdapter hasty = new InterposingAdapter(new FixAdapter(), (loop, router) -> new Interposer(loop, router) {
            @Override
            public void cancel(VenueOrder child) {
                loop.execute(() -> report(new VenueReport.Found(
                        child.childId(), 1, 0, 1, ChildState.CANCELLED, 0, List.of(), VenueReport.Trouble.NONE, "")));
                super.cancel(child);
            }
        });

        assertFails(hasty, AdapterContract::everyReportOfAnEndHasTheWholeFilledSize, "expected: <60> but was: <0>");
    }

    @Test
    void anAdapterThatCallsBackDuringACallFails() throws Exception {
        VenueAdapter eager = new InterposingAdapter(new FixAdapter(), (loop, router) -> new Interposer(loop, router) {
            @Override
            public void query(VenueOrder child, long queryId, long afterSize) {
                report(new VenueReport.NotFound(child.childId(), 1, queryId, 1));
            }
        });

        assertFails(eager, AdapterContract::aQueryNeverCreatesOrEndsAnOrder, "during one of the router's calls");
    }

    @Test
    void anAdapterThatReportsAnExpiryAsTheDesksCancelFails() throws Exception {
        VenueAdapter careless =
                new InterposingAdapter(new FixAdapter(), (loop, router) -> new Interposer(loop, router) {
                    @Override
                    public void report(VenueReport report) {
                        super.report(
                                report instanceof VenueReport.Found end && end.state() == ChildState.CANCELLED
                                        ? new VenueReport.Found(
                                                end.childId(),
                                                end.atMicros(),
                                                end.queryId(),
                                                end.asOfMicros(),
                                                end.state(),
                                                0,
                                                List.of(),
                                                end.trouble(),
                                                VenueReport.Found.REQUESTED)
                                        : report);
                    }
                });

        assertFails(
                careless,
                AdapterContract::aVenueThatIsSaidToKeepExpiriesEndsAChildUnaskedAndNoSooner,
                "the desk's own cancel");
    }

    @Test
    void anAdapterPassesOnlyIfItGivesTheVenueAnImmediateOrdersExpiry() {
        ThrowingConsumer<AdapterContract> test =
                AdapterContract::aVenueThatIsSaidToExpireImmediateOrdersTradesOnlyOneThatIsInTime;
        VenueAdapter forgetful = rewriting(child -> with(child, child.side(), child.price(), false));

        assertThatCode(() -> run(new FixAdapter(), "exact", test)).doesNotThrowAnyException();
        assertThatThrownBy(() -> run(forgetful, "exact", test)).hasMessageContaining("traded after its expiry");
    }

    private void assertFails(VenueAdapter adapter, ThrowingConsumer<AdapterContract> test, String complaint) {
        assertThatThrownBy(() -> run(adapter, "seconds", test)).hasMessageContaining(complaint);
    }

    private void run(VenueAdapter adapter, String expiry, ThrowingConsumer<AdapterContract> test) throws Throwable {
        Path record = Files.createTempDirectory(folder, "other").resolve("alder.jsonl");
        AdapterContract contract = new AdapterContract() {
            @Override
            protected VenueAdapter newAdapter() {
                return adapter;
            }

            @Override
            protected TestVenue startVenue() {
                return simulated(record, expiry);
            }
        };
        contract.start();
        try {
            test.accept(contract);
        } finally {
            contract.stop();
        }
    }

    private void assertMisreads(UnaryOperator<VenueOrder> mistake, String complaint) throws Exception {
        assertFails(rewriting(mistake), AdapterContract::theVenueReadsEachOrdersSideLimitSizeAndTimeInForce, complaint);
    }

    private static VenueAdapter rewriting(UnaryOperator<VenueOrder> mistake) {
        return new InterposingAdapter(new FixAdapter(), (loop, router) -> new Interposer(loop, router) {
            @Override
            public void place(VenueOrder child) {
                super.place(mistake.apply(child));
            }
        });
    }

    private static VenueOrder with(VenueOrder child, Side side, int price, boolean postOnly) {
        return new VenueOrder(
                child.childId(),
                child.symbol(),
                side,
                price,
                child.sizeHundredths(),
                child.immediate(),
                child.lastEntryMicros(),
                postOnly,
                child.fence());
    }

    /** As a stock FIX engine does with its store. */
    private static VenueAdapter replaying() {
        List<VenueOrder> store = new ArrayList<>();
        return new InterposingAdapter(new FixAdapter(), (loop, router) -> new Interposer(loop, router) {
            @Override
            public void place(VenueOrder child) {
                store.add(child);
                super.place(child);
            }

            @Override
            public void loggedOn(long venueMicros) {
                store.forEach(super::place);
                super.loggedOn(venueMicros);
            }
        });
    }

    private static TestVenue simulated(Path record, String expiry) {
        return new ContractVenue(record, Map.of("expiry", expiry, "reduces", true));
    }
}
