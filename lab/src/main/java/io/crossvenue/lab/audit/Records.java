package io.crossvenue.lab.audit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.crossvenue.lab.audit.Line.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Reads the client's and the venues' records, and files each line by its key or by its order. */
final class Records {
    private static final ObjectReader JSON = new ObjectMapper()
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final List<String> SIDES = List.of("buy", "sell");
    private static final List<String> TIMES_IN_FORCE = List.of("ioc", "gtd", "gtc");
    private static final List<String> STATUSES =
            List.of("working", "paused", "cancelling", "filled", "cancelled", "expired");
    private static final List<String> ENDINGS = List.of("filled", "cancelled", "rejected", "lost");

    private final LinePartitions byKey;
    private final LinePartitions byOrder;
    private final RunFacts run;
    private final Violations violations;

    Records(LinePartitions byKey, LinePartitions byOrder, RunFacts run, Violations violations) {
        this.byKey = byKey;
        this.byOrder = byOrder;
        this.run = run;
        this.violations = violations;
    }

    void readClient(Path file) throws IOException {
        read(file, fields -> {
            switch (fields.text("event")) {
                case "run" -> run.declare(fields);
                case "submit" -> byKey.add(submit(fields));
                case "ack" -> {
                    Line ack = keyed(Kind.ACK, fields);
                    ack.id = fields.text("orderId");
                    byKey.add(ack);
                }
                case "refused" -> byKey.add(keyed(Kind.REFUSED, fields));
                case "cancel" -> byKey.add(keyed(Kind.CANCEL_DUE, fields));
                case "report" -> byOrder.add(report(fields));
                case "end" -> run.tradersLeft(fields.whole("t", 0));
                case "read" -> run.read(fields);
                case "unavailable" -> run.unavailable(fields);
                case "retry" -> run.retries++;
                case "denied" ->
                    violations.add("order-denied", fields.text("orderId") + ": " + fields.textOrEmpty("reason"));
                default -> {}
            }
        });
    }

    void readVenue(Path file) throws IOException {
        String venue = file.getFileName().toString().replaceFirst("\\.jsonl$", "");
        read(file, fields -> {
            switch (fields.text("event")) {
                case "order" -> byOrder.add(child(venue, fields));
                case "fill" -> fill(venue, fields);
                case "bust", "correct" -> {
                    Line correction = ofChild(Kind.CORRECTION, venue, fields);
                    correction.sizeChange = fields.text("event").equals("bust") ? -fields.whole("size", 1) : 0;
                    byOrder.add(correction);
                }
                case "done" -> {
                    Line done = ofChild(Kind.DONE, venue, fields);
                    done.status = fields.oneOf("status", ENDINGS);
                    byOrder.add(done);
                }
                case "rest" -> byOrder.add(ofChild(Kind.REST, venue, fields));
                case "reduce" -> {
                    Line reduce = ofChild(Kind.REDUCE, venue, fields);
                    reduce.size = fields.whole("size", 1);
                    byOrder.add(reduce);
                }
                case "cancel" -> byOrder.add(ofChild(Kind.CANCEL, venue, fields));
                case "query" -> byOrder.add(ofChild(Kind.QUERY, venue, fields));
                case "answered" -> byOrder.add(ofChild(Kind.ANSWERED, venue, fields));
                case "stats" -> run.feedMade(venue, fields.whole("t", 0), fields.whole("updates", 0));
                default -> {}
            }
        });
    }

    private void read(Path file, Consumer<LineFields> handler) throws IOException {
        try (BufferedReader in = new BufferedReader(
                new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8), 1 << 16)) {
            long number = 0;
            for (String text = in.readLine(); text != null; text = in.readLine()) {
                number++;
                try {
                    if (!text.isBlank()) {
                        handler.accept(new LineFields(JSON.readTree(text)));
                    }
                } catch (JsonProcessingException e) {
                    violations.add("bad-record", file.getFileName() + ":" + number + ": not JSON");
                } catch (IllegalArgumentException e) {
                    violations.add("bad-record", file.getFileName() + ":" + number + ": " + e.getMessage());
                }
            }
        }
    }

    private Line submit(LineFields fields) {
        Line submit = keyed(Kind.SUBMIT, fields);
        submit.contract = fields.text("contract");
        submit.buy = fields.oneOf("side", SIDES).equals("buy");
        submit.size = fields.whole("size", 1);
        submit.price = fields.money("limit");
        submit.ioc = fields.oneOf("timeInForce", TIMES_IN_FORCE).equals("ioc");
        submit.timed = fields.flag("timed", true);
        submit.burst = fields.flag("burst", false);
        submit.shard = fields.textOrEmpty("shard");
        submit.via = fields.textOrEmpty("via");
        submit.began = fields.wholeOr("sent", Line.NEVER);
        submit.expireAt = fields.wholeOr("expireAt", 0);
        run.submitted(submit);
        return submit;
    }

    private Line report(LineFields fields) {
        Line report = line(Kind.REPORT, fields);
        report.id = fields.text("orderId");
        report.status = fields.oneOf("status", STATUSES);
        report.size = fields.whole("filled", 0);
        report.corrections = fields.wholeOr("corrections", 0);
        report.sizeChange = fields.signedOr("sizeChange", 0);
        report.unconfirmed = fields.wholeOr("unconfirmed", 0);
        report.byHand = fields.flag("byHand", false);
        report.began = fields.wholeOr("asked", Line.NEVER);
        if (report.began > report.t) {
            throw new IllegalArgumentException("asked is later than t");
        }
        return report;
    }

    private Line child(String venue, LineFields fields) {
        Line child = ofChild(Kind.CHILD, venue, fields);
        child.contract = fields.text("contract");
        child.buy = fields.oneOf("side", SIDES).equals("buy");
        child.size = fields.whole("size", 1);
        child.ioc = fields.text("timeInForce").matches("ioc|fok");
        child.began = fields.wholeOr("sent", Line.NEVER);
        child.expireAt = fields.wholeOr("expireTime", 0);
        child.price = child.ioc ? 0 : fields.money("price");
        return child;
    }

    private void fill(String venue, LineFields fields) {
        Line fill = ofChild(Kind.FILL, venue, fields);
        fill.price = fields.money("price");
        fill.size = fields.whole("size", 1);
        fill.fee = fields.money("fee");
        byOrder.add(fill);
        Line execution = line(Kind.EXECUTION, fields);
        execution.key = venue + "\n" + fields.text("execId");
        byKey.add(execution);
    }

    private Line keyed(Kind kind, LineFields fields) {
        Line line = line(kind, fields);
        line.key = fields.text("key");
        return line;
    }

    private Line ofChild(Kind kind, String venue, LineFields fields) {
        Line line = line(kind, fields);
        line.venue = venue;
        line.id = fields.text("id");
        line.reason = fields.textOrEmpty("reason");
        line.lostToFill = fields.flag("lostToFill", false);
        return line;
    }

    private Line line(Kind kind, LineFields fields) {
        Line line = new Line();
        line.kind = kind;
        line.t = fields.whole("t", 0);
        run.saw(line);
        return line;
    }
}
