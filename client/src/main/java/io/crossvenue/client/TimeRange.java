package io.crossvenue.client;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** A stretch of time in which fills happened, or orders entered. */
public final class TimeRange {
    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = Moment.class,
            description = "A date (midnight UTC) or an RFC 3339 time. Default: as far back as orders are kept.")
    public @Nullable Instant from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            converter = Moment.class,
            description = "The end, which is not included. Default: now.")
    public @Nullable Instant to;

    /** As parameters of a URL. */
    public String query() {
        return "from=" + Objects.toString(from, "") + "&to=" + Objects.toString(to, "");
    }

    static final class Moment implements CommandLine.ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return OffsetDateTime.parse(text.contains("T") ? text : text + "T00:00:00Z")
                        .toInstant();
            } catch (DateTimeException e) {
                throw new CommandLine.TypeConversionException(
                        "'" + text + "' is not like 2030-01-31 or 2030-01-31T16:00:00Z");
            }
        }
    }
}
