package io.crossvenue.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.Fuzz;
import io.crossvenue.replication.LossWarning;
import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
    static List<ReplicaMessage> messages() {
        Position position = new Position(3, 70);
        return List.of(
                new ReplicaMessage.Greeting(1, 2, 3),
                new ReplicaMessage.Append(
                        5,
                        position,
                        69,
                        8,
                        9,
                        List.of(new RaftEntry(3, new byte[] {1, 2}), new RaftEntry(5, new byte[0]))),
                new ReplicaMessage.Appended(5, 72, 8, 9),
                new ReplicaMessage.Mismatch(5, 60, 8, 9),
                new ReplicaMessage.RequestVote(ReplicaMessage.VoteKind.HANDOVER, 6, position),
                new ReplicaMessage.Vote(true, 6, false),
                new ReplicaMessage.TakeOver(5, position),
                new ReplicaMessage.Offer(position),
                new ReplicaMessage.Successors(List.of(2, 0)),
                new ReplicaMessage.Committed(position),
                new ReplicaMessage.WantLog(position, 60),
                new ReplicaMessage.LogTail(position, 69, List.of(new RaftEntry(4, new byte[] {1, 2}))),
                new ReplicaMessage.Known(
                        List.of(7L, 8L, 9L), LossWarnings.of(new LossWarning(LossWarning.Kind.LOSS, 5, "lost"))),
                new ReplicaMessage.GetReady(),
                new ReplicaMessage.CheckDisk(true, -4),
                new ReplicaMessage.DiskChecked(false, 4),
                new ReplicaMessage.Reclaim());
    }

    @ParameterizedTest
    @MethodSource("messages")
    void aMessageArrivesAsItWasSentAndDamageIsNeverWorseThanMalformed(ReplicaMessage message) {
        assertThat(MessageCodec.decode(MessageCodec.encode(message)))
                .usingRecursiveComparison()
                .isEqualTo(message);
        Fuzz.parser(message, MessageCodec::encode, MessageCodec::decode);
    }
}
