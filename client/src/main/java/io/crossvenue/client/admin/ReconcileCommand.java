package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.FillDownload;
import io.crossvenue.client.TimeRange;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The end-of-day check. It runs here, on the desk's export, so that a day's records never sit in a trading process. */
@Command(
        name = "reconcile",
        description =
                "Compare the desk's fills with the venues' records. Exits 1 if they differ, or if a venue with fills has no record.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ReconcileCommand extends OperatorCommand {
    /** A fill younger than this may still be on its way to the desk. */
    private static final Duration IN_FLIGHT = Duration.ofSeconds(5);
    /** The export starts this much before the span, for fills that a record dates a little later than the desk does. */
    private static final Duration SKEW = Duration.ofHours(1);

    @Parameters(
            paramLabel = "VENUE=FILE",
            description =
                    "A venue's record, as JSON Lines, or as CSV if its name ends with .csv. Default: those in cluster.json.")
    Map<String, Path> given = Map.of();

    @Option(names = "--partial", description = "Check only the venues given, though others have fills too.")
    boolean partial;

    @Option(
            names = "--book",
            paramLabel = "TRADER",
            description =
                    "Book the listed fills that only a venue has to this trader, as adjustments. It needs a --from.")
    @Nullable
    String bookTo;

    @Mixin
    TimeRange range;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        Map<String, Path> records = records(api);
        Instant to = Objects.requireNonNullElse(range.to, Instant.now().minus(IN_FLIGHT));
        Instant from = range.from;
        if (bookTo != null) {
            requireEveryFillKnown(api, from, to);
        }
        Refusal.require(from == null || from.isBefore(to), "--from must be before --to");

        // The desk goes first: a venue records a fill before it reports it, so the records then have all that the desk
        // had.
        Instant exportedFrom = from == null ? null : from.minus(SKEW);
        Path export =
                FillDownload.ofSpan(api, admin("fills"), exportedFrom, null).rows();
        long exportedMicros = micros(exportedFrom);
        long fromMicros = micros(from);
        long toMicros = micros(to);
        LongPredicate inSpan = micros -> micros >= fromMicros && micros < toMicros;
        Set<String> unchecked = new TreeSet<>();
        StatedPositions stated = new StatedPositions();
        try (Reconciliation both = new Reconciliation()) {
            DeskRecord.read(export, fill -> {
                if (records.containsKey(fill.venue())) {
                    both.add(fill);
                } else if (inSpan.test(fill.atMicros())) {
                    unchecked.add(fill.venue());
                }
            });
            for (Map.Entry<String, Path> record : records.entrySet()) {
                VenueRecord.read(record.getKey(), record.getValue(), stated, line -> {
                    // An earlier correction of the same fill is not in the export, and would count as missing.
                    if (line.kind() == RecordedFill.Kind.FILL
                            || line.kind() == RecordedFill.Kind.ORDER
                            || line.atMicros() >= exportedMicros) {
                        both.add(line);
                    }
                });
            }
            Reconciliation.Result result = both.judge(inSpan);
            int booked = bookTo == null ? 0 : MissingFills.book(api, bookTo, both.missing());
            report(result, to, unchecked, booked, stated.compare(api));
        }
    }

    /**
     * A fill would look missing, and be booked twice, if its order has passed retention or its report is still to come. The routers
     * refuse a statement in the first case, and an export in the second.
     */
    private static void requireEveryFillKnown(ApiClient api, @Nullable Instant from, Instant to)
            throws IOException, InterruptedException {
        if (from == null) {
            throw new Refusal(Refusal.Kind.INVALID, "--book needs a --from that is within retentionDays");
        }
        FillDownload.ofSpan(api, admin("statement"), from, from.plusMillis(1));
        Refusal.require(to.isBefore(api.now()), "--book needs a --to that has passed");
        FillDownload.ofSpan(api, admin("fills"), to.minusMillis(1), to);
    }

    private Map<String, Path> records(ApiClient api) throws IOException, InterruptedException {
        Map<String, Path> records = new TreeMap<>(given);
        if (records.isEmpty()) {
            clusterFile()
                    .path("venues")
                    .forEach(venue -> records.put(
                            venue.path("name").asText(),
                            Path.of(venue.path("record").asText())));
        }
        Refusal.require(!records.isEmpty(), "give each venue's record, as in alder=alder.jsonl");
        List<String> known = api.get("/v1/venues").findValuesAsText("name");
        records.forEach((venue, file) -> {
            Refusal.require(
                    known.contains(venue), "unknown venue '" + venue + "'; the venues are " + String.join(", ", known));
            Refusal.require(Files.isRegularFile(file), file + " is not a file");
        });
        return records;
    }

    private void report(
            Reconciliation.Result result,
            Instant to,
            Set<String> unchecked,
            int booked,
            List<StatedPositions.Mismatch> positions) {
        ObjectNode report = ApiClient.JSON.valueToTree(result);
        report.put("booked", booked).set("positions", ApiClient.JSON.valueToTree(positions));
        unchecked.forEach(report.put("to", to.toString()).putArray("uncheckedVenues")::add);
        show(report, (out, found) -> {
            out.line(found, "Fills until {to}: {agreed} agree, {differing} differ.");
            if (result.withoutSide() > 0) {
                out.line(
                        found,
                        "Side and symbol were not checked for {withoutSide} of them: the records do not give those.");
            }
            if (!unchecked.isEmpty()) {
                out.line(
                        found,
                        "Not checked, for want of a record: {uncheckedVenues}."
                                + (partial ? "" : " Give those too, or add --partial."));
            }
            out.section("Differences", found.path("differences"), "venue child=childId execId atDesk atVenue");
            out.section("Positions that differ", found.path("positions"), "venue contract atDesk atVenue");
            if (bookTo != null) {
                out.line(
                        found,
                        "{booked} of the fills are booked as adjustments. They are in no order, so they will be listed again.");
            }
        });
        if (result.differing() > 0 || !positions.isEmpty() || (!unchecked.isEmpty() && !partial)) {
            failAfterwards();
        }
    }

    private static long micros(@Nullable Instant time) {
        return time == null ? 0 : Words.micros("a time", time.toString());
    }
}
