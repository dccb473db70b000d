package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Something that a scenario makes happen. */
public sealed interface ScenarioEvent {
    /** As a venue or a target: every one. */
    String ALL = "all";

    /** Counted from the end of the warm-up. */
    double atSec();

    /** Extra orders on one contract, from different traders unless it names one. What is absent is as under {@code orders}. */
    record Burst(
            double atSec,
            String contract,
            int orders,
            double withinMs,
            Sides side,
            @Nullable String trader,
            OrderFlow.@Nullable Size size,
            @Nullable Double iocShare,
            @Nullable List<BigDecimal> reach)
            implements ScenarioEvent {
        public Burst {
            Bounds.present("contract", contract);
            Bounds.within("orders", orders, 1, 1_000_000);
            Bounds.within("withinMs", withinMs, 0, 1e9);
            Bounds.present("side", side);
            Bounds.within("iocShare", iocShare, 0, 1);
            if (reach != null) {
                Bounds.range("reach", reach, -1, 1);
            }
        }
    }

    /** A new order rate, a new feed rate, or both. */
    record Rate(
            double atSec, @Nullable Double perSec, @Nullable Double updatesPerSec) implements ScenarioEvent {
        public Rate {
            Bounds.require(perSec != null || updatesPerSec != null, "perSec is missing");
            Bounds.within("perSec", perSec, 0, OrderFlow.PER_SEC_MAX);
            Bounds.within("updatesPerSec", updatesPerSec, 0, 1e8);
        }
    }

    /**
     * An event that venues play, and undo, themselves.
     *
     * @param venue a name, or {@link #ALL}
     */
    record AtVenues(double atSec, String venue, VenueEvent event) implements ScenarioEvent {}

    /**
     * A fault of routers.
     *
     * @param target {@code leader} or {@code follower} of the shard that holds C0, a router's number, a zone, or {@link #ALL};
     *     or else several routers' numbers
     * @param from the other end of the links that a cut takes, written like the target
     * @param forSec absent to last until the time is over
     * @param disk what a killed router finds when it restarts
     * @param reboot whether a killed router also loses its witness, as when its machine restarts
     * @param ms how far a skewed clock is moved, or what a slow link adds each way, or a slow disk to each sync
     * @param loss the share of packets that a slow link loses, each way
     */
    record AtRouters(
            double atSec,
            @JsonProperty("do") Fault fault,

            @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
            List<String> target,

            @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
            List<String> from,

            @Nullable Double forSec,
            Disk disk,
            boolean reboot,
            double ms,
            double loss)
            implements ScenarioEvent {
        public static final String LEADER = "leader";
        public static final String FOLLOWER = "follower";
        public static final String ZONE = "zone-";

        public AtRouters {
            checkRouters("target", target);
            if (fault == Fault.CUT) {
                checkRouters("from", from);
            } else {
                Bounds.require(from == null || from.isEmpty(), "from is only for cut");
                from = List.of();
            }
            Bounds.within("forSec", forSec, 0, 1e7);
            Bounds.require(disk == null || disk == Disk.KEPT || fault == Fault.KILL, "disk is only for kill");
            Bounds.require(!reboot || fault == Fault.KILL, "reboot is only for kill");
            boolean slows = fault == Fault.SLOW_LINKS || fault == Fault.SLOW_DISK;
            Bounds.require(
                    ms == 0 || slows || fault == Fault.CLOCK_SKEW, "ms is only for clockSkew, slowLinks and slowDisk");
            Bounds.within("ms", ms, slows ? 0 : -1e11, slows ? 10_000 : 1e11);
            Bounds.require(loss == 0 || fault == Fault.SLOW_LINKS, "loss is only for slowLinks");
            Bounds.within("loss", loss, 0, 1);
            Bounds.require(!slows || ms > 0 || loss > 0, "ms is missing");
            disk = Objects.requireNonNullElse(disk, Disk.KEPT);
        }

        /** The routers that the target means, out of so many. {@code holder} finds the leader, a follower or a zone's routers. */
        public List<Integer> routers(int count, Function<String, List<Integer>> holder) {
            return meant(target, count, holder);
        }

        /** The same for {@code from}. Empty unless this is a cut. */
        public List<Integer> farEnds(int count, Function<String, List<Integer>> holder) {
            return from.isEmpty() ? List.of() : meant(from, count, holder);
        }

        private static List<Integer> meant(List<String> words, int count, Function<String, List<Integer>> holder) {
            return switch (words.get(0)) {
                case ALL -> IntStream.range(0, count).boxed().toList();
                case LEADER, FOLLOWER -> holder.apply(words.get(0));
                default ->
                    words.get(0).startsWith(ZONE)
                            ? holder.apply(words.get(0))
                            : words.stream().map(Integer::valueOf).distinct().toList();
            };
        }

        private static void checkRouters(String key, List<String> words) {
            Bounds.present(key, words);
            String allowed = words.size() == 1 ? "leader|follower|all|(zone-)?[0-9]{1,4}" : "[0-9]{1,4}";
            Bounds.require(
                    !words.isEmpty() && words.stream().allMatch(each -> each != null && each.matches(allowed)),
                    key + " must be leader, follower, all, a router's number or a list of numbers, not "
                            + (words.size() == 1 ? words.get(0) : words));
        }
    }

