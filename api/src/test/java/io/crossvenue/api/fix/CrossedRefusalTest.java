package io.crossvenue.api.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine that is behind in reading cancels by the name of a refused replacement, and the cancel is never saved. */
class CrossedRefusalTest extends OneOrderFixture {
    private static final String LOGON = "98=0|108=30|554=alice-key-for-tests";

    private final List<Sent> sent = new ArrayList<>();
    private int read;

    private record Sent(long number, String type, String time, String fields) {}

    @BeforeEach
    void fallBehind() {
        alice = bench.connect("alice");
        alice.send("A", LOGON);
        enterAndReplace();
        bench.pass(5);
        alice.answersTestRequests = false;
        read = alice.all.size();
        cluster.losesCancels = true;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void itIsReplayedWithTheReplacement(int secondsBetween) {
        refuse("g1", "g0");
        bench.pass(secondsBetween);
        send("F", "11=x|41=g1|55=RAIN|54=1");
        readThrough(alice.all.size());
        alice.answersTestRequests = true;
        bench.pass(5);

        assertCancelledByTheReplay();
    }

    @Test
    void andWithAnEarlierOneThatTheReplacementNamed() {
        refuse("g1", "g0");
        bench.pass(3);
        int first = alice.all.size();
        refuse("g2", "g1");
        readThrough(first);
        bench.pass(2);
        send("F", "11=x|41=g2|55=RAIN|54=1");

        assertCancelledByTheReplay();
    }

    @Test
    void messagesAboutOtherThingsDoNotShortenTheChain() {
        refuse("g1", "g0");
        for (int n = 2; n < 10; n++) {
            int before = alice.all.size();
            for (int other = 0; other < OrderNames.CHAIN_MAX; other++) {
                alice.queue("0", "");
            }
            refuse("g" + n, "g" + (n - 1));
            readThrough(before);
            bench.pass(3);
        }
        send("F", "11=x|41=g9|55=RAIN|54=1");

        assertCancelledByTheReplay();
    }

    @Test
    void theCheckpointMovesOnOnceTheRefusalsAreRead() {
        refuse("g1", "g0");
        refuse("g2", "g1");
        readThrough(alice.all.size());
        alice.answersTestRequests = true;
        bench.pass(10);

        assertThat(logOnAgain()).isGreaterThan(sent.get(1).number());
    }

    @Test
    void aChainThatNeverBreaksIsNotReplayedWhole() {
        for (int n = 1; n <= 4 * OrderNames.CHAIN_MAX; n++) {
            int before = alice.all.size();
            refuse("g" + n, "g" + (n - 1));
            readThrough(before);
            if (n % 20 == 0) {
                bench.pass(1);
            }
        }

        assertThat(logOnAgain()).isGreaterThan(sent.get(OrderNames.CHAIN_MAX).number());
    }

    private void refuse(String id, String order) {
        send("G", replace(id, "41=" + order, 500).replace("54=1", "54=2"));
    }

    private void send(String type, String fields) {
        sent.add(new Sent(alice.nextOut, type, alice.time(0), fields));
        alice.send(type, fields);
    }

    private void readThrough(int messages) {
        for (Map<Integer, String> message : List.copyOf(alice.all.subList(read, messages))) {
            if (message.get(35).equals("1")) {
                alice.send("0", "112=" + message.get(112));
            }
        }
        read = messages;
    }

    /** Returns the first number that the router asks for. */
    private long logOnAgain() {
        alice.stopReading(true);
        long next = alice.nextOut;
        alice = bench.connect("alice");
        alice.nextOut = next;
        alice.send("A", LOGON);
        bench.pass(2);
        return alice.all.stream()
                .filter(message -> message.get(35).equals("2"))
                .mapToLong(message -> Long.parseLong(message.get(7)))
                .findFirst()
                .orElse(next);
    }

    private void assertCancelledByTheReplay() {
        long from = logOnAgain();
        long next = alice.nextOut;
        cluster.losesCancels = false;
        alice.answersTestRequests = false;
        alice.nextOut = from;
        for (Sent each : sent) {
            if (each.number() >= from) {
                fillGapTo(each.number());
                alice.send(each.type(), "43=Y|122=" + each.time() + "|" + each.fields());
            }
        }
        fillGapTo(next);

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    private void fillGapTo(long number) {
        if (alice.nextOut < number) {
            alice.send("4", "43=Y|123=Y|36=" + number);
            alice.nextOut = number;
        }
    }
}
