package io.crossvenue.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes records for the audit to read, with times in milliseconds. Every order is for C0. */
final class RunRecords {
    private final Map<String, List<String>> files = new TreeMap<>();

    /** Key {@code a} buys 100 at 0.53 as order K, and alder fills it at 0.50 with a fee of 1.75. */
    static RunRecords oneGoodOrder() {
        return new RunRecords()
                .client(0, "run", "'timedFrom':0,'timedUntil':10000000")
                .submit(10, "a", 100)
                .ack(11, "a", "K")
                .child(12, "alder", "K-1", 100)
                .fill(13, "alder", "K-1", 100, "0.50", "1.75")
                .done(13, "alder", "K-1", "filled")
                .report(15, "K", "filled", 100);
    }

    RunRecords submit(long ms, String key, long size) {
        return submit(ms, key, size, "'timeInForce':'ioc'");
    }

    RunRecords submit(long ms, String key, long size, String more) {
        return client(
                ms,
                "submit",
                "'key':'%s','side':'buy','contract':'C0','size':%d,'limit':'0.53','shard':0,%s"
                        .formatted(key, size, more));
    }

    /** Submitted, and given up although an attempt had no answer. */
    RunRecords inDoubt(long ms, String key, long size) {
        return submit(ms, key, size).client(ms, "inDoubt", "'key':'%s'".formatted(key));
    }

    RunRecords ack(long ms, String key, String orderId) {
        return client(ms, "ack", "'key':'%s','orderId':'%s'".formatted(key, orderId));
    }

    /** Submitted, and acknowledged a millisecond later, with its id for a key. */
    RunRecords order(long ms, String orderId, long size) {
        return submit(ms, orderId, size).ack(ms + 1, orderId, orderId);
    }

    RunRecords report(long ms, String orderId, String status, long filled) {
        return client(ms, "report", "'orderId':'%s','status':'%s','filled':%d".formatted(orderId, status, filled));
    }

    RunRecords read(long askedMs, long ms, String orderId, String status, long filled) {
        return client(
                ms,
                "report",
                "'orderId':'%s','status':'%s','filled':%d,'asked':%d"
                        .formatted(orderId, status, filled, askedMs * 1000));
    }

    RunRecords child(long ms, String venue, String id, long size) {
        return venue(
                ms, venue, "order", id, "'contract':'C0','side':'buy','size':%d,'timeInForce':'ioc'".formatted(size));
    }

    RunRecords fill(long ms, String venue, String id, long size, String price, String fee) {
        return venue(
                ms,
                venue,
                "fill",
                id,
                "'execId':'e%d','size':%d,'price':'%s','fee':'%s'".formatted(ms, size, price, fee));
    }

    RunRecords done(long ms, String venue, String id, String status) {
        return venue(ms, venue, "done", id, "'status':'%s'".formatted(status));
    }

    RunRecords venue(long ms, String venue, String event, String id, String keys) {
        return line("venues/" + venue + ".jsonl", ms, event, "'id':'" + id + "'" + (keys.isEmpty() ? "" : "," + keys));
    }

    RunRecords client(long ms, String event, String keys) {
        return line("client.jsonl", ms, event, keys);
    }

    RunRecords line(String file, long ms, String event, String keys) {
        files.computeIfAbsent(file, first -> new ArrayList<>())
                .add("{'t':%d,'event':'%s',%s}"
                        .formatted(ms * 1000, event, keys)
                        .replace('\'', '"'));
        return this;
    }

    /** What the venue guarantees, from the start. */
    RunRecords terms(String venue, String finality, String expiry) {
        return state(0, venue, finality, expiry, false);
    }

    /** An ordered venue with no expiries takes no orders for this time. */
    RunRecords away(String venue, long fromMs, long untilMs) {
        return state(fromMs, venue, "ordered", "none", true).state(untilMs, venue, "ordered", "none", false);
    }

    private RunRecords state(long ms, String venue, String finality, String expiry, boolean away) {
        return line(
                "venues/" + venue + ".jsonl",
                ms,
                "state",
                "'finality':'%s','expiry':'%s','away':%b".formatted(finality, expiry, away));
    }

    /** Makes it a run of the simulator, which records every fault. */
    RunRecords simulated() {
        return fault(0, "start", "'jitterMicros':1000");
    }

    RunRecords fault(long ms, String event, String keys) {
        return line(Audit.FAULT_RECORD, ms, event, keys);
    }

    /** For this time, a new order reaches the venue every 250 ms and finds nothing. */
    RunRecords serving(String venue, long fromMs, long untilMs) {
        for (long ms = fromMs; ms < untilMs; ms += 250) {
            order(ms, "M" + ms, 1)
                    .child(ms + 2, venue, "M" + ms + "-1", 1)
                    .done(ms + 2, venue, "M" + ms + "-1", "cancelled")
                    .report(ms + 3, "M" + ms, "cancelled", 0);
        }
        return this;
    }

    /** The kinds of violation that the audit finds, which must be the same when it works through scratch files. */
    List<String> kinds(Path folder, Audit.Options options) {
        List<String> kinds = Audit.of(writeTo(folder), options).violations().stream()
                .map(Report.Violation::kind)
                .toList();
        assertThat(Audit.of(folder, options, new Violations(), 200).violations())
                .as("through scratch files")
                .map(Report.Violation::kind)
                .isEqualTo(kinds);
        return kinds;
    }

    Path writeTo(Path folder) {
        try {
            Files.createDirectories(folder.resolve("venues"));
            for (Map.Entry<String, List<String>> file : files.entrySet()) {
                Files.write(folder.resolve(file.getKey()), file.getValue());
            }
            return folder;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
