package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compares fills with their orders' expiry. A child outlives that time while no leader reaches its venue, so a late fill is
 * a violation only if the same shard went on sending new orders to that venue, and had not asked it to cancel the child.
 * No cancel can stop an immediate child that is held up on its way, so there a query that overtook it counts instead.
 * On a venue that takes expiries, a resting child has no excuse at all.
 */
final class ExpiryCheck {
    private static final long SECOND_MICROS = 1_000_000;

    /** A new leader needs a moment to learn what became of its children. */
    private static final int SECONDS_SERVED_MIN = 3;

    /** A router takes a venue's clock to agree with its own if they are this close. */
    private static final long CLOCKS_AGREE_MICROS = 100_000;

    private final long slackMicros;
    private final boolean exact;
    private final Set<String> takeExpiries = new HashSet<>();
    private final List<LateFill> lateAtRest = new ArrayList<>();
    private final Map<Route, NavigableSet<Long>> secondsServed = new HashMap<>();
    private final List<LateFill> late = new ArrayList<>();

    /** A record that names no shard has each contract stand for one. */
    private record Route(String shard, String venue) {
        static Route of(Line submit, Child child) {
            return new Route(submit.shard.isEmpty() ? submit.contract : submit.shard, child.order.venue);
        }
    }

    private record LateFill(Route route, String child, long expireAt, long t, long overtakenAt) {
        void condemn(Violations violations) {
            violations.add(
                    "fill-after-expiry", child + " filled " + (t - expireAt) / 1_000 + " ms after its order's expiry");
        }
    }

    ExpiryCheck(Audit.Options options) {
        slackMicros = options.clockSlackMicros();
        exact = !options.majorityClockSlow();
    }

    void add(Parent parent) {
        Line submit = parent.submit;
        if (submit == null) {
            return;
        }
        for (Child child : parent.children) {
            // Only a fresh order shows a leader at work. A child that was long on its way does not.
            if (child.order.t - submit.t < SECOND_MICROS) {
                secondsServed
                        .computeIfAbsent(Route.of(submit, child), first -> new TreeSet<>())
                        .add(child.order.t / SECOND_MICROS);
            }
            if (exact && child.order.expireAt != 0) {
                takeExpiries.add(child.order.venue);
            }
            if (submit.expireAt != 0) {
                noteFillAtRest(submit, child);
                long cancelledAt = firstRequestAt(parent, child, Line.Kind.CANCEL);
                child.fills.stream()
                        .mapToLong(fill -> fill.t)
                        .filter(t -> t > submit.expireAt + slackMicros && t < cancelledAt)
                        .max()
                        .ifPresent(t -> late.add(new LateFill(
                                Route.of(submit, child),
                                child.toString(),
                                submit.expireAt,
                                t,
                                overtakenAt(parent, child, submit.expireAt))));
            }
        }
    }

    /** An expiry in whole seconds may have been rounded up. What a child takes on arrival is judged as anywhere else. */
    private void noteFillAtRest(Line submit, Child child) {
        boolean rounded = child.order.expireAt != 0 && child.order.expireAt % SECOND_MICROS == 0;
        long latest = submit.expireAt + slackMicros + CLOCKS_AGREE_MICROS + (rounded ? SECOND_MICROS : 0);
        child.fills.stream()
                .mapToLong(fill -> fill.t)
                .filter(t -> child.restedAt != Line.NEVER && t > Math.max(child.restedAt, latest))
                .max()
                .ifPresent(t -> lateAtRest.add(
                        new LateFill(Route.of(submit, child), child.toString(), submit.expireAt, t, Long.MAX_VALUE)));
    }

    /** Call it once every order has been added. */
    void check(Violations violations) {
        lateAtRest.stream()
                .filter(fill -> takeExpiries.contains(fill.route.venue))
                .forEach(fill -> fill.condemn(violations));
        for (LateFill fill : late) {
            long expiredSecond = (fill.expireAt + slackMicros) / SECOND_MICROS;
            long untilSecond = Math.max(expiredSecond, Math.min(fill.t, fill.overtakenAt) / SECOND_MICROS);
            int served = secondsServed
                    .getOrDefault(fill.route, new TreeSet<>())
                    .subSet(expiredSecond, false, untilSecond, false)
                    .size();
            if (served >= SECONDS_SERVED_MIN) {
                fill.condemn(violations);
            }
        }
    }

    /** When the venue was first asked about an immediate child that had left before the expiry, and that it had yet to read. */
    private long overtakenAt(Parent parent, Child child, long expireAt) {
        boolean leftInTime = child.order.began != Line.NEVER && child.order.began <= expireAt + slackMicros;
        long askedAt = firstRequestAt(parent, child, Line.Kind.QUERY);
        return child.order.ioc && leftInTime && askedAt < child.order.t ? askedAt : Long.MAX_VALUE;
    }

    private static long firstRequestAt(Parent parent, Child child, Line.Kind kind) {
        return parent.requests.stream()
                .filter(request -> request.kind == kind && request.id.equals(child.order.id))
                .mapToLong(request -> request.t)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
