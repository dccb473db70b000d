package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.TradingDay;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.history.Routers.Node;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.Venue;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws trades, one-sided and empty books, busts, adjustments, results that come venue by venue, a follower with no feeds and
 * restarts. After each, Ann must be in breach just if the venues' records and books say that she has lost over $100.
 */
@Tag("slow")
class RandomLossesTest {
    private static final long LIMIT_MICROS = 100_000_000;
    private static final List<String> VENUES = List.of("alder", "birch");

    private final List<String> story = new ArrayList<>();
    private final List<Market> markets = new ArrayList<>();
    private Routers routers;
    private SplittableRandom random;
    private long openingMicros;

    /** Prices are in ten-thousandths, and 0 is none. */
    private final class Market {
        final String contract;
        final List<Order> orders = new ArrayList<>();
        final List<String> unresolved = new ArrayList<>(VENUES);
        long adjusted;
        int bid;
        int ask;
        int mark;

        Market(String contract) {
            this.contract = contract;
        }

        /** An adjustment's cash is left out, as it is of the opening. */
        long profitMicros() {
            long micros = Sizes.valueMicros(mark, adjusted);
            for (Order order : orders) {
                Map<String, Long> byFill = new HashMap<>();
                order.children()
                        .forEach(child -> venue(child.venue())
                                .tradesOf(child.id())
                                .forEach(fill -> byFill.put(
                                        fill.execId(),
                                        fill.correction() != null
                                                        && fill.correction().bust()
                                                ? 0
                                                : Sizes.valueMicros(
                                                        mark - fill.price(),
                                                        order.terms().side().cost(fill.size())))));
                micros += byFill.values().stream().mapToLong(Long::longValue).sum();
            }
            return micros;
        }

        void quote(int newBid, int newAsk) {
            bid = newBid;
            ask = newAsk;
            mark = bid != 0 && ask != 0 ? (bid + ask) / 2 : Math.min(Math.max(mark, bid), ask == 0 ? mark + bid : ask);
            OtherOrders book = new OtherOrders(level(bid), level(ask));
            VENUES.forEach(name -> venue(name).loop().execute(() -> venue(name).setBook(contract, book)));
            story.add(contract + " shows " + bid + " and " + ask);
        }

        void trade(Side side, boolean busted) {
            String name = VENUES.get(random.nextInt(2));
            Faults faults = new ObjectMapper()
                    .convertValue(Map.of("bust", busted ? 1 : 0, "lateMs", List.of(2_100, 2_100)), Faults.class);
            venue(name).loop().execute(() -> venue(name).setFaults(faults));
            Terms terms = new Terms(
                    side,
                    Outcome.YES,
                    Sizes.of(random.nextInt(100, 1_000)),
                    side == Side.BUY ? ask : bid,
                    TimeInForce.IOC,
                    0,
                    OrderOptions.NONE.withVenues(List.of(name)));
            OrderKey key = new OrderKey("ann", contract, "o" + story.size());
            routers.ask(front -> front.submit(key, terms));
            routers.runFor(200);
            orders.add(routers.ask(front -> front.order(Routers.ANN, new OrderRef.ByKey(key))));
            story.add(side + " " + terms.size() + " " + contract + " on " + name + (busted ? ", to be busted" : ""));
        }

        void adjust() {
            long size = Sizes.of(random.nextInt(1, 2_000) * (random.nextBoolean() ? 1L : -1L));
            change(new DeskChange.Adjust(List.of(new Adjustment(
                    "a" + story.size(), "ann", contract, "alder", size, 100 * random.nextInt(101), 0, "", "ops", 0))));
            adjusted += size;
            openingMicros += Sizes.valueMicros(mark, size);
            story.add(contract + " is adjusted by " + size);
        }

        void resolve() {
            mark = unresolved.size() == VENUES.size() ? 10_000 * random.nextInt(2) : mark;
            String name = unresolved.remove(random.nextInt(unresolved.size()));
            VenueEvent result = new VenueEvent.Resolve(contract, BigDecimal.valueOf(mark, 4));
            venue(name).loop().execute(() -> venue(name).play(result));
            story.add(name + " pays " + mark + " for " + contract);
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("lossSeeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBreachFollowsTheVenuesRecordsAndPrices(long seed) {
        random = new SplittableRandom(seed);
        routers = Routers.withBirch(seed, 2);
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        change(new DeskChange.SetLimits(
                "ann", new Limits(0, 0, 0, 0, 0, 0, 0, 0, LIMIT_MICROS, TradingDay.MIDNIGHT_UTC)));
        markets.addAll(List.of(new Market("C0"), new Market(Routers.onAnotherShard(2))));
        markets.forEach(market -> market.quote(4_900, 5_100));
        routers.runFor(5_000);
        markets.forEach(market -> market.trade(Side.BUY, false));
        settle();

        for (int step = 0; step < 40; step++) {
            draw(markets.get(random.nextInt(2)), step > 25);
            settle();
            long lossMicros = openingMicros - profitMicros();
            long found =
                    routers.ask(Front::confirmDesk).trader("ann").lossCount().breachMicros();
            assertThat(found).as(() -> String.join("\n", story)).isEqualTo(lossMicros > LIMIT_MICROS ? lossMicros : 0);
            if (found != 0) {
                change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "ann"), false));
                openingMicros = profitMicros();
                story.add("a breach is lifted");
                routers.runFor(50);
            }
        }
    }

    private void draw(Market market, boolean mayEnd) {
        int middle = Math.max(1_000, Math.min(9_000, market.mark / 100 * 100 + 100 * random.nextInt(-15, 16)));
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        int kind = random.nextInt(mayEnd ? 11 : 10);
        if (kind == 10 || market.unresolved.size() < VENUES.size()) {
            if (!market.unresolved.isEmpty()) {
                market.resolve();
            }
        } else if (kind < 2) {
            market.quote(middle - 100, middle + 100);
        } else if (kind < 4) {
            market.quote(side == Side.BUY ? middle : 0, side == Side.BUY ? 0 : middle);
        } else if (kind == 4) {
            market.quote(0, 0);
        } else if (kind == 5) {
            market.adjust();
        } else if (kind == 6) {
            troubleAFollower();
        } else if ((side == Side.BUY ? market.ask : market.bid) != 0) {
            market.trade(side, kind == 9);
        }
    }

    private void troubleAFollower() {
        routers.world.healAll();
        List<Integer> leaders = routers.ask(front -> CompletableFuture.completedFuture(front.replicas())).stream()
                .map(replica -> replica.status().leader())
                .toList();
        Node follower = routers.nodes.stream()
                .filter(node -> !leaders.contains(routers.nodes.indexOf(node)))
                .findFirst()
                .orElseThrow();
        if (random.nextBoolean()) {
            VENUES.forEach(name -> routers.world.partition(follower.machine, routers.world.machine(name)));
            story.add("a follower loses its feeds");
        } else {
            follower.host.kill();
            follower.start();
            routers.awaitReady();
            routers.runFor(8_000);
            story.add("a follower restarts");
        }
    }

    /** Steps are taken between two checks, so that no check sees half of one. */
    private void settle() {
        routers.runFor(2_000 - (routers.world.wallMicros() / 1_000 + 700) % 1_000);
    }

    private long profitMicros() {
        return markets.stream().mapToLong(Market::profitMicros).sum();
    }

    private Venue venue(String name) {
        return name.equals("alder") ? routers.venue : routers.birch;
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }

    private static List<OtherOrders.Order> level(int price) {
        return price == 0 ? List.of() : List.of(new OtherOrders.Order(BigDecimal.valueOf(price, 4), 1_000_000));
    }
}
