package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FinalityTest {
    private static final String JITTERY = "latencyMs: {median: 5, p99: 40}";

    @Test
    void onAnOrderedVenueAQueryNeverOvertakesItsOrder() {
        assertThat(notFoundAmongQueriesBehindTheirOrders(
                        "venue: {statusLagMs: 500, " + JITTERY + "}, faults: {lateOrder: 1}"))
                .isZero();
    }

    @Test
    void onADeadlineVenueItOftenDoes() {
        assertThat(notFoundAmongQueriesBehindTheirOrders("venue: {finality: 'deadline', " + JITTERY + "}"))
                .isBetween(30L, 70L);
    }

    @Test
    void aNewLogonEndsTheOldConnectionAndWhatWasReadFromItComesFirst() {
        Rig rig = new Rig("venue: {latencyMs: 500}");
        DeskConnection old = rig.logOn().bid("A-1", 50, 10);
        rig.play("do: 'settings', set: {latencyMs: 0}");
        DeskConnection successor = rig.logOn();
        old.bid("B-1", 50, 10);

        assertThat(old.closed).contains("replaced");
        assertThat(successor.query("A-1").query("B-1").news()).endsWith("A-1 is WORKING 0", "B-1 is NOT_FOUND 0");
        rig.book("asks: [['0.50', 99]]");
        assertThat(successor.news()).containsExactly("A-1 FILLED 10 10@50");
    }

    @Test
    void aLateAnswerNeverReachesALaterConnection() {
        Rig rig = new Rig("faults: {lateAnswer: 1}");
        rig.logOn().query("A-1");
        DeskConnection successor = rig.logOn();
        rig.run(4000);

        assertThat(successor.closed).isNull();
        assertThat(successor.news()).isEmpty();
    }

    @Test
    void aSecondLogonIsRefusedUntilTheOldConnectionHasBeenSilentForTwoSeconds() {
        Rig rig = new Rig("venue: {secondLogon: 'refused'}");
        rig.logOn();
        rig.run(5000);
        assertThat(rig.logOn().closed).isEqualTo("logon refused: already logged on");
        assertThat(rig.logOn("S1").closed).isNull();

        rig.customers.pause();
        rig.customers = rig.world.machine("other").start();
        rig.run(900);
        assertThat(rig.logOn().closed).isNotNull();
        rig.run(1200);
        assertThat(rig.logOn().closed).isNull();
    }

    @Test
    void aDeadlineVenueKeepsOldConnectionsAndEnforcesTheLastEntryOnItsOwnClock() {
        Rig rig = new Rig("venue: {finality: 'deadline', clockOffsetMs: 60000}");
        DeskConnection old = rig.logOn();
        DeskConnection successor = rig.logOn();
        old.send(enterBy("A-1", rig.world.wallMicros() + 50_000))
                .send(enterBy("B-1", successor.loggedOnMicros + 50_000));

        assertThat(old.news()).containsExactly("A-1 REJECTED 0 TOO_LATE", "B-1 WORKING 0");
        assertThat(rig.recorded("done").get(0).get("t").asLong()).isLessThan(rig.world.wallMicros());
    }

    @Test
    void aVenueWithoutFinalityIgnoresTheLastEntry() {
        Rig rig = new Rig("venue: {finality: 'none'}");

        assertThat(rig.logOn().send(enterBy("A-1", 1)).news()).containsExactly("A-1 WORKING 0");
    }

    @Test
    void aLaggingStatusStoreTellsThePastAndSaysSo() {
        Rig rig = new Rig("venue: {finality: 'deadline', statusLagMs: 1000}");
        DeskConnection desk = rig.logOn().bid("A-1", 50, 10);
        rig.run(400);
        rig.book("asks: [['0.50', 4]]");
        rig.run(400);
        desk.cancel("A-1").news();
        for (int i = 0; i < 4; i++) {
            desk.query("A-1");
            rig.run(400);
        }

        assertThat(desk.news())
                .containsExactly("A-1 is NOT_FOUND 0", "A-1 is WORKING 0", "A-1 is WORKING 4", "A-1 is CANCELLED 4");
        assertThat(((Reply.Status) desk.last()).asOfMicros())
                .isEqualTo(desk.last().atMicros() - 1_000_000);
    }

    @Test
    void restingOrdersSurviveADisconnectUnlessTheVenueCancelsOnIt() {
        for (boolean cancels : new boolean[] {false, true}) {
            Rig rig = new Rig("venue: {latencyMs: 10, cancelOnDisconnect: " + cancels + "}");
            DeskConnection desk = rig.logOn().bid("A-1", 50, 10);
            rig.run(30);
            desk.bid("STILL-ON-ITS-WAY", 49, 20).disconnect();
            rig.run(30);

            assertThat(rig.watch(1).book()).isEqualTo(cancels ? "|" : "20@49 10@50 |");
        }
    }

    @Test
    void sessionsShareOneBucketAndQueriesHaveATighterOne() {
        Rig rig = new Rig("venue: {messagesPerSec: 3, queriesPerSec: 1}");
        DeskConnection first = rig.logOn();
        DeskConnection second = rig.logOn("S1");

        assertThat(first.query("A-1").query("A-1").bid("A-1", 50, 1).news())
                .containsExactly("A-1 is NOT_FOUND 0", "A-1 not answered: RATE_LIMIT", "A-1 WORKING 0");
        assertThat(second.bid("B-1", 50, 1).bid("C-1", 50, 1).cancel("B-1").news())
                .containsExactly("B-1 WORKING 0", "C-1 REJECTED 0 RATE_LIMIT", "B-1 not cancelled: RATE_LIMIT");
        rig.run(334);
        assertThat(second.cancel("B-1").news()).containsExactly("B-1 CANCELLED 0 REQUESTED");
        assertThat(rig.recorded("cancel", "reason")).containsExactly("rate-limit", "");
        assertThat(rig.recorded("query", "reason")).containsExactly("", "rate-limit");
        assertThat(rig.recorded("done", "status", "reason")).contains("rejected rate-limit");
    }

    @Test
    void latencyHasItsMedianAndP99() {
        Rig rig = new Rig("venue: {finality: 'deadline', latencyMs: {median: 11, p99: 25}}");
        DeskConnection desk = rig.logOn();
        IntStream.range(0, 5000).forEach(n -> desk.query("A-1"));
        rig.run(100);

        long[] micros = IntStream.range(0, 5000)
                .mapToLong(n -> desk.heardAtMicros.get(n) - desk.replies.get(n).atMicros())
                .sorted()
                .toArray();
        assertThat(micros[2500]).isBetween(10_600L, 11_500L);
        assertThat(micros[4950]).isBetween(23_500L, 26_700L);
    }

    private static long notFoundAmongQueriesBehindTheirOrders(String keys) {
        Rig rig = new Rig(keys);
        DeskConnection desk = rig.logOn();
        IntStream.range(0, 100).forEach(n -> desk.take("A-" + n, 50, 1).query("A-" + n));
        rig.run(500);
        List<String> answers =
                desk.news().stream().filter(reply -> reply.contains(" is ")).toList();
        assertThat(answers).hasSize(100);
        return answers.stream().filter(answer -> answer.contains("NOT_FOUND")).count();
    }

    private static Request enterBy(String id, long lastEntryMicros) {
        return new Request.NewOrder(id, "C0", true, 5000, 10_00, false, lastEntryMicros);
    }
}
