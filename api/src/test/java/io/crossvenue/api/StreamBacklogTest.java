package io.crossvenue.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StreamBacklogTest {
    private final ByteBudget budget = new ByteBudget(250, 100);
    private final StreamBacklog anns = new StreamBacklog(budget, "ann");

    @Test
    void aStreamMayGrowOnlyWhileItsReaderAndAllReadersHaveRoom() {
        assertThat(anns.mayHold(120)).isTrue();
        assertThat(anns.mayHold(150)).as("her only stream").isTrue();
        assertThat(new StreamBacklog(budget, "ann").mayHold(1)).isFalse();
        assertThat(new StreamBacklog(budget, "bob").mayHold(100)).isTrue();
        assertThat(new StreamBacklog(budget, "cy").mayHold(1)).isFalse();
        assertThat(new StreamBacklog(budget, "cy").mayHold(0))
                .as("one that keeps up")
                .isTrue();
    }

    @Test
    void readersWhoTakeAllThatTheyMayLeaveRoomForAnother() {
        ByteBudget shared = new ByteBudget(4_000, 1_000);
        for (int reader = 0; reader < 10; reader++) {
            for (int stream = 0; stream < 200; stream++) {
                new StreamBacklog(shared, "slow" + reader).mayHold(10);
            }
        }

        assertThat(new StreamBacklog(shared, "ann").mayHold(10)).isTrue();
        assertThat(shared.held()).isLessThanOrEqualTo(4_000);
    }

    @Test
    void whatIsWrittenOrDroppedIsGivenBack() {
        anns.mayHold(150);
        anns.mayHold(40);
        assertThat(budget.held()).isEqualTo(40);

        anns.release();
        assertThat(budget.held()).isZero();
    }
}
