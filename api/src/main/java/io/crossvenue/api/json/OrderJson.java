package io.crossvenue.api.json;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.order.Traded;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Orders, as traders send and see them. */
public final class OrderJson {
    /** An amendment that comes with no id is given one that counts upwards, which an order remembers at no cost. */
    private static final String UNNAMED_PREFIX = UUID.randomUUID() + "-";

    private static final AtomicLong UNNAMED = new AtomicLong();

    /** The one reason that is neither a stop nor a hold. */
    static final String CHILD_UNANSWERED = "child-unanswered";

    public static final List<String> ORDER_FIELDS = List.of(
            "clientOrderId",
            "contract",
            "side",
            "outcome",
            "size",
            "amount",
            "limit",
            "timeInForce",
            "expireAt",
            "enterBy",
            "workForMs",
            "payForSpeed",
            "venues",
            "postOnly",
            "reduceOnly",
            "displaySize",
            "sliceMs",
            "stopPrice",
            "account",
            "lease");

    private OrderJson() {}

    /** An amendment with no id of the trader's gets one that no repeat will have. */
    public static Amendment amendment(JsonFields body) {
        return new Amendment(
                        body.has("amendId") ? body.text("amendId") : UNNAMED_PREFIX + UNNAMED.incrementAndGet(),
                        body.has("size") ? body.size("size") : 0,
                        body.has("limit") ? body.limit("limit") : 0,
                        body.has("limit"))
                .checked();
    }

    public static OrderKey key(String trader, JsonFields body) {
        return new OrderKey(trader, body.text("contract"), body.text("clientOrderId")).checked();
    }

    public static Terms terms(JsonFields body, TimeInForce timeInForce) {
        boolean inDollars = body.has("amount");
        Refusal.require(!inDollars || !body.has("size"), "give size or amount, not both");
        Terms terms = new Terms(
                body.choice("side", Side.class),
                body.choice("outcome", Outcome.YES),
                inDollars ? 0 : body.size("size"),
                body.limit("limit"),
                timeInForce,
                body.has("expireAt") ? body.time("expireAt") : 0,
                options(body));
        return (inDollars ? terms.withAmount(body.micros("amount")) : terms).checked();
    }

    private static OrderOptions options(JsonFields body) {
        OrderOptions options = OrderOptions.NONE
                .withPostOnly(body.has("postOnly") && body.flag("postOnly"))
                .withReduceOnly(body.has("reduceOnly") && body.flag("reduceOnly"));
        if (body.has("workForMs")) {
            options = options.withWorkForMillis((int) body.whole("workForMs", 0, OrderOptions.WORK_FOR_MILLIS_MAX));
        }
        if (body.has("payForSpeed")) {
            options = options.withPayForSpeed(body.limit("payForSpeed"));
        }
        if (body.has("enterBy")) {
            options = options.withEnterByMicros(body.time("enterBy"));
        }
        if (body.has("account")) {
            options = options.withAccount(body.text("account"));
        }
        if (body.has("lease")) {
            options = options.withLease(body.text("lease"));
        }
        if (body.has("displaySize")) {
            options = options.with(options.extra().withDisplaySize(body.size("displaySize")));
        }
        if (body.has("sliceMs")) {
            long millis = body.whole("sliceMs", ExtraTerms.SLICE_MILLIS_MIN, ExtraTerms.SLICE_MILLIS_MAX);
            options = options.with(options.extra().withSliceMillis(millis));
        }
        if (body.has("stopPrice")) {
            options = options.with(options.extra().withStopPrice(body.price("stopPrice")));
        }
        if (body.has("venues")) {
            options = options.withVenues(body.texts("venues"));
        }
        return options;
    }

    public static void order(JsonOut out, Order order) {
        write(out, OrderParts.all(order));
    }

