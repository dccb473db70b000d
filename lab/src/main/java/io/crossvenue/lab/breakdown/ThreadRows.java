package io.crossvenue.lab.breakdown;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A column's cells about the routers' threads: how the mean thread of each job spent its time. */
final class ThreadRows {
    private static final String SHARD = "shard-";

    private final Map<String, Predicate<ThreadSecond>> jobs = new LinkedHashMap<>();

    ThreadRows(String hotShard, LeaderHistory leaders) {
        Predicate<ThreadSecond> hot = named(SHARD + hotShard);
        Predicate<ThreadSecond> leadsHot = second -> leaders.leads(second.router(), hotShard, second.middle());
        jobs.put("hot leader", hot.and(leadsHot));
        jobs.put("its wire thread", named("wire-" + hotShard).and(leadsHot));
        jobs.put("its followers", hot.and(leadsHot.negate()));
        jobs.put(
                "other leaders",
                hot.negate()
                        .and(second -> second.name().startsWith(SHARD)
                                && leaders.leads(
                                        second.router(), second.name().substring(SHARD.length()), second.middle())));
        jobs.put("its log syncs", named("log-" + hotShard));
        jobs.put("API", named("vert.x-eventloo"));
        jobs.put("feeds", named("feeds"));
        jobs.put("audit trail", second -> second.name().startsWith("audit-trail"));
        jobs.put("compiler (C2)", named("C2 CompilerThre"));
        jobs.put("collector", named("GC Thread"));
    }

    Map<String, String> cells(List<ThreadSecond> seconds) {
        List<ThreadSecond> own = withoutNamesakes(seconds);
        Map<String, String> cells = new LinkedHashMap<>();
        jobs.forEach((job, doesIt) -> {
            List<ThreadSecond> its = own.stream().filter(doesIt).toList();
            if (!its.isEmpty()) {
                cells.put(job, shares(its));
            }
        });
        if (!seconds.isEmpty()) {
            long elapsed = seconds.stream().mapToLong(ThreadSecond::until).max().orElseThrow()
                    - seconds.stream().mapToLong(ThreadSecond::from).min().orElseThrow();
            double cores = (double) sum(seconds, ThreadSecond::running) / (double) Math.max(1, elapsed);
            cells.put("routers' cores", String.format(Locale.ROOT, "%.1f", cores));
        }
        return cells;
    }

    /** A native thread takes the name of the one that started it, so a shard's own thread is the busiest of its name. */
    private static List<ThreadSecond> withoutNamesakes(List<ThreadSecond> seconds) {
        List<ThreadSecond> own = new ArrayList<>();
        Map<List<?>, ThreadSecond> shards = new HashMap<>();
        for (ThreadSecond second : seconds) {
            if (second.name().startsWith(SHARD)) {
                shards.merge(
                        List.of(second.router(), second.name(), second.from()),
                        second,
                        BinaryOperator.maxBy(Comparator.comparingLong(ThreadSecond::running)));
            } else {
                own.add(second);
            }
        }
        own.addAll(shards.values());
        return own;
    }

    private static String shares(List<ThreadSecond> seconds) {
        long elapsed = sum(seconds, second -> second.until() - second.from());
        long running = sum(seconds, ThreadSecond::running);
        long runnable = sum(seconds, ThreadSecond::runnable);
        long kernelTicks = sum(seconds, ThreadSecond::kernelTicks);
        long kernel = running * kernelTicks / Math.max(1, kernelTicks + sum(seconds, ThreadSecond::userTicks));
        long disk = sum(
                seconds,
                second -> (second.until() - second.from()) * second.looksOnDisk() / Math.max(1, second.looks()));
        long idle = Math.max(0, elapsed - running - runnable - disk);
        return LongStream.of(running - kernel, kernel, disk, runnable, idle)
                .mapToObj(micros -> Breakdown.percent(micros, elapsed))
                .collect(Collectors.joining("/"));
    }

    private static long sum(List<ThreadSecond> seconds, ToLongFunction<ThreadSecond> value) {
        return seconds.stream().mapToLong(value).sum();
    }

    private static Predicate<ThreadSecond> named(String name) {
        return second -> second.name().equals(name);
    }
}
