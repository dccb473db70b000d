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
    private static final List<String> MESSAGES = List.of("order", "cancel", "reduce", "query");
    private static final List<String> ENDINGS = List.of("filled", "cancelled", "rejected", "lost");

    private final LinePartitions byKey;
    private final LinePartitions byOrder;
    private final RunFacts run;
    private final PositionCheck positions;
    private final Violations violations;

    Records(
            LinePartitions byKey,
            LinePartitions byOrder,
            RunFacts run,
            PositionCheck positions,
            Violations violations) {
        this.positions = positions;
        this.byKey = byKey;
        this.byOrder = byOrder;
        this.run = run;
        this.violations = violations;
    }

    void readFaults(Path file) throws IOException {
        if (Files.exists(file)) {
            read(file, fields -> {
                if (fields.text("event").equals("venueStalled")) {
                    run.venue(fields.text("venue")).stalled(fields.whole("from", 0), fields.whole("t", 0));
                } else {
                    run.outages.read(fields);
                }
            });
        }
    }

    void readPositions(Path file) throws IOException {
        if (Files.exists(file)) {
            read(file, positions::read);
        }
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
                case "inDoubt" -> byKey.add(keyed(Kind.IN_DOUBT, fields));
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
        VenueFacts facts = run.venue(venue);
        read(file, fields -> {
            long t = fields.whole("t", 0);
            switch (fields.text("event")) {
                case "start" -> {
                    facts.started(t);
                    run.market.started(venue, t);
                }
                case "state" -> facts.state(fields);
                case "close" -> facts.upset(t);
                case "balance" -> facts.freeCash.put(t, fields.money("free"));
                case "resolve" -> positions.resolved(venue, fields);
                case "market" -> run.market.read(venue, fields);
                case "best" -> run.bestPrices.read(venue, fields);
                case "withheld" -> byOrder.add(ofChild(Kind.WITHHELD, venue, fields));
                case "cancelRead" -> byOrder.add(ofChild(Kind.CANCEL_READ, venue, fields));
                case "order" -> byOrder.add(child(venue, fields));
                case "fill" -> fill(venue, fields);
                case "correct" -> byOrder.add(trade(Kind.CORRECTION, venue, fields));
                case "bust" -> {
                    Line bust = ofChild(Kind.CORRECTION, venue, fields);
                    bust.key = fields.text("execId");
                    bust.sizeChange = -fields.size("size", 1);
                    byOrder.add(bust);
                }
                case "done" -> {
                    Line done = ofChild(Kind.DONE, venue, fields);
                    done.status = fields.oneOf("status", ENDINGS);
                    byOrder.add(done);
                }
                case "rest" -> byOrder.add(ofChild(Kind.REST, venue, fields));
                case "reduce" -> {
                    Line reduce = ofChild(Kind.REDUCE, venue, fields);
                    reduce.size = fields.size("size", 1);
                    byOrder.add(reduce);
                }
                case "cancel" -> byOrder.add(ofChild(Kind.CANCEL, venue, fields));
                case "query" -> {
                    byOrder.add(ofChild(Kind.QUERY, venue, fields));
                    facts.tookQuery(t, run.shards());
                }
                case "answered" -> {
                    byOrder.add(ofChild(Kind.ANSWERED, venue, fields));
                    facts.answered(t);
                }
                case "stats" -> run.feedMade(venue, t, fields.whole("updates", 0));
                default -> {}
            }
            if (MESSAGES.contains(fields.text("event"))) {
                facts.tookMessage(t, run.shards());
            }
            if (fields.textOrEmpty("reason").equals("rate-limit")) {
                facts.refusedForRate(t);
            }
            facts.saw(t);
        });
        facts.endTroubles(Spans.FOR_EVER);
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
        submit.size = fields.size("size", 1);
        submit.price = fields.money("limit");
        submit.ioc = fields.oneOf("timeInForce", TIMES_IN_FORCE).equals("ioc");
        submit.timed = fields.flag("timed", true);
        submit.burst = fields.flag("burst", false);
        submit.reduceOnly = fields.flag("reduceOnly", false);
        submit.account = fields.textOrEmpty("account");
        submit.shard = fields.textOrEmpty("shard");
        submit.via = fields.textOrEmpty("via");
        submit.began = fields.wholeOr("sent", Line.NEVER);
        submit.expireAt = fields.wholeOr("expireAt", 0);
        long workForMs = fields.wholeOr("workForMs", Line.NEVER);
        submit.workFor = workForMs == Line.NEVER ? Line.NEVER : workForMs * 1_000;
        submit.payForSpeed = fields.moneyOr("payForSpeed", 0);
        submit.amount = fields.moneyOr("amount", 0);
        submit.displaySize = fields.sizeChange("displaySize");
        submit.sliceMicros = fields.wholeOr("sliceMs", 0) * 1_000;
        submit.stopPrice = fields.moneyOr("stopPrice", 0);
        String venues = fields.textOrEmpty("venues");
        submit.venues = venues.isEmpty() ? "" : "," + venues + ",";
        run.submitted(submit);
        return submit;
    }

    private Line report(LineFields fields) {
        Line report = line(Kind.REPORT, fields);
        report.id = fields.text("orderId");
        report.status = fields.oneOf("status", STATUSES);
        report.size = fields.size("filled", 0);
        report.corrections = fields.wholeOr("corrections", 0);
        report.sizeChange = fields.sizeChange("sizeChange");
        report.unconfirmed = fields.wholeOr("unconfirmed", 0);
        report.value = fields.moneyOr("value", Line.UNKNOWN);
        report.fee = fields.moneyOr("fees", Line.UNKNOWN);
        report.tradedValue = fields.moneyOr("tradedValue", Line.UNKNOWN);
        report.tradedFee = fields.moneyOr("tradedFees", Line.UNKNOWN);
        report.byHand = fields.flag("byHand", false);
        report.triggered = fields.flag("triggered", false);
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
        child.size = fields.size("size", 1);
        child.account = fields.textOrEmpty("account");
        child.ioc = fields.text("timeInForce").matches("ioc|fok");
        child.began = fields.wholeOr("sent", Line.NEVER);
        child.expireAt = fields.wholeOr("expireTime", 0);
        child.price = child.ioc ? fields.moneyOr("price", 0) : fields.money("price");
        return child;
    }

    private void fill(String venue, LineFields fields) {
        byOrder.add(trade(Kind.FILL, venue, fields));
        Line execution = line(Kind.EXECUTION, fields);
        execution.key = venue + "\n" + fields.text("execId");
        byKey.add(execution);
    }

    private Line trade(Kind kind, String venue, LineFields fields) {
        Line trade = ofChild(kind, venue, fields);
        trade.key = fields.text("execId");
        trade.price = fields.money("price");
        trade.size = fields.size("size", 1);
        run.venue(venue).traded(trade.size);
        trade.fee = fields.money("fee");
        trade.against = fields.textOrEmpty("against");
        return trade;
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
