package io.crossvenue.router.venues;

import java.util.regex.Pattern;

/** What a venue's words say of why it took no logon. Protocols have no codes for this. A later one outweighs an earlier. */
public enum LogonRefusal {
    UNEXPLAINED,
    TOO_MANY_SESSIONS,
    CREDENTIALS;

    private static final Pattern OF_CREDENTIALS =
            Pattern.compile("(?i)password|credential|authenticat|unauthori|signature|\\b40[13]\\b");
    private static final Pattern OF_SESSIONS =
            Pattern.compile("(?i)(?=.*(session|connection))(?=.*(too many|already has|max|limit))");

    public static LogonRefusal of(String why) {
        if (OF_CREDENTIALS.matcher(why).find()) {
            return CREDENTIALS;
        }
        return OF_SESSIONS.matcher(why).lookingAt() ? TOO_MANY_SESSIONS : UNEXPLAINED;
    }
}
