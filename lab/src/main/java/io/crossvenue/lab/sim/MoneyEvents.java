package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.lab.audit.PositionRecord;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.World;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** In some seeds a venue runs short of cash. In some, the quietest contract resolves, gets an operator's correction and retires. */
final class MoneyEvents {
    private static final long RETRY_NS = 200_000_000;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final World world;
    private final Loop desk;
    private final SimCluster cluster;
    private final Scenario scenario;
    private final RandomGenerator random;
    private final String contract;
    private final Payout correction;
    private boolean working;
    private boolean over;
    private boolean resolved;
    private boolean corrected;
    private boolean retired;

    /** What happened. */
    enum Drawn {
        CASH_CUT,
        RESOLVED,
        CORRECTED,
        RETIRED
    }

    MoneyEvents(World world, Loop desk, SimCluster cluster, Scenario scenario) {
        this.world = world;
        this.desk = desk;
        this.cluster = cluster;
        this.scenario = scenario;
        random = new SplittableRandom(scenario.seed());
        contract = Scenario.contractName(scenario.contracts() - 1);
        correction = new Payout(contract, Payout.ALL_VENUES, 2_500 * random.nextInt(5), false, 0);
    }

    /** Call it when the traffic starts. */
    void start() {
        long spanNs = scenario.endMicros() * 1_000;
        if (scenario.seed() % 5 == 0) {
            desk.schedule(random.nextLong(spanNs / 5, spanNs), this::cutCash);
        }
        if (scenario.seed() % 3 == 0 && scenario.contracts() > 1) {
            desk.schedule(random.nextLong(spanNs / 2, spanNs), this::resolve);
        }
    }

    boolean hasResults() {
        return resolved;
    }

    /** Lets the operator finish, and records what that has changed. */
    void record(PositionRecord record) {
        over = true;
        if (working && !world.runUntil(() -> !working, PATIENCE)) {
            record.unread("the operator's change to " + contract + " was never answered");
        }
        if (corrected) {
            record.resolved(contract, Dollars.priceText(correction.price()));
        }
        if (retired) {
            record.retired(contract);
        }
    }

    private void cutCash() {
        world.count(Drawn.CASH_CUT);
        cluster.venues.setCash(
                scenario.venueNames().get(random.nextInt(scenario.venues().size())),
                BigDecimal.valueOf(1L << random.nextInt(12)));
    }

    private void resolve() {
        world.count(Drawn.RESOLVED);
        resolved = true;
        scenario.venueNames()
                .forEach(venue -> cluster.play(
                        venue, new VenueEvent.Resolve(contract, BigDecimal.valueOf(5L * random.nextInt(3), 1))));
        working = random.nextBoolean();
        if (working) {
            desk.schedule(
                    5 * RETRY_NS,
                    () -> insist(new DeskChange.Resolve(List.of(correction)), () -> {
                        world.count(Drawn.CORRECTED);
                        corrected = true;
                        retireOnceIdle();
                    }));
        }
    }

    private void retireOnceIdle() {
        working = !over;
        if (working) {
            ask(
                    front -> front.checkRetirement(contract),
                    () -> insist(new DeskChange.Retire(List.of(new Retired(contract, 0))), () -> {
                        world.count(Drawn.RETIRED);
                        retired = true;
                        working = false;
                    }),
                    this::retireOnceIdle);
        }
    }

    private void insist(DeskChange change, Runnable then) {
        ask(front -> front.change(SimCluster.OPERATOR, change), then, () -> insist(change, then));
    }

    private void ask(Function<Front, CompletableFuture<?>> call, Runnable then, Runnable again) {
        Channel.callOnce(
                desk,
                cluster.routers.get(random.nextInt(cluster.routers.size())),
                front -> call.apply(front).thenApply(answer -> true),
                done -> then.run(),
                why -> desk.schedule(RETRY_NS, again));
    }
}
