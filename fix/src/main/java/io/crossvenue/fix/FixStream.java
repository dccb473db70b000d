package io.crossvenue.fix;

import java.nio.ByteBuffer;

/** Turns a byte stream into FIX messages, each with the right BeginString, BodyLength and CheckSum. */
abstract class FixStream extends FramedHandler {
    private static final int FRAME_BYTES_MAX = 16_384;
    private static final int TRAILER_BYTES = 7;
    private static final int LENGTH_DIGITS_MAX = 8;
    private static final String ANY_VERSION = "8=FIX";

    private final String prefix;
    private final int versionEnd;
    private final FixParser parser;
    /** Of the frame that is being cut: how far its body is from its start, or 0 if it is only bytes to be skipped. */
    private int bodyOffset;

    FixStream(FixSettings settings) {
        super(FRAME_BYTES_MAX);
        prefix = "8=" + settings.beginString() + "\u00019=";
        versionEnd = prefix.indexOf(FixParser.SOH);
        parser = new FixParser(settings);
    }

    abstract void message(FixFields message);

    /** Hears of bytes that are not a message. If it returns, they are skipped. */
    protected void garbled(String why) {
        throw new MalformedException(why);
    }

    @Override
    protected final int frameBytes(ByteBuffer unread) {
        bodyOffset = 0;
        int bodyBytes = 0;
        for (int i = 0; i < unread.remaining(); i++) {
            byte b = unread.get(unread.position() + i);
            int digits = i - prefix.length();
            if (digits < 0) {
                if (b != prefix.charAt(i)) {
                    return skip(unread, i);
                }
            } else if (b == FixParser.SOH && digits > 0) {
                return withTrailer(unread, i + 1, bodyBytes);
            } else if (b >= '0' && b <= '9' && digits < LENGTH_DIGITS_MAX) {
                bodyBytes = bodyBytes * 10 + b - '0';
            } else {
                garbled("BodyLength (9) is not a length");
                return i;
            }
        }
        return 0;
    }

    /** Without its trailer a frame is skipped only to the end of its body, since the next message may begin just there. */
    private int withTrailer(ByteBuffer unread, int headBytes, int bodyBytes) {
        int length = headBytes + bodyBytes + TRAILER_BYTES;
        if (length <= unread.remaining()) {
            byte[] bytes = unread.array();
            int start = unread.arrayOffset() + unread.position();
            int trailer = start + headBytes + bodyBytes;
            if (!holds(bytes, trailer - 1, "\u000110=")
                    || bytes[start + length - 1] != FixParser.SOH
                    || FixParser.whole(bytes, trailer + 3, trailer + 6) != ByteScan.checkSum(bytes, start, trailer)) {
                garbled("a wrong CheckSum (10) or BodyLength (9)");
                return length - TRAILER_BYTES;
            }
        }
        bodyOffset = headBytes;
        return length;
    }

    /** Returns how many bytes come before the next that could begin a message. */
    private int skip(ByteBuffer unread, int matched) {
        String why = "a message must begin with " + prefix.replace('\u0001', '|');
        if (matched >= ANY_VERSION.length() && matched <= versionEnd) {
            throw new MalformedException("Incorrect BeginString: " + why);
        }
        garbled(why);
        int skipped = 1;
        while (skipped < unread.remaining() && unread.get(unread.position() + skipped) != prefix.charAt(0)) {
            skipped++;
        }
        return skipped;
    }

    @Override
    protected final void frame(ByteBuffer frame) {
        if (bodyOffset == 0) {
            return;
        }
        byte[] bytes = frame.array();
        int start = frame.arrayOffset() + frame.position();
        if (holds(bytes, start + bodyOffset, "35=")) {
            message(parser.parse(bytes, start + bodyOffset, start + frame.remaining() - TRAILER_BYTES));
        } else {
            garbled("MsgType (35) must be the third field");
        }
    }

    private static boolean holds(byte[] bytes, int at, String text) {
        for (int i = 0; i < text.length(); i++) {
            if (bytes[at + i] != text.charAt(i)) {
                return false;
            }
        }
        return true;
    }
}
