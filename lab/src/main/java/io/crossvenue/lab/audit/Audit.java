package io.crossvenue.lab.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks a run's folder against the promises, from the client's and the venues' records alone. Lines are first grouped
 * by the client's key, to pair submits with order ids, and then by order id, to judge one order at a time.
 */
public final class Audit {
    public static final String CLIENT_RECORD = "client.jsonl";
    public static final String VENUE_RECORDS = "venues";

    /** Only the simulator writes it. */
    public static final String FAULT_RECORD = "faults.jsonl";

    /** The routers' answers about positions at the end of the run. Without it, positions are not checked. */
    public static final String POSITION_RECORD = "positions.jsonl";

    private Audit() {}

    public static Report of(Path folder) {
        return of(folder, Options.STRICT);
    }

    public static Report of(Path folder, Options options) {
        return of(folder, options, new Violations());
    }

    /** Adds to what was found in other ways. */
    public static Report of(Path folder, Options options, Violations found) {
        return of(folder, options, found, bytesPerPile());
    }

    public static Report traced(Path folder, Options options, OrderTrace.Listener listener) {
        return of(folder, options, new Violations(), bytesPerPile(), listener);
    }

    static Report of(Path folder, Options options, Violations found, long bytesPerPile) {
        return of(folder, options, found, bytesPerPile, OrderTrace.Listener.NONE);
    }

    /** A line takes up to about three times its length in memory. */
    private static long bytesPerPile() {
        return Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 10);
    }

    private static Report of(
            Path folder, Options options, Violations found, long bytesPerPile, OrderTrace.Listener listener) {
        Path client = folder.resolve(CLIENT_RECORD);
        if (!Files.isRegularFile(client) || !Files.isDirectory(folder.resolve(VENUE_RECORDS))) {
            throw new IllegalArgumentException(
                    folder + " is not a run's folder: it needs " + CLIENT_RECORD + " and " + VENUE_RECORDS + "/");
        }
        try (Stream<Path> files = Files.list(folder.resolve(VENUE_RECORDS))) {
            List<Path> venues = files.filter(file -> file.toString().endsWith(".jsonl"))
                    .sorted()
                    .toList();
            long bytes = Files.size(client);
            for (Path venue : venues) {
                bytes += Files.size(venue);
            }
            int piles = (int) (bytes / bytesPerPile) + 1;
            try (LinePartitions byKey = new LinePartitions(piles, folder, line -> line.key);
                    LinePartitions byOrder = new LinePartitions(piles, folder, Line::orderId);
                    LinePartitions byContract = new LinePartitions(piles, folder, line -> line.contract)) {
                return judge(client, venues, options, found, listener, byKey, byOrder, byContract);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Report judge(
            Path client,
            List<Path> venues,
            Options options,
            Violations violations,
            OrderTrace.Listener listener,
            LinePartitions byKey,
            LinePartitions byOrder,
            LinePartitions byContract)
            throws IOException {
        RunFacts run = new RunFacts();
        PriceCheck prices = new PriceCheck(run, violations);
        PositionCheck positions = new PositionCheck(run, violations);
        Records records = new Records(byKey, byOrder, run, positions, violations);
        records.readPositions(client.resolveSibling(POSITION_RECORD));
        records.readFaults(client.resolveSibling(FAULT_RECORD));
        records.readClient(client);
        for (Path venue : venues) {
            records.readVenue(venue);
        }
        if (run.lines(Line.Kind.ACK) == 0 || run.lines(Line.Kind.FILL) == 0) {
            violations.add("vacuous", "a run with no acknowledged order or no fill shows nothing");
        }

        listener.timed(run.timedFrom(), run.timedUntil());
        Figures figures = new Figures(run, listener);
        Orphans orphans = new Orphans(run, options, violations);
        byKey.drain(new Submits(byOrder, figures, orphans, violations)::join);

        Promises promises = new Promises(run, options, violations);
        ExpiryCheck expiry = new ExpiryCheck(run, options, violations);
        ClosingCheck closes = new ClosingCheck(run, violations);
        ReleaseCheck releases = new ReleaseCheck(run, options, violations);
        AccountCheck accounts = new AccountCheck(run, violations);
        EndCheck ends = new EndCheck(run, options, violations);
        byOrder.drain(lines -> {
            Parent parent = new Parent(lines, violations);
            promises.check(parent);
            releases.check(parent);
            run.outages.add(parent);
            expiry.add(parent);
            ends.add(parent);
            prices.add(parent);
            positions.add(parent);
            closes.add(parent);
            accounts.add(parent);
            Crossings.file(parent, run, options.clockSlackMicros(), byContract);
            figures.add(parent, ends.isHeld(parent));
            if (parent.submit == null && !(parent.children.isEmpty() && parent.reports.isEmpty())) {
                orphans.add(parent);
            }
        });
        expiry.check();
        ends.check();
        prices.check();
        positions.check();
        closes.check();
        byContract.drain(steps -> Crossings.check(steps, violations));
        return figures.report(violations.list());
    }

    /**
     * What to let pass.
     *
     * @param allowPaused orders left paused, whatever the reason
     * @param clockSlackMicros how far the client's clock may be from the venues'
     */
    public record Options(boolean allowPaused, long clockSlackMicros) {
        public static final Options STRICT = new Options(false, 0);
    }
}
