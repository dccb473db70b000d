package io.crossvenue.wire.fix;

import com.paritytrading.philadelphia.FIXMessageParser;
import io.crossvenue.wire.FramedHandler;
import io.crossvenue.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a byte stream into FIX messages. Philadelphia's parser is given one checked frame at a time: left to itself it
 * skips garbled bytes in silence, and a negative BodyLength moves it backward.
 */
abstract class FixStream extends FramedHandler {
    private static final int FRAME_BYTES_MAX = 16_384;
    private static final int TRAILER_BYTES = 7;
    private static final int LENGTH_DIGITS_MAX = 8;

    private final String prefix;
    private final FIXMessageParser parser;
    private @Nullable FixFields parsed;

    FixStream(FixSettings settings) {
        super(FRAME_BYTES_MAX);
        prefix = "8=" + settings.beginString() + "\u00019=";
        parser = new FIXMessageParser(settings.config(), message -> parsed = new FixFields(message, 0));
    }

    abstract void message(FixFields message);

    @Override
    protected final int frameBytes(ByteBuffer unread) {
        int bodyBytes = 0;
        for (int i = 0; i < unread.remaining(); i++) {
            byte b = unread.get(unread.position() + i);
            int digits = i - prefix.length();
            if (digits < 0) {
                if (b != prefix.charAt(i)) {
                    throw new MalformedException("a message must begin with " + prefix.replace('\u0001', '|'));
                }
            } else if (b == 1 && digits > 0) {
                return i + 1 + bodyBytes + TRAILER_BYTES;
            } else if (b >= '0' && b <= '9' && digits < LENGTH_DIGITS_MAX) {
                bodyBytes = bodyBytes * 10 + b - '0';
            } else {
                throw new MalformedException("BodyLength (9) is not a length");
            }
        }
        return 0;
    }

    @Override
    protected final void frame(ByteBuffer frame) {
        parsed = null;
        try {
            parser.parse(frame);
        } catch (IOException e) {
            throw new MalformedException(e.toString());
        }
        if (parsed == null) {
            throw new MalformedException("a wrong CheckSum (10) or BodyLength (9), or a field without a tag");
        }
        message(parsed);
    }
}
