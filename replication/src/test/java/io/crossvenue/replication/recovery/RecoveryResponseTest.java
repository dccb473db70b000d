package io.crossvenue.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.Fuzz;
import io.crossvenue.replication.LossWarning;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.StoredLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryResponseTest {
    @Test
    void anAnswerArrivesAsItWasSentAndDamageIsNeverWorseThanMalformed() {
        HardState hardState = new HardState(
                4, 2, List.of(7L, 8L, 9L), LossWarnings.of(new LossWarning(LossWarning.Kind.LOSS, 5, "lost")));
        RecoveryResponse answer = new RecoveryResponse(
                3,
                1_000_000,
                new DurableState(
                        8,
                        hardState,
                        new Position(4, 50),
                        StoredLog.Condition.DAMAGED,
                        new Position(4, 60),
                        55,
                        DurableState.Phase.WITNESSED));

        assertThat(RecoveryResponse.decode(answer.encode(), 3)).isEqualTo(answer);
        Fuzz.parser(answer, RecoveryResponse::encode, bytes -> RecoveryResponse.decode(bytes, 3));
        Fuzz.parser(new RecoveryRequest(1, 2, 3, true), RecoveryRequest::encode, RecoveryRequest::decode);
    }
}
