package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venue.config.VenueEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A settlement by hand first waits for up to 3 s, to see whether the child's venue is really out of reach. */
class SlowSettlementTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void thatWaitDoesNotCountAgainstTheTimeForItsCommit() {
        String child = routers.rest("resting").children().get(0).id();
        routers.play(new VenueEvent.Cut(20.0));
        var answer = routers.follower().send(front -> front.settleByHand("ops", child, List.of(), "by phone", false));
        routers.runFor(2_400);
        assertThat(answer).isNotDone();

        routers.stallAll(1_700);
        routers.await(answer::isDone);

        assertThat(answer).isCompleted();
        assertThat(routers.order("resting").child(child).settledByHand()).isTrue();
    }
}
