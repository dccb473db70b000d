package io.crossvenue.lab.sim;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.lab.audit.PositionRecord;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads every trader's positions once the traders have left, from the routers in turn, for the audit. */
final class SimPositions {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final long RETRY_NS = 100_000_000;
    private static final int READERS = 32;

    private final Loop desk;
    private final SimCluster cluster;
    private final Scenario scenario;
    private final PositionRecord record;
    private int read;
    private String lastFailure = "";

    SimPositions(Loop desk, SimCluster cluster, Scenario scenario, PositionRecord record) {
        this.desk = desk;
        this.cluster = cluster;
        this.scenario = scenario;
        this.record = record;
    }

    void record(World world) {
        IntStream.range(0, READERS).forEach(trader -> ask(trader, trader));
        if (!world.runUntil(() -> read == scenario.traders(), PATIENCE)) {
            record.unread(lastFailure);
        }
    }

    private void ask(int trader, int turn) {
        if (trader >= scenario.traders()) {
            return;
        }
        String name = Scenario.traderName(trader);
        Consumer<String> again = why -> {
            lastFailure = why;
            desk.schedule(RETRY_NS, () -> ask(trader, turn + 1));
        };
        Channel.callOnce(
                desk,
                cluster.routers.get(turn % cluster.routers.size()),
                front -> front.positions(name, "", "", scenario.contracts()),
                page -> {
                    record.page(name, json(page));
                    read++;
                    ask(trader + READERS, turn + 1);
                },
                again);
    }

    private static JsonNode json(Front.PositionPage page) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        money(
                json.putObject("retired"),
                page.retired().cashMicros(),
                page.retired().feesMicros());
        ArrayNode rows = json.putArray("positions");
        for (Valuation row : page.rows()) {
            ObjectNode parts = money(rows.addObject(), row.cashMicros(), row.feesMicros())
                    .put("contract", row.name())
                    .putObject("byVenue");
            row.byVenue().forEach((venue, size) -> parts.put(venue, Sizes.decimal(size)));
        }
        return json;
    }

    private static ObjectNode money(ObjectNode into, long cashMicros, long feesMicros) {
        return into.put("cash", Dollars.moneyText(cashMicros)).put("fees", Dollars.moneyText(feesMicros));
    }
}
