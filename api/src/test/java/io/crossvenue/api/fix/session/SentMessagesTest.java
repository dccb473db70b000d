package io.crossvenue.api.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.fix.session.SentMessages.Sent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SentMessagesTest {
    @Test
    void itKeepsWhatAPlainQueueWould() {
        SplittableRandom random = new SplittableRandom(1);
        SentMessages sent = new SentMessages();
        Deque<Sent> plain = new ArrayDeque<>();
        long dropped = 0;
        for (long sequence = 1; sequence < 6_000; sequence += random.nextInt(1, 3)) {
            byte[] fields = new byte[random.nextInt(random.nextInt(300) == 0 ? 2 * SentMessages.BYTES_MAX : 600)];
            random.nextBytes(fields);
            Sent message = new Sent(sequence, random.nextBoolean() ? "8" : "AE", random.nextLong(), fields);
            sent.add(message);
            plain.add(message);
            while (plain.stream().mapToInt(each -> each.fields().length).sum() > SentMessages.BYTES_MAX) {
                dropped = plain.remove().sequence();
            }

            long from = sequence - random.nextInt(400);
            assertThat(sent.last()).isEqualTo(sequence);
            assertThat(sent.hasAllFrom(from)).isEqualTo(from > dropped);
            assertThat(told(sent.between(from, from + 9).stream()))
                    .isEqualTo(told(
                            plain.stream().filter(each -> each.sequence() >= from && each.sequence() <= from + 9)));
        }
    }

    private static List<List<Object>> told(Stream<Sent> messages) {
        return messages.map(each -> List.<Object>of(
                        each.sequence(), each.type(), each.sendingMicros(), ByteBuffer.wrap(each.fields())))
                .toList();
    }
}
