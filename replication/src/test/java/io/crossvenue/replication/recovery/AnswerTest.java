package io.crossvenue.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.Fuzz;
import io.crossvenue.replication.HistoryDoubt;
import io.crossvenue.replication.log.Doubts;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.Promises;
import io.crossvenue.replication.log.Stored;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswerTest {
    @Test
    void anAnswerArrivesAsItWasSentAndDamageIsNeverWorseThanMalformed() {
        Promises promises =
                new Promises(4, 2, List.of(7L, 8L, 9L), Doubts.of(new HistoryDoubt(HistoryDoubt.Kind.LOSS, 5, "lost")));
        Answer answer = new Answer(
                3,
                new Standing(
                        8,
                        promises,
                        new Position(4, 50),
                        Stored.Condition.DAMAGED,
                        new Position(4, 60),
                        55,
                        Standing.Phase.WITNESSED));

        assertThat(Answer.decode(answer.encode(), 3)).isEqualTo(answer);
        Fuzz.parser(answer, Answer::encode, bytes -> Answer.decode(bytes, 3));
        Fuzz.parser(new Question(1, 2, 3), Question::encode, Question::decode);
    }
}
