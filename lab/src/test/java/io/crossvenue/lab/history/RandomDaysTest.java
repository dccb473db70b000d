package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rereads every finished day of real routers after each booking, result, retirement, failover and change of retention. */
@Tag("slow")
class RandomDaysTest {
    private static final long SHORT_RETENTION_MILLIS = 20_000;
    private static final int CASH_COLUMN = 8;

    private record Day(long fromMicros, long toMicros, List<String> rows) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aDayIsTheSameOrTooOldAndTheDaysAddUpToThePosition(int seed) {
        Routers routers = Routers.keepingOrdersFor(seed, SHORT_RETENTION_MILLIS);
        SplittableRandom random = new SplittableRandom(seed);
        List<Day> days = new ArrayList<>();
        long fromMicros = routers.world.wallMicros();
        for (int step = 0; step <= 40; step++) {
            if (step < 40) {
                step(routers, random, "s" + step);
            } else {
                routers.runFor(SHORT_RETENTION_MILLIS / 2); // For the last busts.
            }
            routers.runFor(random.nextInt(10, 5_000));
            long toMicros = routers.world.wallMicros();
            routers.runFor(200);
            days.add(new Day(fromMicros, toMicros, StatementTest.rows(routers, fromMicros, toMicros)));
            days.forEach(day -> reread(routers, day));
            fromMicros = toMicros;
        }

        Front.PositionPage held = routers.ask(front -> front.positions("ann", "", "", 10));
        long cashMicros = held.retired().cashMicros()
                + held.rows().stream().mapToLong(Valuation::cashMicros).sum();
        assertThat(days.stream()
                        .flatMap(day -> day.rows.stream())
                        .map(row -> new BigDecimal(row.split(",", -1)[CASH_COLUMN]))
                        .reduce(BigDecimal.ZERO, BigDecimal::add))
                .isEqualByComparingTo(BigDecimal.valueOf(cashMicros, 6));
    }

    private static void step(Routers routers, SplittableRandom random, String id) {
        Desk desk = routers.ask(Front::confirmDesk);
        int draw = random.nextInt(20);
        if (draw < 2) {
            routers.restartKeepingOrdersFor(SHORT_RETENTION_MILLIS * (random.nextInt(3) == 0 ? 100 : 1));
        } else if (draw < 4) {
            Routers.Node leader = routers.leader();
            leader.host.kill();
            routers.awaitReady();
            leader.start();
            routers.awaitReady();
        } else if (draw < 12
                && desk.contract("C0") != null
                && desk.ends().resolution("C0").isEmpty()) {
            routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 0.3), 0.2));
            routers.trade(id, random.nextInt(1, 100));
        } else {
            DeskChange change = change(desk, random, id);
            routers.ask(front -> front.change("ops", change));
        }
    }

    private static DeskChange change(Desk desk, SplittableRandom random, String id) {
        if (!desk.knowsContract("C0")) {
            return new DeskChange.PutContracts(List.of(new Contract("C0", "", List.of())));
        } else if (desk.contract("C0") == null) {
            return new DeskChange.SetLimits("", desk.limits()); // A booking would keep the name from being freed.
        }
        boolean resolved = !desk.ends().resolution("C0").isEmpty();
        return switch (random.nextInt(4)) {
            case 0 -> new DeskChange.Resolve(List.of(new Payout("C0", "", 5_000 * random.nextInt(3), false, 0)));
            case 1 ->
                resolved && random.nextBoolean()
                        ? new DeskChange.Retire(List.of(new Retired("C0", 0)))
                        : new DeskChange.WithdrawResults("C0");
            default ->
                new DeskChange.Adjust(List.of(new Adjustment(
                        id,
                        "ann",
                        "C0",
                        "alder",
                        -100L * random.nextInt(1, 150),
                        100 * random.nextInt(1, 100),
                        0,
                        "",
                        "ops",
                        0)));
        };
    }

    private static void reread(Routers routers, Day day) {
        try {
            assertThat(StatementTest.rows(routers, day.fromMicros, day.toMicros))
                    .isEqualTo(day.rows);
        } catch (CompletionException refused) {
            assertThat(refused).hasMessageContaining("no longer kept");
            assertThat(routers.world.wallMicros() - day.fromMicros).isGreaterThan(SHORT_RETENTION_MILLIS * 1_000);
        }
    }
}
