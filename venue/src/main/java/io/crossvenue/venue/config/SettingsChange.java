package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The settings that can change while a venue runs. Absent ones stay as they are. {@code cash} sets the balance, once. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SettingsChange(
        @Nullable Latency latencyMs,
        @Nullable Double feedLagMs,
        @Nullable Double statusLagMs,
        @Nullable Double messagesPerSec,
        @Nullable Fee fee,
        @Nullable Double reportLagMs,

        @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable
        BigDecimal cash,

        @Nullable String password,
        @Nullable Integer sessions) {
    public SettingsChange {
        Checks.millis("feedLagMs", feedLagMs);
        Checks.millis("statusLagMs", statusLagMs);
        Checks.millis("reportLagMs", reportLagMs);
        Checks.cash(cash);
        Checks.password(password);
        Checks.within("sessions", sessions, 1, 1000);
        Checks.within("messagesPerSec", messagesPerSec, 0, 1e9);
    }

    public static SettingsChange ofStatusLag(double millis) {
        return new SettingsChange(null, null, millis, null, null, null, null, null, null);
    }

    public static SettingsChange ofCash(BigDecimal dollars) {
        return new SettingsChange(null, null, null, null, null, null, dollars, null, null);
    }

    public static SettingsChange ofPassword(String password) {
        return new SettingsChange(null, null, null, null, null, null, null, password, null);
    }

    /** It limits later order logons, and ends no session. */
    public static SettingsChange ofSessions(int most) {
        return new SettingsChange(null, null, null, null, null, null, null, null, most);
    }
}
