package io.crossvenue.lab.client;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.traffic.PlannedOrder;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the lines of {@code client.jsonl}: what traders sent and heard. For one thread.
 *
 * <p>Each line has {@code event} and {@code t}, in microseconds since the epoch. The events have these other keys:
 *
 * <ul>
 *   <li>{@code run}: {@code version} (1), {@code timedFrom}, {@code timedUntil}, {@code mayPause}, and
 *       {@code cancelAllMicros}: the time that standing orders add for ending.
 *   <li>{@code submit}: {@code key, side, contract, size, limit, timeInForce, timed, shard, via, sent}; perhaps
 *       {@code expireAt, workForMs, venues, displaySize, sliceMs, stopPrice,
 *       reduceOnly, account, burst}. Its {@code t} is when it was due.
 *   <li>{@code ack}, {@code refused}, {@code inDoubt}, {@code retry}, {@code cancel}: {@code key}, with {@code orderId} or
 *       {@code reason}.
 *   <li>{@code report}: {@code orderId, status, filled}, and {@code asked} if it answers a request that began then.
 *       Where they apply: {@code corrections} (how many), {@code unconfirmed} (how many of those take back an
 *       operator's fill), {@code sizeChange}, {@code byHand}, {@code triggered}. A final one has its fills' {@code value} before fees,
 *       and their {@code fees}; one with corrections has {@code tradedValue} and {@code tradedFees}, as far as it gave them.
 *   <li>{@code read}: {@code what} ({@code list} or {@code book}), {@code asked}, {@code served}: a reader's request
 *       has ended.
 *   <li>{@code unavailable}: {@code asked}: an attempt at a submit that began then has had a 429 or a 503, or the like
 *       over FIX.
 *   <li>{@code denied}: {@code orderId, reason}: a router did not know an acknowledged order.
 * </ul>
 */
public final class ClientRecord {
    static final long STREAMED = -1;

    private static final int VERSION = 1;

    private final Consumer<String> lines;
    private final StringBuilder line = new StringBuilder();

    private boolean sawSettlement;

    /** Each line comes without its line break. */
    public ClientRecord(Consumer<String> lines) {
        this.lines = lines;
    }

    /** What the audit needs to know of the scenario. */
    void run(long startMicros, Scenario scenario) {
        begin(startMicros, "run")
                .value("version", VERSION)
                .value("timedFrom", startMicros + scenario.sinceStartMicros(0))
                .value("timedUntil", startMicros + scenario.endMicros())
                .value("cancelAllMicros", scenario.cancelAllMicros())
                .flag("mayPause", scenario.mayLeaveOrdersPaused())
                .end();
    }

    /** {@code sentMicros} shows the client's own delay. */
    void submit(PlannedOrder order, OrderOptions options, int shard, String via, long sentMicros) {
        Terms terms = order.terms();
        begin(order.dueMicros(), "submit")
                .key(order)
                .word("side", terms.side())
                .text("contract", order.contract())
                .size("size", terms.size())
                .text("limit", Dollars.priceText(terms.limit()))
                .word("timeInForce", terms.timeInForce())
                .flag("timed", order.timed())
                .value("shard", shard)
                .text("via", via)
                .value("sent", sentMicros);
        if (terms.expireAtMicros() != 0) {
            value("expireAt", terms.expireAtMicros());
        }
        Integer payForSpeed = options.payForSpeed();
        if (payForSpeed != null) {
            text("payForSpeed", Dollars.priceText(payForSpeed));
        }
        if (options.workForMillis() != OrderOptions.UNSET) {
            value("workForMs", options.workForMillis());
        }
        if (!options.venues().isEmpty()) {
            text("venues", String.join(",", options.venues()));
        }
        ExtraTerms extra = options.extra();
        if (terms.inDollars()) {
            text("amount", Dollars.moneyText(terms.amountMicros()));
        }
        if (extra.displaySize() != 0) {
            size("displaySize", extra.displaySize());
        }
        if (extra.sliceMillis() != 0) {
            value("sliceMs", extra.sliceMillis());
        }
        if (extra.stopPrice() != 0) {
            text("stopPrice", Dollars.priceText(extra.stopPrice()));
        }
        if (options.reduceOnly()) {
            flag("reduceOnly", true);
        }
        if (!options.account().isEmpty()) {
            text("account", options.account());
        }
        if (order.burst()) {
            flag("burst", true);
        }
        end();
    }

    void ack(long t, PlannedOrder order, String orderId) {
        begin(t, "ack").key(order).text("orderId", orderId).end();
    }

    void refused(long t, PlannedOrder order, String reason) {
        begin(t, "refused").key(order).text("reason", reason).end();
    }

    /** A repeat was refused for this reason, so the trader stops repeating, although another attempt may have been saved. */
    void inDoubt(long t, PlannedOrder order, String reason) {
        begin(t, "inDoubt").key(order).text("reason", reason).end();
    }

    /** The submit is about to be sent again, for this reason. */
    void retry(long t, PlannedOrder order, String reason) {
        begin(t, "retry").key(order).text("reason", reason).end();
    }

    void cancel(long t, PlannedOrder order) {
        begin(t, "cancel").key(order).end();
    }

    /** A router denied knowing an order that had been acknowledged before it was asked. */
    void denied(long t, String orderId, String reason) {
        begin(t, "denied").text("orderId", orderId).text("reason", reason).end();
    }

    void report(long t, OrderUpdate order, long askedMicros) {
        begin(t, "report")
                .text("orderId", order.orderId())
                .word("status", order.status())
                .size("filled", order.filled());
        OrderUpdate.Corrected corrected = order.corrected();
        if (corrected.corrections() > 0) {
            value("corrections", corrected.corrections()).size("sizeChange", corrected.sizeChange());
            money("tradedValue", order.traded().value())
                    .money("tradedFees", order.traded().fees());
        }
        if (order.status().isFinal()) {
            money("value", order.paid().value()).money("fees", order.paid().fees());
        }
        if (corrected.unconfirmed() > 0) {
            value("unconfirmed", corrected.unconfirmed());
        }
        if (corrected.byHand()) {
            flag("byHand", true);
            sawSettlement = true;
        }
        if (order.triggered()) {
            flag("triggered", true);
        }
        if (askedMicros != STREAMED) {
            value("asked", askedMicros);
        }
        end();
    }

    /** A reader's request, which was due at {@code askedMicros}, has been answered or has failed. */
    void read(long t, String what, long askedMicros, boolean served) {
        begin(t, "read")
                .text("what", what)
                .value("asked", askedMicros)
                .flag("served", served)
                .end();
    }

    /** One attempt at a submit has had a 429 or a 503, or the like over FIX. */
    void unavailable(long t, long askedMicros) {
        begin(t, "unavailable").value("asked", askedMicros).end();
    }

    /** The traders hear nothing from now on. */
    void left(long t) {
        begin(t, "end").end();
    }

    boolean sawSettlement() {
        return sawSettlement;
    }

    private ClientRecord begin(long t, String event) {
        line.setLength(0);
        line.append("{\"t\":").append(t);
        return text("event", event);
    }

    private ClientRecord key(PlannedOrder order) {
        return text("key", keyOf(Scenario.traderName(order.trader()), order.contract(), order.clientOrderId()));
    }

    /** What names an order in the record. The audit reads the trader from it. */
    public static String keyOf(String trader, String contract, String clientOrderId) {
        return trader + "/" + contract + "/" + clientOrderId;
    }

    private ClientRecord word(String name, Enum<?> value) {
        return text(name, value.name().toLowerCase(Locale.ROOT));
    }

    private ClientRecord text(String name, String value) {
        named(name).append('"');
        if (needsEscapes(value)) {
            JsonStringEncoder.getInstance().quoteAsString(value, line);
        } else {
            line.append(value);
        }
        line.append('"');
        return this;
    }

    private static boolean needsEscapes(String text) {
        for (int at = 0; at < text.length(); at++) {
            char each = text.charAt(at);
            if (each < ' ' || each == '"' || each == '\\') {
                return true;
            }
        }
        return false;
    }

    private ClientRecord value(String name, long value) {
        named(name).append(value);
        return this;
    }

    private ClientRecord size(String name, long size) {
        named(name).append(Sizes.text(size));
        return this;
    }

    private ClientRecord money(String name, @Nullable Long micros) {
        return micros == null ? this : text(name, Dollars.moneyText(micros));
    }

    private ClientRecord flag(String name, boolean value) {
        named(name).append(value);
        return this;
    }

    private StringBuilder named(String name) {
        return line.append(",\"").append(name).append("\":");
    }

    private void end() {
        lines.accept(line.append('}').toString());
    }
}
