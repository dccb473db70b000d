package io.crossvenue.labcli;

import io.crossvenue.lab.sim.Campaign;
import io.crossvenue.lab.sim.SimResult;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Shows a campaign's progress, and each failure as it comes. */
final class CampaignLog implements Campaign.Listener {
    private static final long PROGRESS_EVERY_NS = TimeUnit.SECONDS.toNanos(5);

    private final PrintWriter out;
    private final PrintWriter progress;
    private final long seeds;
    private final LongFunction<String> replayCommand;
    private final long startNs = System.nanoTime();
    private long shownNs = startNs;
    private long done;
    private long failed;
    private long orders;
    private long children;
    private long fingerprint;

    CampaignLog(PrintWriter out, PrintWriter progress, long seeds, LongFunction<String> replayCommand) {
        this.out = out;
        this.progress = progress;
        this.seeds = seeds;
        this.replayCommand = replayCommand;
    }

    @Override
    public void finished(long seed, SimResult verdict) {
        done++;
        fingerprint += verdict.fingerprint();
        orders += verdict.report().counts().getOrDefault("submitted", 0L);
        children += verdict.report().counts().getOrDefault("children", 0L);
        if (!verdict.clean()) {
            failed++;
            out.println("Seed " + seed + " FAILED. Replay: " + replayCommand.apply(seed));
            verdict.report()
                    .violations()
                    .forEach(violation -> out.println("  " + violation.kind() + " (" + violation.count() + "): "
                            + violation.examples().get(0)));
        }
        if (System.nanoTime() - shownNs > PROGRESS_EVERY_NS) {
            shownNs = System.nanoTime();
            progress.printf(Locale.ROOT, "%,d of %,d seeds, %,d failed%n", done, seeds, failed);
        }
    }

    /** Returns whether every seed passed. */
    boolean summarise() {
        out.println("Fingerprint " + Long.toHexString(fingerprint));
        out.printf(
                Locale.ROOT,
                "%,d of %,d seeds passed in %,.0f s, with %,d orders and %,d children audited.%n",
                done - failed,
                seeds,
                (double) (System.nanoTime() - startNs) / 1e9,
                orders,
                children);
        return done - failed == seeds;
    }
}
