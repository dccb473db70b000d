package io.crossvenue.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.Fuzz;
import io.crossvenue.replication.HistoryDoubt;
import io.crossvenue.replication.log.Doubts;
import io.crossvenue.replication.log.Entry;
import io.crossvenue.replication.log.Position;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
    static List<Message> messages() {
        Position position = new Position(3, 70);
        return List.of(
                new Message.Greeting(1, 2),
                new Message.Append(
                        5, position, 69, 8, 9, List.of(new Entry(3, new byte[] {1, 2}), new Entry(5, new byte[0]))),
                new Message.Appended(5, 72, 8, 9),
                new Message.Mismatch(5, 60, 8, 9),
                new Message.Ballot(Message.Poll.HANDOVER, 6, position),
                new Message.Vote(true, 6, false),
                new Message.TakeOver(5, position),
                new Message.Offer(position),
                new Message.Known(List.of(7L, 8L, 9L), Doubts.of(new HistoryDoubt(HistoryDoubt.Kind.LOSS, 5, "lost"))),
                new Message.Reclaim());
    }

    @ParameterizedTest
    @MethodSource("messages")
    void aMessageArrivesAsItWasSentAndDamageIsNeverWorseThanMalformed(Message message) {
        assertThat(MessageCodec.decode(MessageCodec.encode(message)))
                .usingRecursiveComparison()
                .isEqualTo(message);
        Fuzz.parser(message, MessageCodec::encode, MessageCodec::decode);
    }
}
