package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.regex.Pattern;

/** Reads a time as users write it, in a request or in a sheet. */
public final class Times {
    private static final Pattern SPACE_FOR_T = Pattern.compile("(?<=^.{10}) ");
    private static final Pattern OFFSET_WITHOUT_COLON = Pattern.compile("(?<=[+-]\\d\\d)(?=\\d\\d$)");

    private Times() {}

    /**
     * Reads RFC 3339, to microseconds since the epoch. The result is above 0, which stands for no time.
     *
     * @param quoted the time as a refusal should show it
     */
    public static long micros(String field, String time, String quoted) {
        OffsetDateTime parsed;
        try {
            parsed = OffsetDateTime.parse(standard(time));
        } catch (DateTimeException e) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    field + " must be an RFC 3339 time, such as 2030-01-31T16:00:00Z, not " + quoted);
        }
        Refusal.require(parsed.toEpochSecond() > 0, field + " is too far in the past");
        Refusal.require(parsed.getYear() < 9999, field + " is too far in the future");
        return parsed.toEpochSecond() * 1_000_000 + parsed.getNano() / 1_000;
    }

    /** Databases and scripts write a space for the T, and an offset without its colon. Programs seldom do either. */
    private static String standard(String time) {
        return time.endsWith("Z") && time.indexOf(' ') < 0
                ? time
                : OFFSET_WITHOUT_COLON
                        .matcher(SPACE_FOR_T.matcher(time).replaceFirst("T"))
                        .replaceFirst(":");
    }
}
