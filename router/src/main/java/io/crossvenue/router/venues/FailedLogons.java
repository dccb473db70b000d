package io.crossvenue.router.venues;

import io.crossvenue.core.Time;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A run of logons that a venue has not taken, which raises an alert with the venue's reason. If it serves another shard
 * meanwhile, the account has probably run out of sessions, and the venue is then dialled only every few seconds.
 */
public final class FailedLogons {
    /** Longer than a failover, or a venue's wait for an old leader's connection to time out. */
    private static final long JUDGED_AFTER_NS = 5_000 * Time.MILLIS;

    private static final long WAIT_NS = 4_000 * Time.MILLIS;

    /** By then, a lack of sessions has had its own alert. */
    private static final long TOLD_AFTER_NS = 10_000 * Time.MILLIS;

    /** A venue that was down may come back and refuse the password, which is news. */
    private static final int REASONS_TOLD_MAX = 3;

    private final Time time;
    private final OtherShards others;
    private final Consumer<String> alert;
    private @Nullable Run run;

    /** The desk's other shards, at one venue. */
    public interface OtherShards {
        OtherShards UNKNOWN = task -> {};

        /** Runs the task, on this shard's thread, for each one that is logged on. */
        void ifLoggedOn(Runnable task);
    }

    private static final class Run {
        final Set<String> reasonsTold = new HashSet<>();
        long beganNs;
        long askAtNs;
        long othersSeenNs;
        boolean othersSeen;
        boolean alerted;
    }

    /** The alert's text follows the venue's name. */
    FailedLogons(Time time, OtherShards others, Consumer<String> alert) {
        this.time = time;
        this.others = others;
        this.alert = alert;
    }

    /** Returns the least time to wait before the next logon. One that began before the others were seen proves nothing. */
    long add(String why, long dialledNs) {
        if (run == null) {
            run = new Run();
            run.beganNs = time.nowNs();
            run.askAtNs = time.nowNs() + JUDGED_AFTER_NS;
        }
        Run now = run;
        boolean turnedAway = now.othersSeen && dialledNs - now.othersSeenNs >= 0;
        now.othersSeen &= !turnedAway;
        if (turnedAway || time.nowNs() - now.askAtNs >= 0) {
            now.askAtNs = time.nowNs() + WAIT_NS;
            others.ifLoggedOn(() -> {
                now.othersSeen = true;
                now.othersSeenNs = time.nowNs();
            });
        }
        if (turnedAway && !now.alerted) {
            now.alerted = true;
            now.reasonsTold.add(why);
            alert.accept("serves other shards but takes no logon of this one (" + why
                    + "), so its orders cannot trade there. Each shard needs a session: ask the venue for more");
        } else if (time.nowNs() - now.beganNs >= TOLD_AFTER_NS
                && now.reasonsTold.size() < REASONS_TOLD_MAX
                && now.reasonsTold.add(why)) {
            alert.accept(
                    "takes no logon of this shard (" + why
                            + "), so its orders cannot trade there. If the venue is up, check its address and the desk's password");
        }
        return turnedAway ? WAIT_NS : 0;
    }

    void end() {
        run = null;
    }
}
