package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RelistingRaceTest {
    /** It rests, since nobody bids. Were the venue's C0 our NO, it would buy there at once. */
    private static final Terms SELL = new Terms(Side.SELL, Outcome.YES, 10_00, 4_000, TimeInForce.GTC, 0);

    private static final Listing ON_ALDER = new Listing("alder", "C0", Outcome.YES);
    private static final Listing NEXT_ON_BIRCH = new Listing("birch", "NEXT", Outcome.YES);
    private static final Listing FLIPPED = new Listing("alder", "C0", Outcome.NO);
    private static final List<Contract> CHANGED = List.of(new Contract("C0", "", List.of(FLIPPED)));

    private final Routers routers = Routers.trading(1);

    @Test
    void theCheckFindsAWorkingOrderFromAnyRouter() {
        routers.ask(front -> front.submit(Routers.key("resting"), SELL));

        assertThat(routers.refusal(routers.follower()
                        .send(front -> front.checkListings(CHANGED).thenApply(Object::toString))))
                .isEqualTo(Refusal.Kind.CONFLICT);
    }

    @Test
    void noOrderEntersBetweenTheCheckAndTheChangeWhoeverLeads() {
        routers.ask(front -> front.checkListings(CHANGED));
        routers.leader().host.kill();
        routers.awaitReady();

        assertThat(routers.refused(routers.send(front -> front.submit(Routers.key("early"), Routers.buy(10))))
                        .detail())
                .contains("symbols of C0 are being changed");

        routers.ask(front -> front.change("operator", new DeskChange.PutContracts(CHANGED)));
        assertThat(routers.ask(front -> front.submit(Routers.key("early"), SELL))
                        .changed())
                .isTrue();
    }

    @Test
    void norDoesOneWhileTheContractMovesToAnotherVenue() {
        Routers two = listedOnAlderOnly();

        two.ask(front -> front.checkListings(listed(NEXT_ON_BIRCH)));

        assertThat(two.refused(two.send(front -> front.submit(Routers.key("early"), Routers.buy(10))))
                        .detail())
                .contains("symbols of C0 are being changed");
    }

    @Test
    void aClosedMarketGetsNoSuccessorBesideItWhileAChildMayHaveFilledThere() {
        Routers two = listedOnAlderOnly();
        two.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ORDER, 1).with(Fault.LOST_ANSWER, 1), 60.0));
        two.ask(front -> front.submit(Routers.key("unheard"), Routers.buy(10)));
        two.runFor(100);
        two.play(new VenueEvent.Close("C0"));
        two.runFor(100);

        assertThat(two.refused(two.send(front -> front.checkListings(listed(ON_ALDER, NEXT_ON_BIRCH))
                                .thenApply(Object::toString)))
                        .detail())
                .contains("may yet fill on alder");
    }

    private static Routers listedOnAlderOnly() {
        Routers two = Routers.withBirch(2, 1);
        two.ask(front -> front.change("operator", new DeskChange.PutContracts(listed(ON_ALDER))));
        two.runFor(3_000);
        return two;
    }

    private static List<Contract> listed(Listing... listings) {
        return List.of(new Contract("C0", "", List.of(listings)));
    }

    @Test
    void ordersEnterAgainOnceTheChangeCanNoLongerBeSaved() {
        routers.ask(front -> front.checkListings(CHANGED));
        routers.runFor(36_000);

        assertThat(routers.trade("later", 10).filled()).isEqualTo(10_00);
    }

    @Test
    void anOrderThatArrivesAroundTheChangeTradesOnlyInTheMarketThatItWasEnteredFor() {
        List<CompletableFuture<Front.Accepted>> submits = new ArrayList<>();
        List<CompletableFuture<Desk>> changes = new ArrayList<>();
        for (int n = 0; n < 40; n++) {
            String id = "o" + n;
            submits.add(routers.nodes.get(n % 3).send(front -> front.submit(Routers.key(id), SELL)));
            if (n == 20) {
                changes.add(routers.follower()
                        .send(front -> front.change("operator", new DeskChange.PutContracts(CHANGED))));
            }
            routers.world.runFor(Duration.ofNanos(200_000));
        }
        submits.forEach(routers::result);
        changes.forEach(routers::result);
        routers.runFor(2_000);

        List<Order> orders = submits.stream()
                .map(submit -> routers.order(submit.join().order().key().clientOrderId()))
                .toList();
        List<Order> ended =
                orders.stream().filter(order -> order.stop() == Stop.RELISTED).toList();
        assertThat(ended).hasSizeBetween(20, 39).allMatch(order -> order.isFinal() && order.filled() == 0);
        long lastEnded = ended.stream().mapToLong(Order::number).max().orElseThrow();
        assertThat(orders)
                .filteredOn(order -> !ended.contains(order))
                .allMatch(order -> order.number() > lastEnded)
                .flatMap(Order::children)
                .isNotEmpty()
                .allMatch(child -> child.intent().listing().equals(FLIPPED));
    }
}
