package io.crossvenue.lab.sim;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.position.CustomerPosition;
import io.crossvenue.core.position.Settlement;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.lab.audit.PositionRecord;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads every trader's positions once the traders have left, from the routers in turn, for the audit. */
final class SimPositions {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final long RETRY_NS = 100_000_000;
    private static final int READERS = 32;
    private static final int CUSTOMERS_PAGE = 50;

    private final Loop desk;
    private final SimCluster cluster;
    private final Scenario scenario;
    private final PositionRecord record;
    private int read;

    /** As the last page of positions told. */
    private int shards;

    private boolean settlementsRead;
    private String lastFailure = "";

    SimPositions(Loop desk, SimCluster cluster, Scenario scenario, PositionRecord record) {
        this.desk = desk;
        this.cluster = cluster;
        this.scenario = scenario;
        this.record = record;
    }

    void record(World world) {
        IntStream.range(0, READERS).forEach(trader -> ask(trader, "", trader));
        if (world.runUntil(() -> read == scenario.traders(), PATIENCE)) {
            askSettlements(0, SettlementMark.START, 0);
            world.runUntil(() -> settlementsRead, PATIENCE);
        }
        if (!settlementsRead) {
            record.unread(lastFailure);
        }
    }

    private void ask(int trader, String after, int turn) {
        if (trader >= scenario.traders()) {
            return;
        }
        String name = Scenario.traderName(trader);
        int limit = Math.max(scenario.allContracts(), CUSTOMERS_PAGE);
        Consumer<String> again = why -> {
            lastFailure = why;
            desk.schedule(RETRY_NS, () -> ask(trader, after, turn + 1));
        };
        Channel.callOnce(
                desk,
                cluster.routers.get(turn % cluster.routers.size()),
                front -> front.positions(name, "", after, limit),
                page -> {
                    record.page(name, json(page));
                    shards = page.streamCursor().positions().size();
                    Optional<String> last = page.customers().stream()
                            .map(CustomerPosition::key)
                            .sorted()
                            .skip(limit - 1L)
                            .findFirst();
                    if (last.isPresent()) {
                        ask(trader, last.get(), turn + 1);
                    } else {
                        read++;
                        ask(trader + READERS, "", turn + 1);
                    }
                },
                again);
    }

    private void askSettlements(int shard, SettlementMark after, int turn) {
        settlementsRead = shard == shards;
        if (!settlementsRead) {
            Channel.callOnce(
                    desk,
                    cluster.routers.get(turn % cluster.routers.size()),
                    front -> front.settlements(shard, "", "", after, Long.MAX_VALUE, Settlements.BY_CURSOR),
                    run -> {
                        record.settlements(json(run.rows()));
                        boolean last = run.through().equals(run.end());
                        askSettlements(last ? shard + 1 : shard, last ? SettlementMark.START : run.through(), turn + 1);
                    },
                    why -> {
                        lastFailure = why;
                        desk.schedule(RETRY_NS, () -> askSettlements(shard, after, turn + 1));
                    });
        }
    }

    private static JsonNode json(List<Settlement> rows) {
        ArrayNode json = JsonNodeFactory.instance.arrayNode();
        rows.forEach(row -> json.addObject()
                .put("trader", Holders.trader(row.holder()))
                .put("account", Holders.account(row.holder()))
                .put("contract", row.contract())
                .put("venue", row.venue())
                .put("size", Sizes.decimal(row.size()))
                .put("cash", Dollars.moneyText(row.cashMicros())));
        return json;
    }

    private static JsonNode json(Front.PositionPage page) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        money(
                json.putObject("retired"),
                page.retired().cashMicros(),
                page.retired().feesMicros());
        ArrayNode rows = json.putArray("positions");
        page.rows().forEach(row -> write(rows.addObject(), row));
        page.customers().forEach(row -> write(rows.addObject().put("account", row.account()), row.figures()));
        return json;
    }

    private static void write(ObjectNode into, Valuation row) {
        ObjectNode parts = money(into, row.cashMicros(), row.feesMicros())
                .put("contract", row.name())
                .putObject("byVenue");
        row.byVenue().forEach((venue, size) -> parts.put(venue, Sizes.decimal(size)));
    }

    private static ObjectNode money(ObjectNode into, long cashMicros, long feesMicros) {
        return into.put("cash", Dollars.moneyText(cashMicros)).put("fees", Dollars.moneyText(feesMicros));
    }
}
