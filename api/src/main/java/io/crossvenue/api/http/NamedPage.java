package io.crossvenue.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.Words;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A page of one of the desk's tables. Its cursor is the key of its last row, so rows that come and go between two pages
 * make none of the others repeat or go missing.
 *
 * @param nextCursor null after the last page
 */
record NamedPage<T>(List<T> rows, @Nullable String nextCursor) {
    /** @param sorted in the order of their keys */
    static <T> NamedPage<T> of(Stream<T> sorted, Function<T, String> key, String cursor, int limit) {
        String after = keyIn(cursor);
        List<T> rows = sorted.filter(row -> key.apply(row).compareTo(after) > 0)
                .limit(limit + 1L)
                .toList();
        return rows.size() <= limit
                ? new NamedPage<>(rows, null)
                : new NamedPage<>(
                        rows.subList(0, limit),
                        HexFormat.of().formatHex(key.apply(rows.get(limit - 1)).getBytes(UTF_8)));
    }

    void write(JsonOut out, String name, JsonOut.Shape<T> shape) {
        out.list(name, rows, shape).text("nextCursor", nextCursor);
    }

    /** A name can hold a plus sign, which a query would turn into a space, so a cursor is in hexadecimal. */
    static String keyIn(String cursor) {
        try {
            return new String(HexFormat.of().parseHex(cursor), UTF_8);
        } catch (IllegalArgumentException e) {
            throw Words.invalid("cursor is not one that this cluster gave out");
        }
    }
}
