package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.router.Codec;
import io.crossvenue.router.front.Front;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each day lists new contracts, gives a trader a position in each, and resolves them. The routers must retire them by themselves. */
@Tag("slow")
public class DailyListingsTest {
    private static final int RETENTION_DAYS = 7;

    /** As in an upload. */
    private static final int STEP_ROWS = 100;

    private record Calendar(Routers routers, int perDay, long dayMillis) {
        Calendar(int perDay, long dayMillis) {
            this(Routers.keepingOrdersFor(1, RETENTION_DAYS * dayMillis), perDay, dayMillis);
        }

        void pass(int day) {
            for (int from = 0; from < perDay; from += STEP_ROWS) {
                listAndResolve(IntStream.range(from, Math.min(perDay, from + STEP_ROWS))
                        .mapToObj(n -> "D%03d-%d".formatted(day, n))
                        .toList());
            }
            routers.runFor(dayMillis);
        }

        private void listAndResolve(List<String> names) {
            change(new DeskChange.PutContracts(names.stream()
                    .map(name -> new Contract(name, "", List.of()))
                    .toList()));
            change(new DeskChange.Adjust(names.stream()
                    .map(name -> new Adjustment(name, "ann", name, "alder", 1_00, 4_000, 0, "", "ops", 0))
                    .toList()));
            change(new DeskChange.Resolve(names.stream()
                    .map(name -> new Payout(name, "", 10_000, false, 0))
                    .toList()));
        }

        private void change(DeskChange change) {
            routers.ask(front -> front.change("ops", change));
        }
    }

    @Test
    void onlyTheLastTwoRetentionsOfContractsAreKeptAndNoProfitIsLost() {
        Calendar calendar = new Calendar(10, 2_000);
        IntStream.range(0, 40).forEach(calendar::pass);
        Routers routers = calendar.routers;
        int keptMax = 10 * (2 * RETENTION_DAYS + 2);

        Desk desk = routers.ask(Front::confirmDesk);
        Front.PositionPage held = routers.ask(front -> front.positions("ann", "", "", 1_000));

        assertThat(desk.contracts().size() + desk.ends().retired().size()).isLessThanOrEqualTo(keptMax + 1);
        assertThat(desk.adjustments().all()).hasSizeLessThanOrEqualTo(keptMax);
        assertThat(routers.ask(front -> front.stakes("ann", front.clockMicros()))
                        .get(0)
                        .all())
                .hasSizeLessThanOrEqualTo(keptMax);
        assertThat(held.retired().realizedMicros()
                        + held.rows().stream()
                                .mapToLong(Valuation::realizedMicros)
                                .sum())
                .isEqualTo(400 * 600_000L);
    }

    /** Plays a year of 3,000 a day. After each month it prints what the three routers hold, and how long one takes to start. */
    public static void main(String[] args) {
        Calendar calendar = new Calendar(3_000, 30_000);
        for (int day = 1; day <= 365; day++) {
            calendar.pass(day);
            if (day % 30 == 0 || day == 365) {
                Routers routers = calendar.routers;
                Desk desk = routers.ask(Front::confirmDesk);
                System.gc();
                System.out.printf(
                        "day %d: %d contracts, %d retired, %d revisions, desk %d KB, heap %d MB, files in KB %s, starts in ms %s%n",
                        day,
                        desk.contracts().size(),
                        desk.ends().retired().size(),
                        desk.revision(),
                        Codec.encode(new Revision(0, 0, "", 0, desk.whole())).length >> 10,
                        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                        kilobytesByKind(routers.leader()),
                        Stream.generate(() -> restartMillis(routers)).limit(3).toList());
            }
        }
    }

    /** Files whose names differ only in their numbers are of one kind. */
    private static Map<String, Long> kilobytesByKind(Routers.Node node) {
        return node.machine.disk().files().stream()
                .collect(Collectors.groupingBy(
                        file -> file.getFileName().toString().replaceAll("[0-9]+", ""),
                        TreeMap::new,
                        Collectors.summingLong(file -> node.machine.disk().sizeOf(file) >> 10)));
    }

    /** The CPU time until a killed follower is ready again. The leader never restarts, so a leak would still show in its heap. */
    private static long restartMillis(Routers routers) {
        Routers.Node node = routers.follower();
        node.host.kill();
        long fromNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        node.start();
        routers.awaitReady();
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - fromNs) / 1_000_000;
    }
}