    public static void write(JsonOut out, OrderParts parts) {
        Order order = parts.order();
        out.text("orderId", order.id())
                .text("clientOrderId", order.key().clientOrderId())
                .text("trader", order.key().trader());
        asked(out, order.key().contract(), order.terms());
        out.word("timeInForce", order.terms().timeInForce())
                .time("expireAt", order.terms().expireAtMicros())
                .time("enterBy", order.terms().options().enterByMicros())
                .word("status", order.status());
        Stop stop = order.stop();
        if (order.hold() != null) {
            out.word("reason", order.hold());
        } else if (stop != null && order.status() != Status.FILLED) {
            out.word("reason", stop);
        } else if (order.unanswered()) {
            out.text("reason", CHILD_UNANSWERED);
        }
        Terms amending = order.amending();
        if (amending != null) {
            out.object(
                    "amending",
                    amending,
                    (next, terms) -> next.size("size", terms.size()).price("limit", terms.limit()));
        }
        if (order.terms().options().extra().worked()) {
            Released released = order.released();
            out.size("released", order.releasedSize())
                    .time("triggeredAt", released == null ? 0 : released.triggeredAtMicros());
        }
        if (order.terms().inDollars()) {
            out.money("spent", order.spentMicros());
        }
        Traded traded = order.traded();
        if (order.corrections().isEmpty()) {
            result(out, traded.size(), traded.feesMicros(), traded.averageNetMicros());
        } else {
            result(out, order.filled(), order.feesMicros(), order.averageNetMicros());
        }
        out.object("traded", traded, OrderJson::traded)
                .number("version", order.version())
                .time("createdAt", order.createdAtMicros())
                .time("updatedAt", order.updatedAtMicros())
                .list("children", parts.children(), OrderJson::child)
                .list("fills", parts.fills(), OrderJson::fill)
                .list("corrections", parts.corrections(), OrderJson::correction);
        if (order.trimmed().children() > 0) {
            out.number("trimmedChildren", order.trimmed().children());
        }
        if (parts.small()) {
            out.number("fillsBefore", order.fills().size() - parts.fills().size())
                    .number(
                            "correctionsBefore",
                            order.corrections().size() - parts.corrections().size());
        }
    }

    public static void page(JsonOut out, Front.Page page) {
        Cursor next = page.next();
        out.list("orders", page.orders(), OrderJson::order).text("nextCursor", next == null ? null : next.text());
    }

    static void asked(JsonOut out, String contract, Terms terms) {
        out.text("contract", contract)
                .word("side", terms.side())
                .word("outcome", terms.outcome())
                .size("size", terms.size())
                .price("limit", terms.limit());
        OrderOptions options = terms.options();
        if (options.workForMillis() != OrderOptions.UNSET) {
            out.number("workForMs", options.workForMillis());
        }
        Integer payForSpeed = options.payForSpeed();
        if (payForSpeed != null) {
            out.price("payForSpeed", payForSpeed);
        }
        if (!options.venues().isEmpty()) {
            out.texts("venues", options.venues());
        }
        if (options.reduceOnly()) {
            out.flag("reduceOnly", true);
        }
        if (options.postOnly()) {
            out.flag("postOnly", true);
        }
        ExtraTerms extra = options.extra();
        if (terms.inDollars()) {
            out.money("amount", terms.amountMicros());
        }
        if (extra.displaySize() != 0) {
            out.size("displaySize", extra.displaySize());
        }
        if (extra.sliceMillis() != 0) {
            out.number("sliceMs", extra.sliceMillis());
        }
        if (extra.stopPrice() != 0) {
            out.price("stopPrice", extra.stopPrice());
        }
        out.textIfAny("account", options.account()).textIfAny("lease", options.lease());
    }

    static void result(JsonOut out, long filled, long feesMicros, long averageNetMicros) {
        cost(out.size("filled", filled), filled, feesMicros, averageNetMicros);
    }

    private static void traded(JsonOut out, Traded traded) {
        cost(out.size("size", traded.size()), traded.size(), traded.feesMicros(), traded.averageNetMicros());
    }

    private static void cost(JsonOut out, long size, long feesMicros, long averageNetMicros) {
        out.money("fees", feesMicros);
        if (size == 0) {
            out.nothing("averageNetPrice");
        } else {
            out.money("averageNetPrice", averageNetMicros);
        }
    }

    private static void child(JsonOut out, Child child) {
        out.text("id", child.id())
                .text("venue", child.venue())
                .price("price", child.intent().price())
                .size("size", child.intent().size())
                .size("filled", child.filled())
                .word("state", child.state())
                .flag("resting", child.intent().resting())
                .time("createdAt", child.createdAtMicros())
                .time("acknowledgedAt", child.acknowledgedAtMicros())
                .time("endedAt", child.endedAtMicros())
                .flag("byHand", child.settledByHand())
                .number("queries", child.queries())
                .textIfAny("reason", child.reason());
    }

    private static void fill(JsonOut out, Fill fill) {
        out.text("childId", fill.childId())
                .text("execId", fill.execId())
                .text("venue", fill.venue())
                .price("price", fill.price())
                .size("size", fill.size())
                .money("fee", fill.feeMicros())
                .time("at", fill.atMicros())
                .time("venueAt", fill.venueAtMicros())
                .number("version", fill.version());
        if (fill.liquidity() != LiquidityFlag.UNKNOWN) {
            out.word("liquidity", fill.liquidity());
        }
    }

    private static void correction(JsonOut out, Correction correction) {
        fill(out.word("kind", correction.kind()).text("id", correction.id()), correction.trade());
    }
}
