package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.replication.ReplicationEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A leader that cannot keep up gives way only if its machine is to blame, and another's is sound. */
@Tag("slow")
class ShortOfProcessorsTest {
    private final Routers routers = Routers.trading(1);
    private final Routers.Node first = routers.leader();
    private final List<CompletableFuture<?>> answers = new ArrayList<>();

    @BeforeEach
    void settle() {
        routers.ask(front -> front.change("ops", new DeskChange.SetLimits("", Limits.UNSET)));
        routers.runFor(15_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneThatLosesHalfHandsOverToTheSoundMachineAndRefusesNothing(int which) {
        Routers.Node sound = routers.others(first).get(which);
        routers.others(sound).forEach(node -> node.host.withholdProcessors(0.5));

        overload(5, sound);
        assertThat(routers.leader()).isSameAs(sound);

        routers.await(() -> answers.stream().allMatch(CompletableFuture::isDone));
        assertThat(answers).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .anyMatch(alert -> alert.text().contains("its machine is short of processors"));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5})
    void itKeepsTheLeadIfAllMachinesAreAlike(double share) {
        routers.nodes.forEach(node -> node.host.withholdProcessors(share));

        overload(7, routers.follower());

        assertThat(routers.count(ReplicationEvent.ELECTED)).isEqualTo(1);
    }

    @Test
    void itKeepsTheLeadWhileNoOrderWaits() {
        first.host.withholdProcessors(0.5);

        for (int order = 0; order < 40; order++) {
            routers.trade("o" + order, 1);
            routers.runFor(300);
        }

        assertThat(routers.count(ReplicationEvent.ELECTED)).isEqualTo(1);
    }

    /** A quota stops the whole process for the rest of each period of 100 ms. Here that is just too brief to cause an election. */
    @Test
    @ExpectedToFail(value = "a container's CPU quota is not seen", withExceptions = MultipleFailuresError.class)
    void oneThatItsQuotaHoldsBackHandsOver() {
        Routers.Node sound = routers.follower();

        for (int order = 0; order < 1_500; order++) {
            if (order % 10 == 0) {
                first.host.pauseFor(Duration.ofMillis(30));
            }
            String id = "o" + order;
            answers.add(sound.send(front -> front.submit(Routers.key(id), Routers.buy(1))));
            routers.runFor(10);
        }

        assertSoftly(softly -> softly.assertThat(routers.leader()).isNotSameAs(first));
    }

    /** Sends 2,500 orders a second, and slows the first leader so that it takes fewer. */
    private void overload(int seconds, Routers.Node through) {
        first.host.starve(Routers.exactly(16));
        for (int order = 0; order < 2_500 * seconds; order++) {
            String id = "o" + order;
            answers.add(through.send(front -> front.submit(Routers.key(id), Routers.buy(1))));
            routers.runFor(order % 25 == 0 ? 10 : 0);
        }
    }
}
