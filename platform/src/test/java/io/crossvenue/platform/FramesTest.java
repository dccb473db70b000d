package io.crossvenue.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FramesTest {
    @Property(tries = 200, seed = "1")
    void framesSurviveAnySplitOfTheStream(@ForAll List<byte[]> sent, @ForAll @IntRange(min = 1, max = 300) int slice) {
        ByteBuffer stream = ByteBuffer.allocate(1 << 17).order(ByteOrder.LITTLE_ENDIAN);
        sent.forEach(frame -> stream.putInt(frame.length).put(frame));
        List<byte[]> received = new ArrayList<>();
        Frames frames = new Frames(255, frame -> {
            byte[] copy = new byte[frame.remaining()];
            frame.get(copy);
            received.add(copy);
        });

        for (int at = 0; at < stream.position(); at += slice) {
            assertThat(frames.receive(stream.slice(at, Math.min(slice, stream.position() - at))))
                    .isTrue();
        }

        assertThat(received).containsExactlyElementsOf(sent);
    }

    @Test
    void aLengthOutOfBoundsIsRefusedBeforeItsBytesArrive() {
        assertThat(new Frames(8, frame -> {}).receive(ByteBuffer.wrap(new byte[] {9, 0, 0, 0})))
                .isFalse();
        assertThat(new Frames(8, frame -> {}).receive(ByteBuffer.wrap(new byte[] {0, 0, 0, -1})))
                .isFalse();
    }
}
