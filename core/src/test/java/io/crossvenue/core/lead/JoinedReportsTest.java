package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Reports that arrive together may share a command. Taking them one at a time is the referee. */
class JoinedReportsTest {
    private static final List<ChildState> STATES =
            List.of(ChildState.WORKING, ChildState.FILLED, ChildState.CANCELLED, ChildState.REJECTED);

    @Test
    void anAcknowledgementItsFillsAndItsEndAreOneCommand() {
        TestShard shard = withAChild();

        shard.leader
                .gateway("A")
                .received(List.of(
                        report(shard, ChildState.WORKING, 0),
                        report(shard, ChildState.WORKING, 30, ScriptedVenue.fill("x", 30)),
                        report(shard, ChildState.FILLED, 100, ScriptedVenue.fill("y", 70))));

        assertThat(shard.leader.nextEntries())
                .flatExtracting(CommandBatch::commands)
                .hasSize(1);
    }

    @Test
    void anyStoryLeavesTheSameChildFillsAndQuarantineAsItsReportsOneAtATime() {
        int quarantined = 0;
        for (int seed = 0; seed < 3_000; seed++) {
            List<Object> apart = outcome(seed, false);
            assertThat(outcome(seed, true)).as("seed %d", seed).isEqualTo(apart);
            quarantined += apart.get(0).equals(true) ? 1 : 0;
        }
        assertThat(quarantined).isBetween(300, 2_700);
    }

    private static List<Object> outcome(int seed, boolean together) {
        Random random = new Random(seed * 7_919L);
        TestShard shard = withAChild();
        String childId = shard.a.child().childId();
        List<VenueReport> story = story(random, shard);
        if (random.nextInt(8) == 0) {
            shard.waitMillis(200);
            shard.a.doesNotFind(childId, shard.a.lastQuery(), 0);
        }
        int cut = random.nextInt(story.size());
        for (List<VenueReport> read : List.of(story.subList(0, cut), story.subList(cut, story.size()))) {
            if (together) {
                shard.leader.gateway("A").received(read);
            } else {
                read.forEach(shard.leader.gateway("A")::received);
            }
        }
        Order order =
                shard.leader.ahead().orders().byNumber(shard.leader.ahead().lastNumber());
        return List.of(
                !shard.leader.ahead().quarantine("A").isEmpty(),
                order.child(childId),
                order.fills().stream()
                        .map(fill -> List.of(fill.execId(), fill.price(), fill.size()))
                        .toList());
    }

    /** A true story, with now and then a wrong size, state, price or execution id. */
    private static List<VenueReport> story(Random random, TestShard shard) {
        List<VenueReport> story = new ArrayList<>();
        long filled = 0;
        for (int left = 1 + random.nextInt(5); left > 0; left--) {
            long size = 25L * random.nextInt(3);
            filled += size;
            ChildState state =
                    filled >= 100 ? ChildState.FILLED : left == 1 ? ChildState.CANCELLED : ChildState.WORKING;
            Execution fill = new Execution(
                    "x" + (odd(random) ? left + 1 : left), odd(random) ? 5_300 : 5_000, Sizes.of(Math.max(1, size)), 0);
            story.add(report(
                    shard,
                    odd(random) ? STATES.get(random.nextInt(STATES.size())) : state,
                    odd(random) ? 25L * random.nextInt(6) : filled,
                    size == 0 || odd(random) ? new Execution[0] : new Execution[] {fill}));
        }
        return story;
    }

    private static boolean odd(Random random) {
        return random.nextInt(10) == 0;
    }

    private static TestShard withAChild() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.asks(5_000, 100);
        shard.buy(TimeInForce.IOC);
        return shard;
    }

    private static VenueReport report(TestShard shard, ChildState state, long filled, Execution... fills) {
        long now = shard.a.now();
        return new VenueReport.Found(
                shard.a.child().childId(),
                now,
                0,
                now,
                state,
                Sizes.of(filled),
                List.of(fills),
                VenueReport.Trouble.NONE,
                "");
    }
}
