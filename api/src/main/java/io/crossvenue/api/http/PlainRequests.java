package io.crossvenue.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Picks out, from one connection's bytes, the submits that are so plain that they need no HTTP decoder. It may do so only
 * while it knows that the decoder is between requests. So it follows every request, and gives up for good at the first that
 * is not plain or does not begin a read of its own. It never refuses anything: all that it passes over goes to the decoder.
 */
final class PlainRequests {
    private static final int BYTES_MAX = 2 << 10;
    private static final int HEADERS_MAX = 20;
    private static final String SUBMIT = "POST /v1/orders HTTP/1.1";
    private static final Pattern HOST =
            Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]*(:([1-5]?[0-9]{1,4}|6[0-4][0-9]{3}))?");

    private boolean following = true;

    /** Of the request that the decoder is reading. */
    private int bodyBytesLeft;

    /** The last that was found to be valid. */
    private String host = "";

    /** @param decided its {@link TimingHeaders#DECIDED} header */
    @SuppressWarnings("ArrayRecordComponent") // It is read once, and never compared.
    record Submit(String authorization, @Nullable String decided, byte[] body) {}

    /** Looks at all of the next read, and leaves it unchanged. Returns null unless it is exactly one plain submit. */
    @Nullable
    Submit next(ByteBuf read) {
        if (bodyBytesLeft > 0) {
            bodyBytesLeft -= read.readableBytes();
            following &= bodyBytesLeft >= 0;
            return null;
        } else if (!following) {
            return null;
        }
        Head head = new Head(ByteBufUtil.getBytes(read, read.readerIndex(), Math.min(read.readableBytes(), BYTES_MAX)));
        following = head.isPlain() && head.at + head.bodyBytes >= read.readableBytes();
        bodyBytesLeft = following ? head.at + head.bodyBytes - read.readableBytes() : 0;
        boolean whole = following && head.at + head.bodyBytes == head.bytes.length;
        return whole && head.submits && head.authorization != null
                ? new Submit(
                        head.authorization, head.decided, Arrays.copyOfRange(head.bytes, head.at, head.bytes.length))
                : null;
    }

    /** The headers that a plain request may have once each. It may also have any whose name begins with {@code x-}, which no call reads. */
    private enum Header {
        HOST("host: "),
        AUTHORIZATION("authorization: "),
        CONTENT_TYPE("content-type: "),
        CONTENT_LENGTH("content-length: "),
        DECIDED("crossvenue-decided: "),
        ACCEPT("accept: "),
        ACCEPT_ENCODING("accept-encoding: "),
        USER_AGENT("user-agent: "),
        CONNECTION("connection: ");

        static final List<Header> ALL = List.of(values());

        final String start;

        Header(String start) {
            this.start = start;
        }
    }

    /** Reads one request's head, line by line. */
    private final class Head {
        final byte[] bytes;
        final Set<Header> seen = EnumSet.noneOf(Header.class);

        /** Where the next line begins. */
        int at;

        int bodyBytes;
        boolean submits;

        @Nullable
        String authorization;

        @Nullable
        String decided;

        Head(byte[] bytes) {
            this.bytes = bytes;
        }

        boolean isPlain() {
            int end = endOfLine();
            String first = end < 0 ? "" : text(0, end);
            submits = first.equals(SUBMIT);
            boolean plain = first.endsWith(" HTTP/1.1");
            for (int headers = 0; plain && headers <= HEADERS_MAX; headers++) {
                at = end + 2;
                end = endOfLine();
                if (end == at) {
                    at += 2;
                    return seen.contains(Header.HOST);
                }
                plain = end > 0 && readHeader(end);
            }
            return false;
        }

        /** Where the CR LF is that ends a line of printable ASCII, or else -1. */
        private int endOfLine() {
            int end = at;
            while (end < bytes.length && bytes[end] >= ' ' && bytes[end] <= '~') {
                end++;
            }
            return end + 1 < bytes.length && bytes[end] == '\r' && bytes[end + 1] == '\n' ? end : -1;
        }

        private boolean readHeader(int end) {
            for (Header header : Header.ALL) {
                int from = at + header.start.length();
                if (from < end && lineStartsWith(header.start)) {
                    return seen.add(header)
                            && bytes[from] != ' '
                            && bytes[end - 1] != ' '
                            && readValue(header, from, end);
                }
            }
            return end - at > 2 && lineStartsWith("x-") && hasPlainName(end);
        }

        private boolean readValue(Header header, int from, int end) {
            switch (header) {
                case HOST -> {
                    String given = text(from, end);
                    host = given.equals(host) || HOST.matcher(given).matches() ? given : "";
                    return !host.isEmpty();
                }
                case CONTENT_LENGTH -> {
                    for (int digit = from; digit < end; digit++) {
                        if (bytes[digit] < '0' || bytes[digit] > '9' || end - from > 6) {
                            return false;
                        }
                        bodyBytes = 10 * bodyBytes + bytes[digit] - '0';
                    }
                }
                case CONNECTION -> {
                    return text(from, end).equalsIgnoreCase("keep-alive");
                }
                case AUTHORIZATION -> authorization = text(from, end);
                case DECIDED -> decided = text(from, end);
                case CONTENT_TYPE, ACCEPT, ACCEPT_ENCODING, USER_AGENT -> {}
            }
            return true;
        }

        private boolean hasPlainName(int end) {
            int past = at;
            while (past < end && (bytes[past] == '-' || Character.isLetterOrDigit(bytes[past]))) {
                past++;
            }
            return bytes[past] == ':';
        }

        private boolean lineStartsWith(String lowerCase) {
            for (int i = 0; i < lowerCase.length(); i++) {
                if (AsciiString.toLowerCase((char) bytes[at + i]) != lowerCase.charAt(i)) {
                    return false;
                }
            }
            return true;
        }

        private String text(int from, int end) {
            return new String(bytes, from, end - from, StandardCharsets.ISO_8859_1);
        }
    }
}
