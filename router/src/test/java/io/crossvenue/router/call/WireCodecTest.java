package io.crossvenue.router.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.router.format.AnyValue;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class WireCodecTest {
    private final AnyValue any = new AnyValue(1);

    @Test
    void anyCallComesBackAsItWas() {
        for (int i = 0; i < 2_000; i++) {
            CallEnvelope call = any.of(CallEnvelope.class);
            assertThat(WireCodec.decode(WireCodec.encode(call), CallEnvelope.class))
                    .isEqualTo(call);
        }
    }

    @Test
    void anyNoticeComesBackAsItWas() {
        for (int i = 0; i < 2_000; i++) {
            Notice notice = any.of(Notice.class);
            assertThat(WireCodec.decode(WireCodec.encode(notice), Notice.class)).isEqualTo(notice);
        }
    }

    @Test
    void aFrameOfAnotherKindOrOfNothingIsUnreadable() {
        byte[] notice = WireCodec.encode(new Notice.Shed(7));

        assertThatThrownBy(() -> WireCodec.decode(notice, CallEnvelope.class)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> WireCodec.decode(new byte[0], Notice.class)).isInstanceOf(UncheckedIOException.class);
    }
}
