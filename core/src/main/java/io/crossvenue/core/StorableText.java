package io.crossvenue.core;

import java.util.regex.Pattern;

/** For text from a venue or its adapter, which cannot be refused as a caller's can. */
public final class StorableText {
    private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

    private StorableText() {}

    /** Half of a surrogate pair has no encoding, so it is spelt out. Ids that differ then still do. */
    public static String of(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (Character.isSurrogate(text.charAt(at))) {
                return HALF_A_PAIR
                        .matcher(text)
                        .replaceAll(half -> "U+%X".formatted((int) half.group().charAt(0)));
            }
        }
        return text;
    }
}
