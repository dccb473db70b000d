package io.crossvenue.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/**
 * Follows the bytes that a connection's decoder is given, to tell when the decoder holds no part of a request. It gives up for good
 * on chunks, and on two requests that are decoded together.
 */
final class RequestBounds {
    private enum Stage {
        BETWEEN,
        IN_LINE,
        AFTER_LINE,
        HEAD_ENDED,
        IN_BODY,
        UNKNOWN
    }

    private Stage stage = Stage.BETWEEN;
    private long bodyBytesRead;
    private long bodyBytes;

    /** Whether the next byte begins a request. */
    boolean between() {
        return stage == Stage.BETWEEN;
    }

    /** These bytes go to the decoder next. Returns how many lines end in them. */
    int decoding(ByteBuf bytes) {
        int lines = 0;
        for (int at = bytes.readerIndex(); at < bytes.writerIndex(); at++) {
            byte next = bytes.getByte(at);
            lines += next == '\n' ? 1 : 0;
            switch (stage) {
                case BETWEEN -> stage = next > ' ' ? Stage.IN_LINE : Stage.UNKNOWN;
                case IN_LINE -> stage = next == '\n' ? Stage.AFTER_LINE : stage;
                case AFTER_LINE -> stage = next == '\n' ? Stage.HEAD_ENDED : next == '\r' ? stage : Stage.IN_LINE;
                case HEAD_ENDED, IN_BODY -> bodyBytesRead++;
                case UNKNOWN -> {}
            }
        }
        return lines;
    }

    /** The decoder has made these of them, first and last, if anything. */
    void decoded(@Nullable Object first, @Nullable Object last) {
        if (stage == Stage.HEAD_ENDED
                && first instanceof HttpRequest head
                && head.decoderResult().isSuccess()
                && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)) {
            stage = Stage.IN_BODY;
            bodyBytes = HttpUtil.getContentLength(head, 0L);
        }
        if (stage == Stage.IN_BODY && bodyBytesRead == bodyBytes && last instanceof LastHttpContent) {
            stage = Stage.BETWEEN;
            bodyBytesRead = 0;
        } else if (stage == Stage.IN_BODY ? bodyBytesRead >= bodyBytes : first != null || stage == Stage.HEAD_ENDED) {
            stage = Stage.UNKNOWN;
        }
    }
}
