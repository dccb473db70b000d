package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.FillDownload;
import io.crossvenue.client.Printer;
import io.crossvenue.client.Refused;
import io.crossvenue.client.TimeRange;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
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
            description = "Book the fills of children that the cluster has lost to this trader, as adjustments.")
    @Nullable
    String bookTo;

    @Option(names = "--account", description = "With --book and a broker: the account that gets them all.")
    @Nullable
    String account;

    @Mixin
    TimeRange range;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        Refusal.require(account == null || bookTo != null, "--account needs --book");
        Map<String, Path> records = records(api);
        Instant to = range.to == null ? api.now().minus(IN_FLIGHT) : range.to;
        Instant from = range.from;
        Refusal.require(from == null || from.isBefore(to), "--from must be before --to");

        // The desk goes first: a venue records a fill before it reports it, so the records then have all that the desk
        // had.
        Instant exportedFrom = from == null ? null : from.minus(SKEW);
        Path export;
        try {
            export = export(api, exportedFrom);
        } catch (IllegalArgumentException | Refused notWhole) {
            // The span itself may be whole, though orders from the hour before it are no longer kept.
            exportedFrom = from;
            export = export(api, from);
        }
        long exportedMicros = micros(exportedFrom);
        long fromMicros = micros(from);
        long toMicros = micros(to);
        LongPredicate inSpan = micros -> micros >= fromMicros && micros < toMicros;
        Set<String> unchecked = new TreeSet<>();
        StatedPositions stated = new StatedPositions(export);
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
                    if (!line.isCorrection() || line.atMicros() >= exportedMicros) {
                        both.add(line);
                    }
                });
            }
            MissingFills missing = new MissingFills(api, bookTo != null);
            // No fill that is on its way has so late a date, but one in local time may.
            long futureMicros = range.to == null ? micros(api.now()) + FillPair.APART_MICROS_MAX : Long.MAX_VALUE;
            Reconciliation.Result result = both.judge(inSpan.or(micros -> micros > futureMicros), missing);
            ObjectNode report = ApiClient.JSON.valueToTree(result);
            unchecked.forEach(report.put("to", to.toString()).putArray("uncheckedVenues")::add);
            tell(out -> printFills(out, report));
            try {
                if (bookTo != null) {
                    missing.seekProof(stated);
                    book(bookTo, missing, report);
                }
                report.set("positions", ApiClient.JSON.valueToTree(stated.compare(api)));
            } finally {
                show(report.put("booked", missing.booked()), this::printRest);
            }
            if (result.differing() > 0 || !report.path("positions").isEmpty() || (!unchecked.isEmpty() && !partial)) {
                failAfterwards();
            }
        }
    }

    private static Path export(ApiClient api, @Nullable Instant from) throws IOException, InterruptedException {
        return FillDownload.ofSpan(api, admin("fills"), from, null, "").rows();
    }

    private void book(String trader, MissingFills missing, ObjectNode report) throws IOException, InterruptedException {
        report.set("distrustedRecords", ApiClient.JSON.valueToTree(missing.distrusted()));
        report.set("notBooked", ApiClient.JSON.valueToTree(missing.left()));
        tell(out -> {
            out.section("Nothing is booked from these records", report.path("distrustedRecords"), "venue why");
            out.section("Not booked", report.path("notBooked"), "venue child=childId execId why adjustmentId");
        });
        missing.book(trader, account);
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

    /** People see each part of the report as soon as it is known. Programs get one object at the end. */
    private void tell(Consumer<Printer> part) {
        if (!json) {
            show(body(), (out, none) -> part.accept(out));
            out().flush();
        }
    }

    private void printFills(Printer out, JsonNode report) {
        out.line(report, "Fills until {to}: {agreed} agree, {differing} differ.");
        if (report.path("withoutSide").asLong() > 0) {
            out.line(
                    report,
                    "Side and symbol were not checked for {withoutSide} of them: the records do not give those.");
        }
        if (!report.path("uncheckedVenues").isEmpty()) {
            out.line(
                    report,
                    "Not checked, for want of a record: {uncheckedVenues}."
                            + (partial ? "" : " Give those too, or add --partial."));
        }
        out.section("Differences", report.path("differences"), "venue child=childId execId atDesk atVenue");
    }

    private void printRest(Printer out, JsonNode report) {
        if (bookTo != null || report.path("booked").asInt() > 0) {
            out.line(report, "{booked} of the fills that no order has are booked as adjustments.");
        }
        out.section("Positions that differ", report.path("positions"), "venue contract atDesk atVenue");
    }

    private static long micros(@Nullable Instant time) {
        return time == null ? 0 : Words.micros("a time", time.toString());
    }
}
