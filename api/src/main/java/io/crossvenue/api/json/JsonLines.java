package io.crossvenue.api.json;

import java.nio.ByteBuffer;

/** JSON objects, one on each line, in an array that is used again. */
public final class JsonLines {
    private final JsonBytes json = new JsonBytes();
    private final JsonOut out = new JsonOut(json);

    public <T> void add(T value, JsonOut.Shape<T> shape) {
        out.braced(value, shape);
        json.mark('\n');
    }

    /** Valid until the next change. */
    public ByteBuffer bytes() {
        return json.view();
    }

    public void clear() {
        json.dropFrom(0);
    }
}
