package io.crossvenue.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The head of a connection's last submit. A client's submits differ only in the digits of their lengths and dates, so the next one
 * seldom needs the decoder.
 */
final class RepeatedHead {
    /** Decoded headers take many times the room of their bytes, and these are kept. */
    private static final int HEADERS_MAX = 16;

    final HttpRequest decoded;

    private final byte[] bytes;
    private final Value length;
    private final @Nullable Value decided;
    private boolean repeated;

    /** Where a header's value is in the head. */
    private record Value(int from, int to) {
        String in(byte[] head) {
            return new String(head, from, to - from, StandardCharsets.ISO_8859_1);
        }

        /** Puts the digits of another head in this one, where this has digits. */
        void copyDigits(byte[] other, byte[] head) {
            for (int at = from; at < to; at++) {
                head[at] = isDigit(head[at]) && isDigit(other[at]) ? other[at] : head[at];
            }
        }

        private static boolean isDigit(byte character) {
            return character >= '0' && character <= '9';
        }
    }

    private RepeatedHead(HttpRequest decoded, byte[] bytes, Value length, @Nullable Value decided) {
        this.decoded = decoded;
        this.bytes = bytes;
        this.length = length;
        this.decided = decided;
    }

    /** Null if it is not worth keeping, or is written in an unusual way. */
    static @Nullable RepeatedHead of(HttpRequest decoded, byte[] bytes) {
        String text = new String(bytes, StandardCharsets.ISO_8859_1).toLowerCase(Locale.ROOT);
        Value length = find(HttpHeaderNames.CONTENT_LENGTH.toString(), decoded, text, bytes);
        Value decided = find(TimingHeaders.DECIDED, decoded, text, bytes);
        return length == null || decoded.headers().size() > HEADERS_MAX
                ? null
                : new RepeatedHead(decoded, bytes, length, decided);
    }

    private static @Nullable Value find(String name, HttpRequest decoded, String lowerCase, byte[] bytes) {
        String start = "\r\n" + name.toLowerCase(Locale.ROOT) + ": ";
        int at = lowerCase.indexOf(start);
        int end = lowerCase.indexOf('\r', at + start.length());
        Value value = at < 0 || end < 0 ? null : new Value(at + start.length(), end);
        return value != null && decoded.headers().getAll(name).equals(List.of(value.in(bytes))) ? value : null;
    }

    /** Whether a later request has had it. */
    boolean repeated() {
        return repeated;
    }

    /**
     * The body, if these bytes are exactly one request with this head. {@link #decoded} then has that request's digits. The time
     * that it takes does not tell where two keys differ, because behind a proxy traders share connections.
     */
    @Nullable
    DefaultLastHttpContent bodyOf(ByteBuf request) {
        int bodyBytes = request.readableBytes() - bytes.length;
        if (bodyBytes <= 0) {
            return null;
        }
        byte[] other = ByteBufUtil.getBytes(request);
        length.copyDigits(other, bytes);
        if (decided != null) {
            decided.copyDigits(other, bytes);
        }
        int difference = 0;
        for (int at = 0; at < bytes.length; at++) {
            difference |= bytes[at] ^ other[at];
        }
        String stated = length.in(bytes);
        if (difference != 0 || !stated.equals(Integer.toString(bodyBytes))) {
            return null;
        }
        repeated = true;
        decoded.headers().set(HttpHeaderNames.CONTENT_LENGTH, stated);
        if (decided != null) {
            decoded.headers().set(TimingHeaders.DECIDED, decided.in(bytes));
        }
        return new DefaultLastHttpContent(
                Unpooled.wrappedBuffer(other, bytes.length, bodyBytes), EmptyHttpHeaders.INSTANCE);
    }
}
