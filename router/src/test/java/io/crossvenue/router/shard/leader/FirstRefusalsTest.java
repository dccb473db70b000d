package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.cancel.DismissedIds;
import io.crossvenue.core.order.OrderKey;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FirstRefusalsTest {
    private final FirstRefusals refusals = new FirstRefusals(1_000);

    @Test
    void aFloodWithNoRepeatsIsNotJudgedByAnEarlierFloodsRepeats() {
        refuse(0, 500, 0);
        refuse(0, 500, 2);
        assertThat(refusals.overdueAreCommon()).isTrue();

        refuse(1_000, 1_050, 22);

        assertSoftly(promise -> promise.assertThat(refusals.overdueAreCommon()).isFalse());
    }

    private void refuse(int fromId, int toId, long atSec) {
        IntStream.range(fromId, toId)
                .forEach(id -> refusals.note(
                        DismissedIds.fingerprint(new OrderKey("T", "C", "id" + id)),
                        Duration.ofSeconds(atSec).toNanos()));
    }
}