    /**
     * An operator's change to the placement. It has one of the four.
     *
     * @param add spare routers, by number
     */
    record Place(
            double atSec,
            List<Integer> add,
            @Nullable Move move,
            @Nullable Integer retire,
            @Nullable Integer replicas) implements ScenarioEvent {
        /** One shard's replica, from one router to another. */
        public record Move(int shard, int from, int to) {}

        public Place {
            add = Objects.requireNonNullElse(add, List.of());
            Bounds.require(
                    Stream.of(add.isEmpty() ? null : add, move, retire, replicas)
                                    .filter(Objects::nonNull)
                                    .count()
                            == 1,
                    "add, move, retire or replicas is needed, and only one of them");
        }
    }

    /**
     * An operator adds a shard, and lists new contracts on it. They are numbered on from the last, and the load trades them once
     * they are listed.
     *
     * @param contracts how many
     * @param share of the steady orders that go to them from then on
     */
    record AddShard(
            double atSec,
            @Nullable Integer contracts,
            @Nullable Double share) implements ScenarioEvent {
        public AddShard {
            Bounds.within("contracts", contracts, 1, 100_000);
            Bounds.within("share", share, 0, 1);
        }
    }

    /** Which way a burst trades. */
    enum Sides {
        @JsonProperty("buy")
        BUY,
        @JsonProperty("sell")
        SELL,
        @JsonProperty("both")
        BOTH;

        double buyShare() {
            return switch (this) {
                case BUY -> 1;
                case SELL -> 0;
                case BOTH -> 0.5;
            };
        }
    }

    /** What can be done to a router. */
    enum Fault {
        @JsonProperty("kill")
        KILL,
        @JsonProperty("stop")
        STOP,
        @JsonProperty("cut")
        CUT,
        @JsonProperty("pause")
        PAUSE,
        @JsonProperty("isolate")
        ISOLATE,
        @JsonProperty("venueIsolate")
        VENUE_ISOLATE,
        @JsonProperty("clockSkew")
        CLOCK_SKEW,
        @JsonProperty("slowLinks")
        SLOW_LINKS,
        @JsonProperty("slowDisk")
        SLOW_DISK
    }

    /** A killed router's data folder. {@code OLD} is the folder as it was when the warm-up ended. */
    enum Disk {
        @JsonProperty("kept")
        KEPT,
        @JsonProperty("empty")
        EMPTY,
        @JsonProperty("old")
        OLD
    }
}
