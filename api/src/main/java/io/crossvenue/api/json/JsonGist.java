package io.crossvenue.api.json;

import io.vertx.core.buffer.Buffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Cuts an object that {@link JsonOut} has written down to a few of its fields. It is no parser of others' JSON. */
public final class JsonGist {
    /** An order has nothing that is kept after its version, and the rest of it can be long. */
    private static final String LAST_READ = "createdAt";

    private final byte[] json;
    private final List<String> names;
    /** What is kept moves to the front of the array, and ends here. */
    private int kept;

    private int at;

    private JsonGist(byte[] json, List<String> names) {
        this.json = json;
        this.names = names;
    }

    /** Keeps the fields with these names, at any depth, as long as those around them are kept too. */
    public static String of(Buffer rendered, List<String> names) {
        JsonGist gist = new JsonGist(rendered.getBytes(), names);
        gist.copyValue(true);
        return new String(gist.json, 0, gist.kept, StandardCharsets.UTF_8);
    }

    private void copyValue(boolean outermost) {
        if (at < json.length && json[at] == '{') {
            copyObject(outermost);
        } else if (at < json.length && json[at] == '[') {
            do {
                json[kept++] = json[at++];
                copyValue(false);
            } while (json[at] == ',');
            json[kept++] = json[at++];
        } else {
            int from = at;
            skipValue();
            keep(from);
        }
    }

    private void copyObject(boolean outermost) {
        json[kept++] = json[at++];
        int empty = kept;
        while (json[at] != '}') {
            at += json[at] == ',' ? 1 : 0;
            int from = at;
            skipText();
            int length = at++ - from - 2;
            if (outermost && spells(LAST_READ, from + 1, length)) {
                break;
            } else if (spellsAName(from + 1, length)) {
                if (kept > empty) {
                    json[kept++] = ',';
                }
                keep(from);
                copyValue(false);
            } else {
                skipValue();
            }
        }
        json[kept++] = '}';
        at++;
    }

    private boolean spellsAName(int from, int length) {
        for (int i = 0; i < names.size(); i++) {
            if (spells(names.get(i), from, length)) {
                return true;
            }
        }
        return false;
    }

    private boolean spells(String name, int from, int length) {
        boolean same = name.length() == length;
        for (int i = 0; same && i < length; i++) {
            same = json[from + i] == name.charAt(i);
        }
        return same;
    }

    private void keep(int from) {
        System.arraycopy(json, from, json, kept, at - from);
        kept += at - from;
    }

    private void skipValue() {
        for (int depth = 0; at < json.length; ) {
            byte next = json[at];
            if (next == '"') {
                skipText();
            } else if (depth == 0 && (next == ',' || next == '}' || next == ']')) {
                return;
            } else {
                depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
                at++;
            }
        }
    }

    private void skipText() {
        do {
            at += json[at] == '\\' ? 2 : 1;
        } while (json[at] != '"');
        at++;
    }
}
