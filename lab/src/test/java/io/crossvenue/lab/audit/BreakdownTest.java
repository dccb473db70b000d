package io.crossvenue.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.lab.breakdown.Breakdown;
import io.crossvenue.lab.breakdown.ThreadSecond;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each story has one slow order, S, after a quick one in the first second. */
class BreakdownTest {
    @TempDir
    Path folder;

    private final RunRecords run = RunRecords.oneGoodOrder();

    @Test
    void phasesAreTimedFromWhenAnOrderWasDueInItsOwnPart() throws IOException {
        run.submit(1000, "s", 1).ack(1004, "s", "S").report(1040, "S", "cancelled", 0);
        trip("S-1", 1005, 1025);

        assertThat(table("0..1", "1..2", "2..3"))
                .contains(
                        "ioc orders 1 1 0",
                        "acknowledged 1.0/1.0/1.0 4.0/4.0/4.0 -",
                        "first child 2.0/2.0/2.0 5.0/5.0/5.0 -",
                        "last answer 3.0/3.0/3.0 25/25/25 -",
                        "done 5.0/5.0/5.0 40/40/40 -",
                        "answer to done 2.0/2.0/2.0 15/15/15 -");
    }

    @Test
    void timeWithNoChildOutIsTheQueueThenOtherOrdersThenSize() throws IOException {
        run.submit(1000, "s", 1).ack(1010, "s", "S").report(1100, "S", "cancelled", 0);
        trip("S-1", 1010, 1015);
        trip("S-2", 1085, 1090);
        run.submit(1020, "o", 1).ack(1030, "o", "O").report(1071, "O", "cancelled", 0);
        trip("O-1", 1030, 1070);

        assertThat(table())
                .contains(
                        "leader's queue 0/30",
                        "other orders 1/40",
                        "awaiting size 0/20",
                        "venue trips 0/10",
                        "rounds (all) 2.0 (1.3)");
    }

    @Test
    void aLostReplyCostsTheTimeUntilTheLastQuery() throws IOException {
        run.order(1000, "S", 1).report(1100, "S", "cancelled", 0);
        trip("S-1", 1001, 1011);
        run.venue(1011, "alder", "withheld", "S-1", "")
                .venue(1050, "alder", "query", "S-1", "")
                .venue(1099, "alder", "query", "S-1", "");

        assertThat(table()).contains("venue fault 1/88", "venue trips 0/10", "leader's queue 0/2");
    }

    @Test
    void theSilenceAroundAnElectionIsAFailover() throws IOException {
        run.submit(1000, "s", 1).ack(1090, "s", "S").report(1100, "S", "cancelled", 0);
        trip("S-1", 1090, 1100);
        assertThat(table()).contains("leader's queue 1/90");

        won(1080, 1, 1);
        assertThat(table()).contains("failover 1/90").noneMatch(row -> row.startsWith("leader's queue"));
    }

    @Test
    void aRefusedOrderIsAmongTheSlowest() throws IOException {
        run.submit(1000, "s", 1).client(1100, "refused", "'key':'s'");

        assertThat(table()).contains("refused 1/100");
    }

    @Test
    void theLeadersRowFollowsTheLeadershipAndLeavesOutIdleNamesakes() throws IOException {
        won(0, 0, 0);
        won(1000, 1, 1);
        won(1200, 1, 0);
        for (int sec = 0; sec < 2; sec++) {
            long from = sec * 1_000_000L;
            long until = from + 1_000_000;
            thread(new ThreadSecond(from, until, sec, "shard-0", 800_000, 50_000, 60, 20, 10, 1));
            thread(new ThreadSecond(from, until, sec, "shard-0", 0, 0, 0, 0, 0, 0));
            thread(new ThreadSecond(from, until, 1 - sec, "shard-0", 200_000, 0, 20, 0, 10, 0));
        }

        assertThat(table("0..2"))
                .contains("hot leader 60/20/10/5/5", "its followers 20/0/0/0/80", "routers' cores 1.0");
    }

    @Test
    void aPartMustLieWithinTheRun() {
        assertThatIllegalArgumentException().isThrownBy(() -> table("5..11")).withMessageContaining("10 timed seconds");
        for (String bad : List.of("5", "5..5", "a..b", "-1..2")) {
            assertThatIllegalArgumentException().isThrownBy(() -> table(bad)).withMessageContaining("not " + bad);
        }
    }

    private void trip(String child, long readMs, long doneMs) {
        run.child(readMs, "alder", child, 1).done(doneMs, "alder", child, "cancelled");
    }

    private void won(long ms, int winner, int loggedBy) throws IOException {
        append(
                Files.createDirectories(folder.resolve("logs")).resolve("router-" + loggedBy + ".log"),
                Instant.ofEpochMilli(ms) + " INFO  [shard-0-8-1] Elections: Shard 0: router " + winner
                        + " leads in term 7");
    }

    private void thread(ThreadSecond second) throws IOException {
        append(folder.resolve(ThreadSecond.FILE), new ObjectMapper().writeValueAsString(second));
    }

    private static void append(Path file, String line) throws IOException {
        Files.write(file, List.of(line), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    private List<String> table(String... parts) throws IOException {
        return new Breakdown(run.writeTo(folder), Audit.Options.STRICT)
                .table(Stream.of(parts).map(Breakdown.Part::parse).toList())
                .lines()
                .map(row -> row.replaceAll(" +", " "))
                .toList();
    }
}
