package io.crossvenue.api.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the usual body of an order as Jackson would, with far less work: one object of plain ASCII strings, small whole numbers
 * and flags. Anything else is left to Jackson, which also words every error.
 */
final class FlatJson {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final int BYTES_MAX = 1 << 10;
    private static final int DIGITS_MAX = 9;

    private final String text;
    private int at;

    private FlatJson(byte[] body) {
        text = new String(body, StandardCharsets.ISO_8859_1);
    }

    /** Null unless the body is such an object, with each field known and given once. */
    static @Nullable JsonNode read(byte[] body, List<String> known) {
        return body.length <= BYTES_MAX ? new FlatJson(body).object(known) : null;
    }

    private @Nullable JsonNode object(List<String> known) {
        if (!passes('{')) {
            return null;
        }
        ObjectNode object = NODES.objectNode();
        do {
            String name = passes('"') ? name(known) : null;
            JsonNode value = name != null && passes(':') ? value() : null;
            if (value == null || object.replace(name, value) != null) {
                return null;
            }
        } while (passes(','));
        return passes('}') && at == text.length() ? object : null;
    }

    private @Nullable String name(List<String> known) {
        int length = text.indexOf('"', at) - at;
        for (int i = 0; i < known.size(); i++) {
            String name = known.get(i);
            if (name.length() == length && text.startsWith(name, at)) {
                at += length + 1;
                return name;
            }
        }
        return null;
    }

    private @Nullable JsonNode value() {
        boolean quoted = passes('"');
        int from = at;
        if (quoted) {
            while (next() >= ' ' && next() <= '~' && next() != '"' && next() != '\\') {
                at++;
            }
            return next() == '"' ? NODES.textNode(text.substring(from, at++)) : null;
        } else if (next() >= '1' && next() <= '9') {
            int number = 0;
            for (; next() >= '0' && next() <= '9' && at - from < DIGITS_MAX; at++) {
                number = 10 * number + next() - '0';
            }
            return NODES.numberNode(number);
        }
        boolean flag = next() == 't';
        at += Boolean.toString(flag).length();
        return text.startsWith(Boolean.toString(flag), from) ? NODES.booleanNode(flag) : null;
    }

    /** Passes any spaces, and then this mark if it is next. */
    private boolean passes(char mark) {
        while (next() == ' ') {
            at++;
        }
        boolean found = next() == mark;
        at += found ? 1 : 0;
        return found;
    }

    private char next() {
        return at < text.length() ? text.charAt(at) : 0;
    }
}
