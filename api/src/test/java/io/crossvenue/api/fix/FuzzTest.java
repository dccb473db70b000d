package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Stop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dfix.seeds=N} runs longer. Whatever the acceptor says must also pass the dictionary, as in every test. */
@Tag("slow")
class FuzzTest {
    private static final List<String> MESSAGES = List.of(
            "D 11=a|" + BUY_100,
            "D 97=Y|11=b|55=RAIN|762=NO|54=2|38=5|40=2|44=0.5|59=6|126=20300102-00:00:00.000",
            "F 11=c|41=a|37=K001|55=RAIN|54=1",
            "G 11=r|41=a|" + BUY_100,
            "H 11=a|55=RAIN|54=1|790=q",
            "AF 584=m|585=1|55=RAIN|54=1",
            "AD 568=t|569=1|263=0|580=2|60=20200101-00:00:00|60=20400101-00:00:00",
            "1 112=x",
            "2 7=1|16=0",
            "4 123=Y|36=9",
            "A 98=0|108=30|95=1|96=1|141=N|789=1|553=alice|554=alice-key-for-tests");
    private static final List<String> VALUES = List.of(
            "",
            "0",
            "-1",
            "1",
            "2",
            "Y",
            ".",
            "-",
            "1e9",
            "0.00001",
            "9223372036854775808",
            "9".repeat(255),
            "x".repeat(300),
            "\u00ff\u00fe",
            "\u0000",
            "\n",
            "=",
            "NONE",
            "[N/A]",
            "K00",
            "K00ZZZZZZZZZZZZZ",
            "00000101-00:00:00",
            "99991231-23:59:59.999999999",
            "19700101-00:00:00",
            "20300101-25:00:00");

    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("fix.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noMessageHoweverDamagedBreaksTheAcceptor(long seed) {
        Random random = new Random(seed);
        RawTrader trader = bench.logOn("alice");
        for (int i = 0; i < 250; i++) {
            String[] message = pick(random, MESSAGES).split(" ", 2);
            if (trader.closed || message[0].equals("A")) {
                trader.hangUp();
                trader = message[0].equals("A") ? bench.connect("alice") : bench.logOn("alice");
            }
            String frame = RawTrader.frame(damage(random, trader.body(message[0], message[1])));
            trader.write(random.nextInt(30) == 0 ? scramble(random, frame) : frame);
            bench.settle();
        }

        RawTrader bob = bench.logOn("bob");
        bob.send("D", "11=z|" + BUY_100);
        assertThat(bob.heard(150)).containsExactly("150=0");
        assertThat(bench.count(FixEvent.SESSION_FAILED)).isZero();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void throughDelaysFailuresAndReconnectsEveryFillIsToldAndNoReportGoesBack(long seed) {
        Random random = new Random(seed);
        List<RawTrader> sessions = new ArrayList<>(List.of(bench.logOn("alice")));
        for (int step = 0; step < 400; step++) {
            RawTrader alice = sessions.get(sessions.size() - 1);
            String id = "o" + (step / 25 + random.nextInt(3));
            UnreliableFront.Gate gate = random.nextBoolean() ? cluster.answers : cluster.stream;
            switch (random.nextInt(16)) {
                case 0, 1 -> alice.send("D", "97=Y|11=" + id + "|" + BUY_100);
                case 2 -> alice.send("H", "11=" + id + "|55=RAIN|54=1");
                case 3 ->
                    alice.send(
                            "G",
                            "11=r%d|41=%s|55=RAIN|54=1|40=2|38=%d|44=0.5%d"
                                    .formatted(step, id, 1 + random.nextInt(150), random.nextInt(3)));
                case 4 ->
                    alice.send(random.nextBoolean() ? "F" : "AF", "11=c" + step + "|41=" + id + "|55=RAIN|584=m|585=7");
                case 5 -> gate.shut();
                case 6 -> gate.open();
                case 7 -> bench.failNext(1, Refusal.Kind.OUTCOME_UNKNOWN, random.nextBoolean());
                case 8 -> {
                    if (random.nextInt(4) == 0) {
                        alice.hangUp();
                        trade(random);
                        sessions.add(bench.logOn("alice", alice.cursor));
                        sessions.get(sessions.size() - 1).cursor = alice.cursor;
                    }
                }
                default -> trade(random);
            }
        }
        cluster.answers.open();
        cluster.stream.open();
        bench.pass(20);

        Set<String> told = new HashSet<>();
        sessions.forEach(session -> checkAndCollect(session, told));
        for (Order order : cluster.all()) {
            for (Fill fill : order.fills()) {
                assertThat(told).contains(fill.childId() + ":" + fill.execId());
            }
            assertThat(told.contains(order.id() + " ended")).isEqualTo(order.isFinal());
        }
        assertThat(cluster.all()).anyMatch(order -> order.filled() > 0);
        assertThat(bench.count(FixEvent.SESSION_FAILED)).isZero();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReportIsTheSameWhicheverStatesItsSessionSawAndComesOnce(long seed) {
        Random random = new Random(seed);
        RawTrader present = bench.logOn("alice");
        String start = present.cursor;
        List<Map<Integer, String>> visits = new ArrayList<>();
        String cursor = start;
        for (int step = 0; step < 300; step++) {
            String id = "o" + (step / 40 + random.nextInt(2));
            switch (random.nextInt(14)) {
                case 0 -> present.send("D", "97=Y|11=" + id + "|" + BUY_100);
                case 1, 2 ->
                    present.send(
                            "G",
                            "11=r%d|41=%s|55=RAIN|54=1|40=2|38=%d|44=0.5%d"
                                    .formatted(step, id, 50 + random.nextInt(150), random.nextInt(3)));
                case 3 ->
                    present.send(random.nextInt(4) == 0 ? "F" : "H", "11=c" + step + "|41=" + id + "|55=RAIN|54=1");
                case 4 ->
                    cluster.all()
                            .forEach(order -> cluster.apply(new OrderEdit.MarkHeld(
                                    order.number(),
                                    random.nextBoolean() ? null : pick(random, List.of(Hold.values())))));
                case 5 -> bust(random, "b" + step);
                case 6 -> {
                    RawTrader visitor = bench.logOn("alice", "visitor", cursor);
                    visits.addAll(events(visitor));
                    cursor = visitor.cursor;
                    visitor.hangUp();
                }
                default -> trade(random);
            }
            bench.settle();
        }
        visits.addAll(events(bench.logOn("alice", cursor)));
        List<Map<Integer, String>> all = events(present);

        for (List<Map<Integer, String>> told : List.of(visits, events(bench.logOn("alice", start)))) {
            assertThat(told).doesNotHaveDuplicates().isSubsetOf(all);
            // Only a pause or its end can be overtaken.
            assertThat(told)
                    .containsAll(all.stream()
                            .filter(report -> !report.get(17).contains(":v"))
                            .toList());
        }
        assertThat(all).anyMatch(report -> report.containsKey(32)).allSatisfy(report -> {
            assertThat(report.containsKey(378)).isEqualTo(report.get(150).equals("D"));
            if (!"4C".contains(report.get(39))) {
                assertThat(Long.parseLong(report.get(14)) + Long.parseLong(report.get(151)))
                        .isEqualTo(Long.parseLong(report.get(38)));
            }
        });
    }

    /** The reports of orders' lives, without the fields that belong to the session. */
    private static List<Map<Integer, String>> events(RawTrader session) {
        List<Map<Integer, String>> events = session.take().stream()
                .filter(message ->
                        message.get(35).equals("8") && !message.get(150).equals("I"))
                .toList();
        events.forEach(report -> report.keySet().removeAll(List.of(9, 10, 34, 52, 56, 97, 527)));
        return events;
    }

    private void bust(Random random, String id) {
        List<Order> traded =
                cluster.all().stream().filter(order -> order.netFilled() > 0).toList();
        if (!traded.isEmpty()) {
            Order order = pick(random, traded);
            Fill fill = pick(random, order.netFills());
            Child child = order.child(fill.childId());
            Execution bust = new Execution(
                    fill.execId(),
                    fill.price(),
                    fill.size(),
                    0,
                    0,
                    LiquidityFlag.UNKNOWN,
                    new Restatement(id, true, 0));
            Command.Report report =
                    new Command.Report(order.number(), child.id(), child.state(), child.filled(), List.of(bust), 0, "");
            cluster.apply(order.isFinal() ? new CorrectionCommand.Correct(report, null, 0) : report);
        }
    }

    private void trade(Random random) {
        List<Order> open =
                cluster.all().stream().filter(order -> !order.isFinal()).toList();
        if (open.isEmpty()) {
            return;
        }
        Order order = pick(random, open);
        String id = order.key().clientOrderId();
        if (!order.unsettledChildren().isEmpty()) {
            long left = Sizes.whole(
                    order.children().get(order.children().size() - 1).atRisk());
            long size = random.nextLong(left + 1);
            ChildState state = pick(random, List.of(ChildState.WORKING, ChildState.CANCELLED));
            cluster.report(id, size == left ? ChildState.FILLED : state, size, 0);
        } else if (random.nextInt(10) == 0) {
            cluster.stop(id, Stop.EXPIRY);
        } else {
            cluster.route(id, "alder", order.terms().limit(), 1 + random.nextLong(Sizes.whole(order.free())));
        }
    }

    private static void checkAndCollect(RawTrader session, Set<String> told) {
        Map<String, Map<Integer, String>> last = new HashMap<>();
        Set<String> execIds = new HashSet<>();
        for (Map<Integer, String> report : session.all) {
            String orderId = report.getOrDefault(37, "NONE");
            if (!report.get(35).equals("8") || orderId.equals("NONE")) {
                continue;
            }
            long filled = Long.parseLong(report.get(14));
            assertThat(filled + Long.parseLong(report.get(151))).isLessThanOrEqualTo(Long.parseLong(report.get(38)));
            Map<Integer, String> before = last.put(orderId, report);
            if (before != null) {
                assertThat(filled - Long.parseLong(before.get(14)))
                        .isEqualTo(Long.parseLong(report.getOrDefault(32, "0")));
                assertThat(!ended(before) || RawTrader.show(report, 150, 39).equals("150=I 39=" + before.get(39)))
                        .as("%s after %s", report, before)
                        .isTrue();
            }
            if (!report.get(150).equals("I")) {
                assertThat(execIds.add(report.get(17))).as("%s is new", report).isTrue();
                assertThat(told.add(report.get(17)) || report.containsKey(97))
                        .as("%s is new, or marked as resent", report)
                        .isTrue();
                if (ended(report)) {
                    told.add(orderId + " ended");
                }
            }
        }
    }

    private static boolean ended(Map<Integer, String> report) {
        return "24C".contains(report.get(39));
    }

    private static String damage(Random random, String body) {
        List<String> fields = new ArrayList<>(List.of(body.split("\u0001")));
        for (int harms = random.nextInt(3); harms > 0; harms--) {
            // Damage to the header mostly ends the session, so it is made rarer.
            int at = random.nextInt(random.nextInt(8) == 0 ? 0 : Math.min(5, fields.size() - 1), fields.size());
            String tag = fields.get(at).split("=", -1)[0];
            switch (random.nextInt(6)) {
                case 0 -> fields.remove(at);
                case 1 -> fields.add(pick(random, fields));
                case 2 -> fields.set(at, scramble(random, fields.get(at)));
                default -> fields.set(at, tag + "=" + pick(random, VALUES));
            }
        }
        return String.join("\u0001", fields) + "\u0001";
    }

    private static String scramble(Random random, String text) {
        StringBuilder bytes = new StringBuilder(text);
        bytes.setCharAt(random.nextInt(text.length()), (char) random.nextInt(256));
        return bytes.toString();
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
